package statefile

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// A file's reserve is space that the file system has allocated to it beyond its end. No other
// program can take that space, so the file can still grow on a disk that is full to the brim.

// Room returns how much more the file can take without asking the file system for space.
func (w *Writer) Room() int64 { return max(w.allocated, w.size) - w.end }

// Written returns how much of the file is on the disk.
func (w *Writer) Written() int64 { return w.size }

// NextBase returns about how long the base of a file that replaced this one would be, at most.
func (w *Writer) NextBase() int64 { return w.base + min(w.changes, max(w.end-w.base, 0)) }

// SpaceFor returns the most that a new file takes whose base is so long.
func SpaceFor(base int64) int64 { return base + mostAhead }

// Reserve raises the file's Room to so many bytes, or to most of that if the disk has no more.
// A failure leaves the Writer in working order.
func (w *Writer) Reserve(room int64, turn Turn) (err error) {
	now := *w // The turn may give up on work that goes on.
	for want := room; want > max(w.Room(), room/2); want -= 1 + room/16 {
		err = turn(false, func() error {
			f, err := now.open()
			if err != nil {
				return err
			}
			return errors.Join(allocate(f, max(now.size, now.allocated), now.end+want), f.Close())
		})
		if err == nil {
			w.allocated = w.end + want
		}
		if !errors.Is(err, syscall.ENOSPC) {
			break
		}
	}
	return err
}

// Release frees the file's reserve, until the next Reserve.
func (w *Writer) Release(turn Turn) error {
	fs, path := w.fs, w.Path()
	w.allocated = 0
	return turn(false, func() error { return ReleaseReserve(fs, path) })
}

// SpaceIn returns what the files in a folder take, with their reserves.
func SpaceIn(fs vfs.FS, dir string) (space int64) {
	names, _ := fs.List(dir) // Most disks have no such folder.
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil {
			space += vfsutil.SpaceOf(info)
		}
	}
	return space
}

// allocate must be given only space that the file lacks. On a full disk, XFS refuses even what the file has.
func allocate(f vfs.File, from, to int64) error {
	if to <= from {
		return nil
	}
	return f.Preallocate(from, to-from)
}

// ReleaseReserve frees the reserve of a file that no Writer adds to any more. Its contents stay as they are.
func ReleaseReserve(fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if file, ok := f.(interface{ Truncate(int64) error }); ok { // Files in memory have neither this nor a reserve.
		err = file.Truncate(info.Size())
	}
	return errors.Join(err, f.Close())
}
