package dirfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SyncInodes writes out the symlinks and special files that were made on the file system of d, in folders that have been synced since.
// It doesn't wait for the content of other programs' files, and reports false if only Flush would do.
//
// Such a file can't be opened, and so not synced. A journal has it with its folder. Without one, ext4 keeps it among the
// buffers of the block device, and the one call by which any user can write just those is the sync of quotas, if none are on.
func (d *Dir) SyncInodes() (done bool, err error) {
	var fs unix.Statfs_t
	if unix.Fstatfs(d.fd, &fs) != nil || fs.Type == unix.OVERLAYFS_SUPER_MAGIC { // An overlay does not tell what is under it.
		return false, nil
	}
	if fs.Type != unix.EXT4_SUPER_MAGIC || d.hasJournal() {
		return true, nil
	}
	const quotaSync, quotaFormat = 0x800001, 0x800004
	if !keepsSymlinksInBuffers() || d.quotactl(quotaFormat) != unix.ESRCH {
		return false, nil
	}
	if errno := d.quotactl(quotaSync); errors.Is(errno, os.ErrPermission) { // A security module may forbid it.
		return false, nil
	} else if errno != 0 {
		return false, os.NewSyscallError("sync", errno)
	}
	return true, d.Sync() // That empties the disk's cache.
}

func (d *Dir) quotactl(command uintptr) unix.Errno {
	var result uint32
	_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(d.fd), command<<8, 0, uintptr(unsafe.Pointer(&result)), 0, 0) //nolint:gosec // x/sys has no wrapper
	return errno
}

// hasJournal reports whether the ext2, ext3 or ext4 of d is known to have a journal.
func (d *Dir) hasJournal() bool {
	var st unix.Stat_t
	if unix.Fstat(d.fd, &st) != nil {
		return false
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(st.Dev), unix.Minor(st.Dev)))
	if err != nil {
		return false
	}
	task, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task"))
	return err == nil && !bytes.HasPrefix(task, []byte("<none>"))
}

// keepsSymlinksInBuffers reports whether this is Linux 5.19 or later. Before that, a long symlink's text was cached as a file's content is.
func keepsSymlinksInBuffers() bool {
	var system unix.Utsname
	var major, minor int
	if unix.Uname(&system) != nil {
		return false
	}
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	return err == nil && (major > 5 || major == 5 && minor >= 19)
}
