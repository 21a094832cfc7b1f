package inuse

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// errOpen says that the kernel has refused a lease, because the file is open elsewhere.
var errOpen = errors.New("the file is open elsewhere")

// isLocal reports whether every open of a file goes through this kernel.
func isLocal(f *os.File) bool {
	const zfs, jfs, ntfs3 = 0x2fc12fc1, 0x3153464a, 0x7366746e
	var info unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &info) != nil {
		return false
	}
	switch uint32(info.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC,
		unix.REISERFS_SUPER_MAGIC, unix.NILFS_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, zfs, jfs, ntfs3,
		unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

// lease takes a lease on a file that is open for reading. Linux refuses one of the kind F_RDLCK while anybody has the
// file open for writing, and F_WRLCK while anybody else has it open at all. The error is errOpen, or else ErrUnproven.
func lease(f *os.File, kind int) error {
	if !isLocal(f) {
		return unproven("it is on a file system that other hosts may use")
	}
	switch err := setLease(f, kind); {
	case errors.Is(err, unix.EAGAIN):
		return errOpen
	case errors.Is(err, unix.EACCES):
		return unproven("only its owner may ask the kernel, or a root with CAP_LEASE or CAP_SETUID")
	case err != nil:
		return unproven(fmt.Sprintf("the kernel gives no lease on it (%v)", err))
	}
	return nil
}

// release does not leave it to Close, since a process that is being started shares the descriptor for a moment.
func release(f *os.File) { _ = setLease(f, unix.F_UNLCK) }

// setLease asks as the file's owner if it must and may. Root in a container usually lacks CAP_LEASE.
func setLease(f *os.File, kind int) error {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, kind)
	var info unix.Stat_t
	if !errors.Is(err, unix.EACCES) || os.Geteuid() != 0 || unix.Fstat(int(f.Fd()), &info) != nil {
		return err
	}
	runtime.LockOSThread() // Only this thread changes its user.
	defer runtime.UnlockOSThread()
	own, _ := unix.SetfsuidRetUid(int(info.Uid)) // A failure leaves the user as it was, and the kernel refuses again.
	_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, kind)
	_, _ = unix.SetfsuidRetUid(own) // A thread can always go back.
	return err
}

// tryLease releases the lease at once, since a program that opens the file has to wait for that.
func tryLease(f *os.File, kind int) error {
	err := lease(f, kind)
	if err == nil {
		release(f)
	}
	return err
}

// Rename gives a file the name path, if mayReplace allows that for the file which has the name.
// A guest that opens the old file meanwhile keeps it under its name, and mayReplace is asked again.
func Rename(from, path string, mayReplace func() error) error {
	const tries = 20
	for range tries {
		if err := mayReplace(); err != nil {
			return err
		}
		if done, err := exchange(from, path); done || err != nil {
			return err
		}
		time.Sleep(settle)
	}
	return fmt.Errorf("%s is in use by a program that keeps opening it", path)
}

// exchange reports false, and leaves both names as they were, if a user may have come to the file at path.
func exchange(from, path string) (done bool, _ error) {
	rename := func(flags uint) error { return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, path, flags) }
	old, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err = rename(unix.RENAME_NOREPLACE); err == nil || errors.Is(err, fs.ErrExist) {
			return err == nil, nil
		}
	}
	if err != nil { // The file can't be read, or the file system knows only plain renames.
		return true, os.Rename(from, path)
	}
	defer old.Close()
	leased, err := old.Stat()
	if err != nil {
		return false, err
	}
	switch err := lease(old, unix.F_RDLCK); {
	case errors.Is(err, errOpen) && leased.Size() > 0:
		return false, nil
	case err != nil:
		return true, os.Rename(from, path)
	}
	defer release(old)
	if rename(unix.RENAME_EXCHANGE) != nil {
		return true, os.Rename(from, path)
	}
	// An open for writing breaks the lease, and waits until it is released. QEMU first opens an image for reading, and locks it.
	held, _ := unix.FcntlInt(old.Fd(), unix.F_GETLEASE, 0)
	if moved, err := os.Lstat(from); err == nil && os.SameFile(moved, leased) && held == unix.F_RDLCK && !hasDiskLock(old, true) {
		return true, os.Remove(from)
	}
	return false, os.NewSyscallError("renameat2", rename(unix.RENAME_EXCHANGE))
}
