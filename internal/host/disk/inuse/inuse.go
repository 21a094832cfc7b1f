// Package inuse decides whether a disk may be written.
//
// Only the kernel can prove that a file is idle: Linux grants a lease only while nobody else has the file open.
// A search of /proc sees only some processes, so it serves to name a user, and to find one where there is no lease.
// The search goes by the storage, and not by one of its names: a lock on a device's node does not reach a QEMU with a /dev of its own.
package inuse

import (
	"errors"
	"fmt"
)

// ErrUnproven says that a disk shows no user, but may have one that can't be seen from here.
var ErrUnproven = errors.New("nothing can prove that it is idle")

// concern says which users matter to a caller. Each includes those before it.
type concern int

const (
	// writers can change the bytes.
	writers concern = iota
	// disks also counts those that read the file as a disk: QEMU, a loop device, a mount or a holder of a lock.
	disks
	// anybody also counts any other reader, if a lease shows one.
	anybody
)

// Check fails, and names the user, if a file or a block device has a writer, or is read as a disk.
// A file that is missing or empty has no bytes to use.
func Check(path string) error { return unlessUnproven(check(path, disks)) }

// CheckWriters is Check for one who only reads the disk, and so minds no other reader.
func CheckWriters(path string) error { return unlessUnproven(check(path, writers)) }

// ProveReplaceable is Check for one who is about to give the name to another file. Without proof, it fails with ErrUnproven.
func ProveReplaceable(path string) error { return check(path, disks) }

// ProveWritable is ProveReplaceable for one who is about to write in place, which any reader would see.
func ProveWritable(path string) error { return check(path, anybody) }

func check(path string, c concern) error {
	user, err := findUser(path, c)
	switch {
	case user != "":
		return fmt.Errorf("%s is in use by %s", path, user)
	case err != nil && !errors.Is(err, ErrUnproven):
		return fmt.Errorf("can't tell whether %s is in use: %w", path, err)
	}
	return err
}

func unlessUnproven(err error) error {
	if errors.Is(err, ErrUnproven) {
		return nil
	}
	return err
}

func unproven(why string) error { return fmt.Errorf("%w, since %s", ErrUnproven, why) }

// OpenFile is a plain file or a block device that a process has open.
type OpenFile struct {
	// Path leads to it whatever its name is now, until the process closes it.
	Path string
	// ID is the same under any name.
	ID ID
	// Readable is false for a file that is only written, as a log is.
	Readable bool
}

// ID tells a plain file or a block device from all others of the host.
type ID struct{ device, inode uint64 }
