package dirfs

import (
	"golang.org/x/sys/unix"
)

// Announce shows until d is closed that the holder of a ticket writes there. It takes a shared lock on the byte of
// the directory that the ticket numbers. That makes nobody wait, ends with the process, and is apart from flock(1).
func (d *Dir) Announce(t Ticket) {
	_ = unix.FcntlFlock(uintptr(d.fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(t), Len: 1}) // Not every file system has locks.
}

// HasOtherWriter reports whether another ticket than t is announced in d.
func (d *Dir) HasOtherWriter(t Ticket) bool {
	for _, others := range []unix.Flock_t{{Type: unix.F_WRLCK, Len: int64(t)}, {Type: unix.F_WRLCK, Start: int64(t) + 1}} {
		if unix.FcntlFlock(uintptr(d.fd), unix.F_OFD_GETLK, &others) == nil && others.Type != unix.F_UNLCK {
			return true
		}
	}
	return false
}
