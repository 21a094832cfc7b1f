package statefile

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file's reserve is space that the file system has allocated to it beyond its end. No other
// program can take that space, so the file can still grow on a disk that is full to the brim.

// Reserved returns how much of its reserve the file has left.
func (w *Writer) Reserved() int64 { return max(w.allocated-w.size, 0) }

// Reserve gives the file a reserve of so many bytes. The file must have had an Append.
// A failure leaves the Writer in working order.
func (w *Writer) Reserve(bytes int64, turn Turn) error {
	now := *w // The turn may give up on work that goes on.
	err := turn(false, func() error {
		f, err := now.open()
		if err != nil {
			return err
		}
		return errors.Join(allocate(f, max(now.size, now.allocated), now.size+bytes), f.Close())
	})
	if err == nil {
		w.allocated = w.size + bytes
	}
	return err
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
