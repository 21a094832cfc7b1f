// Package rawfile opens the files and devices that hold a disk's bytes, for one user at a time.
package rawfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/localpath"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"

	"github.com/meshvault/meshvault/internal/filelock"
)

// File is a plain file or a block device. Until it is closed, neither QEMU nor another File can have it.
type File struct{ *os.File }

// Open opens a plain file, or makes one that only its owner can read.
func Open(path string) (File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return File{}, fmt.Errorf("%s is not a plain file", path)
	}
	return open(path, os.O_CREATE)
}

// IsDevice reports whether path is a block device.
func IsDevice(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().Type() == os.ModeDevice
}

// Refresh drops what this host has cached of a block device, to which another host may have written. It passes over all else.
func Refresh(path string) {
	if !IsDevice(path) {
		return
	}
	if f, err := os.Open(path); err == nil { // Otherwise its reader fails too.
		_, _ = File{f}.dropCache(), f.Close()
	}
}

// OpenDevice opens a block device that has room for size bytes.
func OpenDevice(path string, size uint64) (File, error) {
	f, err := open(path, os.O_EXCL) // which Linux refuses for one that is mounted
	if err != nil {
		return f, err
	}
	room, err := f.Seek(0, io.SeekEnd)
	if err == nil && uint64(room) < size && tellsDeviceSize {
		err = fmt.Errorf("%s holds %d bytes and the file has %d, so nothing was written", path, room, size)
	} else {
		_, err = f.Seek(0, io.SeekStart)
		err = cmp.Or(err, f.dropCache()) // Another host may have written to the device.
	}
	if err != nil {
		_ = f.Close()
	}
	return f, err
}

func open(path string, flag int) (File, error) {
	if err := inuse.Check(path); err != nil {
		return File{}, fmt.Errorf("%w, so nothing was written", err)
	}
	f, err := os.OpenFile(path, os.O_RDWR|flag, 0o600)
	if err == nil {
		if err = filelock.Try(f); err != nil {
			_ = f.Close()
			err = &fs.PathError{Op: "lock", Path: path, Err: err}
		}
	}
	if errors.Is(err, syscall.EBUSY) || errors.Is(err, filelock.ErrLocked) {
		err = fmt.Errorf("%s is mounted or otherwise in use, so nothing was written", path)
	}
	return File{f}, err
}

// Finish closes a file that has been written and synced. It fails if a writer has come meanwhile, since not every guest heeds the lock.
func (f File) Finish() error {
	if IsDevice(f.Name()) { // Once it is closed, the system may start the volumes that it now holds.
		return cmp.Or(inuse.CheckWriters(f.Name()), f.Close())
	}
	return cmp.Or(f.Close(), inuse.CheckWriters(f.Name()))
}

// NextData returns the first offset from offset on that is not in a hole.
func (f File) NextData(offset int64) int64 { return dirfs.NextData(f.File, offset) }

// SyncName waits until the name of a new file is on the disk.
func SyncName(path string) error {
	dir, err := dirfs.Open(localpath.Beside(path, "."))
	if errors.Is(err, fs.ErrPermission) {
		return nil // A folder that can't be read can't be synced.
	} else if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
