package shard

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxParts is the most that the kernel takes in one call.
const maxParts = 1024

// setDirect turns direct I/O on or off, and reports whether it could.
func setDirect(f vfs.File, on bool) bool {
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	if f.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	return err == nil
}

// readNoMore turns off the kernel's guesses of what will be read next.
func readNoMore(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM) // It is only advice.
	}
}

// inCache reports whether the kernel has all of some pages in memory. It reads nothing.
func inCache(f vfs.File, offset, size int64) bool {
	var stat unix.Cachestat_t
	return f.Fd() != vfs.InvalidFd &&
		unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(size)}, &stat, 0) == nil &&
		int64(stat.Cache)*int64(unix.Getpagesize()) >= size
}

// writeParts writes without joining the parts first, and reports whether it tried.
func writeParts(f vfs.File, parts [][]byte, offset int64) (tried bool, err error) {
	if f.Fd() == vfs.InvalidFd || len(parts) > maxParts {
		return false, nil
	}
	n, err := unix.Pwritev(int(f.Fd()), parts, offset)
	if errors.Is(err, unix.EINTR) || err == nil && int64(n) < lengthOf(parts) {
		return false, nil // An ordinary write finishes the job, or says why it can't.
	}
	return true, err
}

// useHugePages asks for memory to be physically contiguous. It is only advice.
func useHugePages(b []byte) {
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(b, unix.MADV_COLLAPSE)
}

// makeNamelessFile makes a file in a folder, of which nothing ever shows there.
func makeNamelessFile(folder string) error {
	f, err := os.OpenFile(folder, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

// punch frees the space of part of a file, unless that has another name.
func punch(f vfs.File, offset, size int64) error {
	if simulated, ok := f.(interface{ Punch(_, _ int64) error }); ok {
		return simulated.Punch(offset, size)
	}
	if f.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return err
	} else if stat.Nlink > 1 {
		return errShared
	}
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

func changeTime(info fs.FileInfo) time.Time {
	if st, ok := info.Sys().(*syscall.Stat_t); ok {
		return time.Unix(st.Ctim.Unix())
	}
	return info.ModTime()
}

// inode tells a folder from another that has taken its name.
func inode(info fs.FileInfo) [2]uint64 {
	if st, ok := info.Sys().(*syscall.Stat_t); ok {
		return [2]uint64{uint64(st.Dev), st.Ino} //nolint:unconvert // Its type depends on the architecture.
	}
	return [2]uint64{}
}
