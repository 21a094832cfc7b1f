package inuse

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lockingEmulator = "a QEMU, which has locked it"
	unseenProgram   = "a program that can't be seen from here"
	// settle is long enough for a program to open a file, or to have a look at one and close it.
	settle = 20 * time.Millisecond
)

// findUser returns a user, or else ErrUnproven if there may be one.
func findUser(path string, c concern) (string, error) {
	target, ok := objectAt(path)
	if !ok {
		return "", nil
	}
	if target.isDevice() {
		return searchFor(target, min(c, disks)).user(), unproven("it is a device, which other hosts and containers may use")
	}
	f, err := os.Open(path)
	if err != nil {
		return userWithoutLease(nil, target, min(c, disks)), unproven("it can't be read")
	}
	defer f.Close()
	if c == writers {
		return userByLease(f, target, unix.F_RDLCK, c)
	}
	if user, err := userByLease(f, target, unix.F_WRLCK, c); user != unseenProgram || c == anybody {
		return user, err
	}
	return userByLease(f, target, unix.F_RDLCK, writers) // Those who have it open may only be reading it.
}

// userByLease names whoever keeps the kernel from granting a lease.
func userByLease(f *os.File, target object, kind int, c concern) (string, error) {
	err := tryLease(f, kind)
	if errors.Is(err, ErrUnproven) {
		return userWithoutLease(f, target, min(c, disks)), err
	}
	if err == nil {
		return "", nil
	}
	if user := userWithoutLease(f, target, min(c, disks)); user != "" {
		return user, nil
	}
	time.Sleep(settle) // It may be a program that only has a look.
	if tryLease(f, kind) == nil {
		return "", nil
	}
	if c == anybody {
		return cmp.Or(searchFor(target, anybody).process(), unseenProgram), nil
	}
	return unseenProgram, nil
}

// userWithoutLease looks for signs of a user. f is nil for a file that can't be read.
func userWithoutLease(f *os.File, target object, c concern) string {
	user := searchFor(target, c).user()
	if user == "" && isLocked(f, target, c != writers) {
		return lockingEmulator
	}
	return user
}

// CheckDetached fails if a file that is about to lose its name is a disk in use. f is nil if the file can't be read.
// It is for a caller that replaces many files of any kind, as the log of a running service. So a writer that
// can be named passes, unless it takes the file for a disk. One that can't be named counts as a guest.
func CheckDetached(f *os.File, device, inode, size uint64) error {
	if size == 0 {
		return nil
	}
	if user := diskUser(f, object{device, inode}, size); user != "" {
		return fmt.Errorf("it is a disk in use by %s", user)
	}
	return nil
}

func diskUser(f *os.File, target object, size uint64) string {
	refusal := ErrUnproven
	if f != nil {
		refusal = tryLease(f, unix.F_RDLCK)
	}
	locked, written := isLocked(f, target, true), errors.Is(refusal, errOpen)
	if !locked && !written && (refusal == nil || !mayBeDisk(f, size)) {
		return ""
	}
	s := searchFor(target, disks)
	switch user := cmp.Or(s.diskProgram(), s.mount(), s.device()); {
	case user != "":
		return user
	case locked:
		return lockingEmulator
	case written && !s.hasVisibleWriter() && !hasMappedWriter(target) && tryLease(f, unix.F_RDLCK) != nil:
		return unseenProgram
	}
	return ""
}

// mayBeDisk spares most files on a file server a search. A disk has whole sectors, but for the last table of a qcow2 image.
func mayBeDisk(f *os.File, size uint64) bool {
	if size%sector == 0 || f == nil {
		return true
	}
	var magic [4]byte
	_, _ = f.ReadAt(magic[:], 0)
	return string(magic[:]) == "QFI\xfb"
}
