// Package inherit has the one rule for files that an earlier process wrote: sync them before you rely on them.
//
// The kernel keeps a killed process's unsynced writes, new folders and renames, and shows them to every reader.
// Yet a power cut takes them away, with all that a later process has built on them.
package inherit

import (
	"errors"
	"runtime"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Tree makes a file durable, or a folder with all that is below it, and the names that lead there.
// It does not touch the paths that except names. It passes over what is missing or can't be opened, since nothing can rely on that.
func Tree(files vfs.FS, path string, except func(path string) bool) error {
	if runtime.GOOS == "windows" { // It syncs neither folders nor files that are open for reading.
		return nil
	}
	return errors.Join(syncTree(files, path, except), syncAbove(files, path))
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
			if below := files.PathJoin(path, name); !except(below) {
				err = errors.Join(err, syncTree(files, below, except))
			}
		}
		return errors.Join(err, syncOpened(files.OpenDir(path)))
	case info.Size() == 0: // It may be a lock, which a process loses by closing the file anywhere.
		return nil
	}
	return syncOpened(files.Open(path))
}

// syncAbove syncs the folders above a path, as far as they are on its file system.
func syncAbove(files vfs.FS, path string) error {
	path = files.PathJoin(path) // It may end in a slash.
	info, err := files.Stat(path)
	// A relative path ends at the working folder.
	for parent := files.PathDir(path); err == nil && parent != path; path, parent = parent, files.PathDir(parent) {
		if above, err := files.Stat(parent); err != nil || above.DeviceID() != info.DeviceID() {
			return unlessUnreadable(err)
		}
		if err := syncOpened(files.OpenDir(parent)); err != nil {
			return err
		}
	}
	return unlessUnreadable(err)
}

func syncOpened(f vfs.File, err error) error {
	if err != nil {
		return unlessUnreadable(err)
	}
	if err = f.Sync(); errors.Is(err, errors.ErrUnsupported) || isAny(err, syscall.EROFS, syscall.EINVAL) {
		err = nil // The file system has no syncs, or takes no writes.
	}
	return errors.Join(err, f.Close())
}

// unlessUnreadable returns an error only if it is for a shortage, which says nothing of the file.
func unlessUnreadable(err error) error {
	if isAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN) {
		return err
	}
	return nil
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
