package vfsutil

import (
	"errors"
	"io/fs"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Inherit makes durable what an earlier process has left at path: the file, or the folder
// with all that is below it, and the names that lead there. A process calls it before it relies
// on anything that it finds. The kernel keeps a killed process's unsynced writes and shows them
// to readers, and yet a power cut takes them away.
//
// It does not open the paths that except, if it is not nil, names. It passes over what
// is missing or can't be opened, since nothing can rely on that.
func Inherit(files vfs.FS, path string, except func(path string) bool) error {
	if runtime.GOOS == "windows" { // It syncs neither folders nor files that are open for reading.
		return nil
	}
	err := syncTree(files, path, except)
	for top := MountPoint(files, path); path != top; {
		path = files.PathDir(path)
		err = errors.Join(err, syncFound(files.OpenDir(path)))
	}
	return err
}

func syncTree(files vfs.FS, path string, except func(string) bool) error {
	info, err := files.Stat(path)
	switch {
	case err != nil:
		return unlessUnreadable(err)
	case info.IsDir():
		names, err := files.List(path)
		err = unlessUnreadable(err)
		for _, name := range names {
			if below := files.PathJoin(path, name); except == nil || !except(below) {
				err = errors.Join(err, syncTree(files, below, except))
			}
		}
		return errors.Join(err, syncFound(files.OpenDir(path)))
	case info.Size() == 0: // It may be a lock, which the process loses by closing the file anywhere.
		return nil
	}
	return syncFound(files.Open(path))
}

func syncFound(f vfs.File, err error) error {
	if err != nil {
		return unlessUnreadable(err)
	}
	if err = f.Sync(); isAny(err, syscall.EROFS, syscall.EINVAL) { // The file system takes no writes, or has no syncs.
		err = nil
	}
	return errors.Join(err, f.Close())
}

func unlessUnreadable(err error) error {
	if IsDiskFault(err) || isAny(err, fs.ErrNotExist, fs.ErrPermission) {
		return nil
	}
	return err
}
