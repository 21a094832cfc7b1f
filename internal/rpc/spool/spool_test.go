package spool

import (
	"bytes"
	"os"
	"testing"
)

func readAll(f *File) (all []byte, err error) {
	err = f.Each(func(piece []byte) error {
		all = append(all, piece...)
		return nil
	})
	return all, err
}

func TestAFileGivesBackItsBytesAndShowsNoneOnTheDisk(t *testing.T) {
	dir := t.TempDir()
	s := New(dir, func() int64 { return 1 << 30 })
	for _, size := range []int{0, 1, pieceBytes - 1, pieceBytes, pieceBytes + 1, 5 * pieceBytes} {
		data, f := bytes.Repeat([]byte("payroll"), size)[:size], s.Create("web", int64(size))
		if _, err := f.Write(data[:size/3]); err != nil {
			t.Fatal(err)
		}
		if err := f.Fill(bytes.NewReader(data[size/3:]), int64(size-size/3)); err != nil {
			t.Fatal(err)
		}
		if got, err := readAll(f); err != nil || !bytes.Equal(got, data) {
			t.Errorf("%d bytes came back as %d: %v", size, len(got), err)
		}
		stored := make([]byte, size)
		if _, err := f.file.ReadAt(stored, 0); err != nil || bytes.Contains(stored, []byte("payroll")) {
			t.Errorf("of %d bytes, some are in the clear, or missing: %v", size, err)
		}
		if names, _ := os.ReadDir(dir); len(names) > 0 {
			t.Errorf("a crash would leave %v", names)
		}
		f.Close()
	}
}

func TestRotIsAnErrorAndRestsTheSpool(t *testing.T) {
	s := New(t.TempDir(), func() int64 { return 1 << 30 })
	f := s.Create("web", 3*pieceBytes)
	defer f.Close()
	if _, err := f.Write(make([]byte, 3*pieceBytes)); err != nil {
		t.Fatal(err)
	}
	if _, err := f.file.WriteAt(make([]byte, 512), pieceBytes+100); err != nil {
		t.Fatal(err)
	}
	if got, err := readAll(f); err == nil || len(got) != pieceBytes {
		t.Errorf("%d bytes came back: %v", len(got), err)
	}
	if s.Create("web", 1) != nil {
		t.Error("the spool made another file at once")
	}
}

func TestFilesLeaveMostOfTheDiskAndOneCallerLeavesRoomForOthers(t *testing.T) {
	s := New(t.TempDir(), func() int64 { return 400 })
	fill := func(caller string) (taken int) {
		for f := s.Create(caller, 5); f != nil; f = s.Create(caller, 5) {
			taken += 5
			t.Cleanup(f.Close)
		}
		return taken
	}
	if first, second := fill("a"), fill("b"); first != 50 || second != 25 {
		t.Errorf("two callers got %d and %d bytes of 400", first, second)
	}
}
