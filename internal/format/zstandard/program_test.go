package zstandard

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestAProgramThatHangsIsDroppedAtOnceAndTriedAgainLater(t *testing.T) {
	e := Encoder{Path: filepath.Join(t.TempDir(), "zstd")}
	install := func(script string) {
		if err := os.WriteFile(e.Path, []byte("#!/bin/sh\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	run := func() error {
		_, err := e.Run(t.Context(), nil, Setting{Level: 3}, make([]byte, 1<<20))
		return err
	}
	install("exec /bin/sleep 600")
	lookEvery = time.Millisecond
	err := run()
	lookEvery = time.Second
	if !errors.Is(err, errHung) || !slices.Contains(DroppedPrograms(), e.Path) {
		t.Fatalf("it got %v, and %v are dropped", err, DroppedPrograms())
	}

	if err := os.Remove(e.Path); err != nil {
		t.Fatal(err)
	}
	install("exec /bin/cat")
	if err := run(); !errors.Is(err, errHung) {
		t.Errorf("the next run got %v", err)
	}
	hangs.Store(e.Path, time.Now().Add(-DroppedFor))
	if err := run(); err != nil || len(DroppedPrograms()) > 0 {
		t.Errorf("later it got %v, and %v are dropped", err, DroppedPrograms())
	}
}
