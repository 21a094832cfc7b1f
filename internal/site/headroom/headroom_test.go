package headroom

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// smallDisk counts writes against free, and frees a piece's worth at each removal.
type smallDisk struct {
	vfs.FS
	free atomic.Int64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: uint64(d.free.Load())}, nil
}

func (d *smallDisk) Remove(name string) error {
	err := d.FS.Remove(name)
	if err == nil {
		d.free.Add(pieceSize)
	}
	return err
}

func (d *smallDisk) Create(name string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, kind)
	return smallFile{f, d}, err
}

type smallFile struct {
	vfs.File
	disk *smallDisk
}

func (f smallFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p[:min(int64(len(p)), f.disk.free.Load())])
	f.disk.free.Add(-int64(n))
	if n < len(p) {
		err = syscall.ENOSPC
	}
	return n, err
}

func TestWritesOutlastAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &smallDisk{FS: vfs.NewMem()}
		disk.free.Store(1 << 29)
		b := Reserve(disk, "headroom", slog.New(slog.DiscardHandler))
		go b.Run(t.Context())
		write := func(kind vfs.DiskWriteCategory, size int) error {
			f, err := b.FS(Compactions).Create("file", kind)
			if err == nil {
				_, err = f.Write([]byte(strings.Repeat("x", size)))
			}
			if info, _ := disk.Stat("file"); err == nil && info.Size() != int64(size) {
				t.Errorf("the file has %d bytes, want %d", info.Size(), size)
			}
			return err
		}
		expect := func(when string, left int, stalled error) {
			t.Helper()
			time.Sleep(2 * refillEvery)
			if names, _ := disk.List("headroom"); len(names) != left || !errors.Is(b.Err(), stalled) {
				t.Fatalf("%s: %d pieces and %v, want %d and %v", when, len(names), b.Err(), left, stalled)
			}
		}

		disk.free.Store(10)
		if err := write(Compactions, 100); !IsFull(err) {
			t.Fatalf("a compaction on a full disk: %v", err)
		}
		expect("after a compaction", pieces, nil)
		if err := write("log", pieceSize+1); err != nil {
			t.Fatal(err)
		}
		expect("after a write", pieces-2, nil)

		done := make(chan error)
		go func() { done <- write("log", pieces*pieceSize) }()
		expect("after too large a write", 0, ErrFull)
		disk.free.Store(1 << 29)
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		expect("with room again", pieces, nil)
	})
}
