// Package vfsutil has what a node needs of its file system beyond vfs.FS.
package vfsutil

import (
	"errors"
	"io"
	"os"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const maxSize = 1 << 20

// ReadFile returns a small file's contents.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxSize))
}

// WriteFile replaces a file in one durable step. Only one process may write to the folder.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	draft := path + ".new"
	f, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(append([]byte(nil), data...)) // Write may change its argument.
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = fs.Rename(draft, path)
	}
	if err != nil {
		return errors.Join(err, fs.Remove(draft))
	}
	return SyncDir(fs, fs.PathDir(path))
}

// SyncDir makes a folder's entries durable, on systems that can.
func SyncDir(fs vfs.FS, path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir makes a folder and its parents, so that they survive a power cut.
func MakeDir(fs vfs.FS, path string) error {
	if info, err := fs.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := fs.PathDir(path)
	if parent != path {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if err := SyncDir(fs, parent); !errors.Is(err, os.ErrPermission) { // A parent need not be readable.
		return err
	}
	return nil
}

// MountPoint returns where the file system is mounted that holds path, or that would.
func MountPoint(fs vfs.FS, path string) string {
	info, err := fs.Stat(path)
	for parent := fs.PathDir(path); parent != path; path, parent = parent, fs.PathDir(parent) {
		above, aboveErr := fs.Stat(parent)
		if err != nil {
			info, err = above, aboveErr
		} else if aboveErr != nil || above.DeviceID() != info.DeviceID() {
			break
		}
	}
	return path
}
