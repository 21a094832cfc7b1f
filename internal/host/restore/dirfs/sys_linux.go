package dirfs

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"github.com/meshvault/meshvault/internal/format/manifest"

	"golang.org/x/sys/unix"
)

func (d *Dir) mknod(name string, mode uint32, dev int) error {
	return unix.Mknodat(d.fd, name, mode, dev)
}

func (d *Dir) chmod(name string, mode uint32) error {
	err := unix.Fchmodat(d.fd, name, mode, unix.AT_SYMLINK_NOFOLLOW)
	if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EPERM) {
		// Before Linux 6.6, and under system call filters of that age, the
		// check for a symlink has to be a step of its own.
		if info, statErr := d.Lstat(name); statErr == nil && info.Type != manifest.Symlink {
			return unix.Fchmodat(d.fd, name, mode, 0)
		}
	}
	return err
}

// anchored returns a path of name for calls that take no directory. It goes
// through the open directory if it can.
func (d *Dir) anchored(name string) string {
	if !hasProc() {
		return d.Path(name)
	}
	return fmt.Sprintf("/proc/self/fd/%d/%s", d.fd, name)
}

// futimens is utimensat with no path, which x/sys can't express.
func futimens(fd int, times *[2]unix.Timespec) error {
	//nolint:gosec // the pointer is converted within the call, as the rules require
	if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, uintptr(fd), 0, uintptr(unsafe.Pointer(times)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// Pin holds on to a file without opening it, so that no other gets its identity. It returns nil if it can't.
func (d *Dir) Pin(name string) *os.File {
	f, _ := d.OpenFile(name, unix.O_PATH)
	return f
}

// CreateUnnamed makes a file that is in no directory until Adopt names it, or
// returns nil if the system can't.
func (d *Dir) CreateUnnamed() *os.File {
	if !hasProc() || !mayAdopt() {
		return nil
	}
	// OpenFile would add O_NONBLOCK, and Go would then offer each file to its poller, under a lock that all threads share.
	fd, err := openat(d.fd, ".", os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), ".")
}

// IsQuickUnnamed reports whether CreateUnnamed and Adopt are known to beat a rename, even in a folder with few writers.
// On XFS they take up to 43% longer. See journal/restore-speed.md.
func (d *Dir) IsQuickUnnamed() bool {
	var st unix.Statfs_t
	return unix.Fstatfs(d.fd, &st) == nil && (st.Type == unix.EXT4_SUPER_MAGIC || st.Type == unix.TMPFS_MAGIC)
}

// Adopt gives a file from CreateUnnamed a name that is free.
func (d *Dir) Adopt(f *os.File, name string) error {
	return call("link", func() error {
		// Before Linux 6.10 only root may take this shorter way.
		if err := unix.Linkat(int(f.Fd()), "", d.fd, name, unix.AT_EMPTY_PATH); !errors.Is(err, unix.ENOENT) {
			return err
		}
		return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", f.Fd()), d.fd, name, unix.AT_SYMLINK_FOLLOW)
	})
}

// mayAdopt is false for a process that may give a file away, and then lacks the right to link it.
var mayAdopt = sync.OnceValue(func() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_CHOWN|1<<unix.CAP_FOWNER) != 1<<unix.CAP_CHOWN
})

// hasProc is false in some rescue systems and containers.
var hasProc = sync.OnceValue(func() bool { return unix.Access("/proc/self/fd", unix.X_OK) == nil })

// isMountRoot also knows of a folder that is bound to another of the same file system.
func (d *Dir) isMountRoot() bool {
	var st unix.Statx_t
	return unix.Statx(d.fd, "", unix.AT_EMPTY_PATH, 0, &st) == nil && st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// Uncache has the next read of a flushed file come from its disk.
func (d *Dir) Uncache(name string) {
	if f, err := d.OpenFile(name, os.O_RDONLY); err == nil {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = f.Close()
	}
}
