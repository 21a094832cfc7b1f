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

// leastRawDisk is the size from which a file of whole sectors needs proof that it is idle, also where nobody has called it a disk.
const leastRawDisk = 1 << 20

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
		return "", unprovenIfExported(f)
	}
	if user := userWithoutLease(f, target, min(c, disks)); user != "" {
		return user, nil
	}
	time.Sleep(settle) // It may be a program that only has a look.
	if tryLease(f, kind) == nil {
		return "", unprovenIfExported(f)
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
// Without proof that it is idle, a qcow2 image or a file that is large enough for a raw disk fails with ErrUnproven.
func CheckDetached(f *os.File, device, inode, size uint64) error {
	if size == 0 {
		return nil
	}
	refusal := unproven("it can't be read")
	if f != nil {
		refusal = tryLease(f, unix.F_RDLCK)
	}
	switch user := diskUser(f, object{device, inode}, size, refusal); {
	case user != "":
		return fmt.Errorf("it is a disk in use by %s", user)
	case (size < leastRawDisk || size%sector != 0) && !isQcow2(f):
		return nil
	case errors.Is(refusal, ErrUnproven):
		return refusal
	}
	return unprovenIfExported(f)
}

func diskUser(f *os.File, target object, size uint64, refusal error) string {
	locked, written := isLocked(f, target, true), errors.Is(refusal, errOpen)
	if !locked && !written && (refusal == nil || !MayBeDisk(f, size)) {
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

// MayBeDisk is false for most files. A disk has whole sectors, but for the last table of a qcow2 image.
func MayBeDisk(f *os.File, size uint64) bool {
	return size > 0 && (size%sector == 0 || f == nil || isQcow2(f))
}

func isQcow2(f *os.File) bool {
	var magic [4]byte
	_, _ = f.ReadAt(magic[:], 0) // A nil file has none.
	return string(magic[:]) == "QFI\xfb"
}
