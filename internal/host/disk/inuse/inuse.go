// Package inuse decides whether a disk may be written. It asks about the storage, and not about one of
// its names: a lock on a device's node does not reach a QEMU with a /dev of its own, and a loop device takes none.
package inuse

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

const lockingEmulator = "a QEMU, which has locked it"

// Check fails, and names the user, if this host uses any of the bytes of a file or a block device.
// A file that is missing or empty has no bytes to use. The calling process is no user.
func Check(path string) error { return check(path, true) }

// CheckWriters is Check for one who only reads the disk, and so minds no other reader.
func CheckWriters(path string) error { return check(path, false) }

func check(path string, readers bool) error {
	user, err := findUser(path, readers)
	switch {
	case err != nil:
		return fmt.Errorf("can't tell whether %s is in use: %w", path, err)
	case user != "":
		return fmt.Errorf("%s is in use by %s", path, user)
	}
	return nil
}

// Process is one run of a program.
type Process struct {
	// Run differs between any two runs in one boot of the host.
	Run     string
	Started time.Time
}

const (
	// surveyLife is how long Disks goes by one look at the host.
	surveyLife = 5 * time.Second
	// A user may have come since. So a file of smallDisk bytes is asked for its locks, and one of largeDisk is worth a new look.
	smallDisk, largeDisk = 64 << 10, 256 << 20
)

// Disks is Check for a caller that replaces many files of any kind, and can't search the host for each.
// It minds only the users that take a file for a disk: QEMU, loop devices and Meshvault. The zero value is ready.
type Disks struct {
	mu    sync.Mutex
	taken time.Time
	// users has them by the file's device and inode.
	users map[[2]uint64]string
	// locked has the devices for each inode that a QEMU has locked.
	locked map[uint64][]uint64
}

// Check fails, and names the user, if a file is the disk of one. It calls open only if the file may be locked.
func (d *Disks) Check(device, inode, size uint64, open func() (*os.File, error)) error {
	user, locked := d.look(device, inode, size >= largeDisk)
	if user == "" && (slices.Contains(locked, device) || (size >= smallDisk || len(locked) > 0) && hasEmulatorsLock(open)) {
		user = lockingEmulator
	}
	if user != "" {
		return fmt.Errorf("it is a disk in use by %s", user)
	}
	return nil
}

// look returns what the survey has of a file.
func (d *Disks) look(device, inode uint64, anew bool) (user string, locked []uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if anew || time.Since(d.taken) > surveyLife {
		d.users, d.locked = usersOfDisks(), lockedInodes()
		d.taken = time.Now()
	}
	return d.users[[2]uint64{device, inode}], d.locked[inode]
}
