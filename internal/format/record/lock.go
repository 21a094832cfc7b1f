package record

import (
	"cmp"
	"time"
)

// Lock keeps a snapshot from expiring at a site until that site's clock has passed
// a date, and the site has run for a length of time since it heard of the lock.
type Lock struct {
	// UntilMillis is the date, in milliseconds since 1970 UTC.
	UntilMillis int64         `cbor:"1,keyasint"`
	Length      time.Duration `cbor:"2,keyasint"`
}

// NewLock returns a lock that begins at a time.
func NewLock(from time.Time, length time.Duration) *Lock {
	return &Lock{from.Add(length).UnixMilli(), length}
}

// LockFrom returns the time from which a policy's lock counts: the second after the commit.
func (s *Snapshot) LockFrom() time.Time {
	return cmp.Or(s.ImportedAt, s.Time).Truncate(time.Second).Add(time.Second)
}

// Lock returns the lock that the snapshot was committed with, or nil.
func (s *Snapshot) Lock() *Lock {
	if s.LockedUntil.IsZero() {
		return nil
	}
	return NewLock(s.LockFrom(), s.LockedUntil.Sub(s.LockFrom()))
}
