package shard

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/inherit"
)

// unlessHung returns what f does, or errHung once something that dog watches hangs. f may then still be running.
func unlessHung[T any](dog *watchdog, f func() (T, error)) (none T, err error) {
	if dog.hangs() {
		return none, errHung
	}
	var result T
	hung, done := dog.hung(), make(chan error, 1)
	go func() {
		var err error
		result, err = f()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-hung:
		return none, errHung
	}
}

// watched is unlessHung for an operation that is itself the sign of a hang if it lasts.
func watched[T any](dog *watchdog, f func() (T, error)) (T, error) {
	return unlessHung(dog, func() (result T, err error) {
		err = dog.watch(func() (err error) { result, err = f(); return err })
		return result, err
	})
}

// folders is the file system of one disk, for work that serves all the node's disks. On a mount that has
// stalled even a look at a folder hangs, so each gives up once the disk counts as hung.
type folders struct {
	vfs.FS
	reads, writes *watchdog
}

func (f folders) Stat(path string) (vfs.FileInfo, error) {
	return watched(f.reads, func() (vfs.FileInfo, error) { return f.FS.Stat(path) })
}

func (f folders) List(path string) ([]string, error) {
	return watched(f.reads, func() ([]string, error) { return f.FS.List(path) })
}

func (f folders) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return watched(f.reads, func() (vfs.DiskUsage, error) { return f.FS.GetDiskUsage(path) })
}

func (f folders) MkdirAll(path string, perm os.FileMode) error {
	return f.change(func() error { return f.FS.MkdirAll(path, perm) })
}

func (f folders) Remove(path string) error {
	return f.change(func() error { return f.FS.Remove(path) })
}

// inherit is inherit.Tree. Within a folder it leaves the volumes to scan, since the map knows only of records that are synced.
func (f folders) inherit(path string) error {
	return f.change(func() error { return inherit.Tree(f.FS, path, isVolume) })
}

func (f folders) change(operation func() error) error {
	if f.reads.hangs() {
		return errHung
	}
	_, err := watched(f.writes, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// readUnlessHung is read for the same kind of work. It may take long over bad sectors, and so is no sign of a hang.
func (d *disk) readUnlessHung(r *request) (bad []int64, err error) {
	buf, whole := alignedBuffer(int64(len(r.buf)))
	own := &request{at: r.at, buf: buf, direct: r.direct}
	if bad, err = unlessHung(d.reads, func() ([]int64, error) { return d.read(own) }); !errors.Is(err, errHung) {
		copy(r.buf, buf)
		buffer.Put(whole)
	}
	return bad, err
}
