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

// isLocked reports whether a QEMU has locked a file for writing or, with readers, at all.
func isLocked(f *os.File, readers bool) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: writeLock, Len: 1}
	if readers {
		lock.Start, lock.Len = firstLock, lastLock+1-firstLock
	}
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK && lock.Start >= firstLock
}

// hasEmulatorsLock asks a file of any kind for a lock that emulatorsLock would match. Databases lock bytes nearby.
func hasEmulatorsLock(open func() (*os.File, error)) bool {
	const span, noProcess = 10, -1
	f, err := open()
	if err != nil {
		return false
	}
	defer f.Close()
	return slices.ContainsFunc([]int64{firstLock, lastLock + 1 - span}, func(start int64) bool {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: span}
		return unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK &&
			lock.Pid == noProcess && lock.Start >= start && lock.Len > 0 && lock.Start+lock.Len <= start+span
	})
}

// lockHolder finds a QEMU whose process can't be seen.
func lockHolder(path string, o object, readers bool) string {
	if o.isDevice() {
		return ""
	}
	var locked bool
	if f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
		defer f.Close()
		locked = isLocked(f, readers)
	} else {
		locked = readers && slices.Contains(lockedInodes()[o.inode], o.device)
	}
	if locked {
		return lockingEmulator
	}
	return ""
}
