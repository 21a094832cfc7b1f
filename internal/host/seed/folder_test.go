package seed

import (
	"crypto/rand"
	"errors"
	"testing"
)

func TestAnArchiveTakesAnExportAfterAnyRunOfStoppedOnes(t *testing.T) {
	dir, l := t.TempDir(), label{Format: labelFormat, Seed: rand.Text(), From: "s0", KeyCheck: keyCheck([32]byte{})}
	if err := l.write(dir); err != nil {
		t.Fatal(err)
	}
	inList := func(w *writer) error { return w.addList(nil, [32]byte{}) }
	inVolume := func(w *writer) error {
		err := w.add(sealedPack{})
		return errors.Join(err, finish(dir, w.files))
	}
	for i, stop := range []func(*writer) error{inList, inVolume, inList, inVolume} {
		w, err := newWriter(dir)
		if err == nil {
			err = stop(w)
		}
		if err != nil {
			t.Fatalf("after %d stopped exports: %v", i, err)
		}
	}
}
