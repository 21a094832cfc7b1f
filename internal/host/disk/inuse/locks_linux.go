package inuse

import (
	"fmt"
	"os"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"
)

// QEMU locks one byte of an image for each permission that it has, and one for each that it denies to others.
// Those locks show across users and containers, and across the hosts of most file servers.
const firstLock, writeLock, lastLock = 100, 101, 209

// emulatorsLock matches such a lock in /proc/locks.
var emulatorsLock = regexp.MustCompile(`(?m) OFDLCK .* ([0-9a-f]+:[0-9a-f]+:\d+) [12]0\d [12]0\d$`)

// lockedInodes returns the devices on which a QEMU of this host has locked each inode. On btrfs, stat gives other devices.
func lockedInodes() map[uint64][]uint64 {
	devices := map[uint64][]uint64{}
	locks, _ := os.ReadFile("/proc/locks")
	for _, lock := range emulatorsLock.FindAllStringSubmatch(string(locks), -1) {
		var major, minor uint32
		var inode uint64
		if _, err := fmt.Sscanf(lock[1], "%x:%x:%d", &major, &minor, &inode); err == nil {
			devices[inode] = append(devices[inode], unix.Mkdev(major, minor))
		}
	}
	return devices
}

// isLocked reports whether a QEMU has locked a file for writing or, with readers, at all. f is nil for a file that can't be read.
func isLocked(f *os.File, o object, readers bool) bool {
	if f == nil {
		return readers && slices.Contains(lockedInodes()[o.inode], o.device)
	}
	return hasDiskLock(f, readers)
}

// hasDiskLock asks a file for a lock that emulatorsLock would match. Databases lock bytes nearby.
func hasDiskLock(f *os.File, readers bool) bool {
	const span = 10
	ask := func(start, length int64) (lock unix.Flock_t, held bool) {
		lock = unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: length}
		err := unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock)
		return lock, err == nil && lock.Type != unix.F_UNLCK
	}
	if !readers {
		lock, held := ask(writeLock, 1)
		return held && lock.Start >= firstLock
	}
	if _, held := ask(firstLock, lastLock+1-firstLock); !held {
		return false
	}
	return slices.ContainsFunc([]int64{firstLock, lastLock + 1 - span}, func(start int64) bool {
		lock, held := ask(start, span) // The lock of an open file, or of another host, has no process.
		return held && lock.Pid <= 0 && lock.Start >= start && lock.Len > 0 && lock.Start+lock.Len <= start+span
	})
}
