package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

var taggedSamples = []Entry{
	{Name: "a", Type: FIFO, Carried: &Carry{Time{1e9, 5}, "denied"}},
	{Name: "b", Type: FIFO, Carried: &Carry{}, Extra: "\x40\x02hi\x42\x00"},
	{Name: "c", Type: FIFO},
}

// withTagged returns a leaf of one entry that has these bytes as its tagged fields.
func withTagged(tagged string) []byte {
	return appendString(appendUntagged([]byte{version2, 'd', 0}, &Entry{Name: "a", Type: FIFO}, byte(FIFO)|typeTagged), tagged)
}

func TestTaggedFieldsSurviveCopying(t *testing.T) {
	leaf := rawDir(taggedSamples...)
	if got, want := fmt.Sprintf("%x", leaf), "02640001618600000000000000000e010c80a8d6b9070564656e69656401628600000000000000000a010200004002686942000163060000000000000000"; got != want {
		t.Errorf("encoded as %s", got)
	}
	entries, ok := SmallDir(t.Context(), nil, leaf, nil)
	if !ok || !reflect.DeepEqual(entries, taggedSamples) {
		t.Fatalf("got %+v", entries)
	}
	var copied Node
	b := NewDirBuilder(nil, func(n Node) error { copied = n; return nil })
	for i := range entries {
		if err := b.Add(&entries[i]); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := b.Finish(); err != nil || !bytes.Equal(copied.Data, leaf) {
		t.Fatalf("copied as %x, %v", copied.Data, err)
	}
}

func TestOnlyLeavesWithTaggedFieldsHaveVersion2(t *testing.T) {
	versions := map[byte]int{}
	b := NewDirBuilder(nil, func(n Node) error { versions[n.Data[0]]++; return nil })
	for i := range 1000 {
		e := Entry{Name: fmt.Sprintf("%04d", i), Type: FIFO}
		if i == 300 {
			e.Carried = &Carry{}
		}
		if err := b.Add(&e); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := b.Finish(); err != nil || versions[2] != 1 || versions[1] < 5 {
		t.Fatalf("nodes by version: %v, %v", versions, err)
	}
}

func TestTaggedFieldsThatAreRefused(t *testing.T) {
	if _, err := Children(withTagged("\x41\x00")); !errors.Is(err, ErrNewer) {
		t.Errorf("an unknown odd tag: %v", err)
	}
	store := chunk.Map{}
	base := store.Add(withTagged("\x40\x00"))
	for name, leaf := range map[string][]byte{
		"an unknown odd tag": withTagged("\x41\x00"),
		"no fields":          withTagged(""),
		"tag 0":              withTagged("\x00\x00"),
		"a tag twice":        withTagged("\x40\x00\x40\x00"),
		"tags out of order":  withTagged("\x42\x00\x40\x00"),
		"a value cut short":  withTagged("\x40\x02x"),
		"a mark of no time":  withTagged("\x01\x00"),
		"version 1":          append([]byte{version1}, store[base][1:]...),
	} {
		for _, base := range []chunk.Name{{}, base} {
			if err := Diff(t.Context(), store, base, store.Add(leaf), func(Item) error { return nil }); !errors.Is(err, ErrInvalid) {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
	for _, extra := range []string{"\x41\x00", "\x01\x02\x00\x00", "\x40"} {
		if err := NewDirBuilder(nil, nil).Add(&Entry{Name: "a", Type: FIFO, Extra: extra}); !errors.Is(err, ErrInvalid) {
			t.Errorf("building with %q: %v", extra, err)
		}
	}
}
