// Package inuse decides whether a disk may be written. It asks about the storage, and not about one of
// its names: a lock on a device's node does not reach a QEMU with a /dev of its own, and a loop device takes none.
package inuse

import (
	"fmt"
	"time"
)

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
