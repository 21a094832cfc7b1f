//go:build unix

package dumpfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/host/localpath"
)

// openDescriptor returns the descriptor that path stands for, as /dev/fd/3 and /dev/stderr do, or nil if it stands for none.
func openDescriptor(path string) (*os.File, error) {
	n, ok := descriptorOf(path)
	if !ok {
		return nil, nil
	}
	// Those that this program has opened for itself are closed on exec, and none that it inherited is.
	if flags, err := unix.FcntlInt(uintptr(n), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
		return nil, fmt.Errorf("%s is not open, so nothing was written", path)
	}
	fd, err := unix.FcntlInt(uintptr(n), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return os.NewFile(uintptr(fd), path), nil
}

func descriptorOf(path string) (n int, ok bool) {
	const maxLinks = 40
	own, _ := filepath.EvalSymlinks("/dev/fd") // Without it, no path leads there.
	for range maxLinks {
		if folder, err := filepath.EvalSymlinks(localpath.Beside(path, ".")); err == nil && folder == own {
			n, err := strconv.Atoi(filepath.Base(path))
			return n, err == nil
		}
		next, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(next) {
			next = localpath.Beside(path, next)
		}
		path = next
	}
	return 0, false
}
