package bucket

import (
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

const day = 24 * time.Hour

// DefaultLongestLock is the usual Info.LongestLock: a year, even a leap year. It keeps a stolen key from locking junk for ever.
const DefaultLongestLock = 366 * day

// Mode is a retention's mode. Both modes protect a version alike, because no key has the permission to bypass governance.
type Mode string

// The modes.
const (
	Governance Mode = "GOVERNANCE"
	Compliance Mode = "COMPLIANCE"
)

// Valid reports whether m is one of the modes.
func (m Mode) Valid() bool { return m == Governance || m == Compliance }

// Retention protects a version until a time. The zero value is none.
type Retention struct {
	Mode  Mode
	Until time.Time
	// Length is how long each site must run, from when it gets this retention, before that can end. Clients leave it zero.
	Length time.Duration
}

func (r Retention) inForce(stamp Stamp) bool { return r.Until.After(stamp.Time) || stamp.LockLeft > 0 }

// counted returns r with a Length that reaches its end, and is at least what is left of the retention that it replaces.
func (r Retention) counted(now time.Time, left time.Duration) Retention {
	if r.Mode == "" {
		return Retention{}
	}
	r.Length = max(r.Until.Sub(now), left)
	return r
}

// Lock is all that protects a version from being deleted.
type Lock struct {
	Retention
	LegalHold bool
}

// LockPart names what a change sets of a Lock.
type LockPart uint8

// The parts.
const (
	WholeLock LockPart = iota
	HoldPart
	RetentionPart
)

// DefaultRetention is given to new objects that ask for none. It has days or years. The zero value is none.
type DefaultRetention struct {
	Mode        Mode
	Days, Years int
}

func (d DefaultRetention) from(now time.Time) Retention {
	if d.Mode == "" {
		return Retention{}
	}
	return Retention{Mode: d.Mode, Until: now.UTC().AddDate(d.Years, 0, d.Days).Truncate(time.Millisecond)}
}

var errLocked = s3err.AccessDenied.Withf("The version is protected by Object Lock.")

// checkLocking refuses a bucket that does not have Object Lock.
func checkLocking(s State) error {
	if !s.Info().Locking {
		return s3err.InvalidRequest.Withf("The bucket does not have Object Lock.")
	}
	return nil
}

func lockTooLong(s State) error {
	return s3err.InvalidRetentionPeriod.Withf("This bucket allows locks of at most %d days.", s.Info().LongestLock/day)
}

// checkLock says whether a client may ask for a lock.
func checkLock(s State, lock Lock) error {
	if lock == (Lock{}) {
		return nil
	}
	if err := checkLocking(s); err != nil || lock.Mode == "" {
		return err
	}
	switch length := lock.Until.Sub(s.Stamp().Time); {
	case length <= 0:
		return s3err.InvalidArgument.Withf("The retention must end in the future.")
	case length > s.Info().LongestLock:
		return lockTooLong(s)
	}
	return nil
}

// newLock returns the lock of a new object that asks for this one.
func newLock(s State, asked Lock) (Lock, error) { return withDefault(s, asked), checkLock(s, asked) }

// withDefault gives every new object its lock. The LongestLock may have been lowered since the default was set, or an upload began.
func withDefault(s State, lock Lock) Lock {
	if lock.Mode == "" {
		lock.Retention = s.Info().Default.from(s.Stamp().Time)
	}
	if longest := s.Info().LongestLock; longest == 0 {
		lock.Retention = Retention{}
	} else if end := s.Stamp().Time.UTC().Add(longest); lock.Until.After(end) {
		lock.Until = end.Truncate(time.Millisecond)
	}
	return lock
}

// EnableLocking turns Object Lock on, and sets the default retention of later objects.
type EnableLocking struct{ Default DefaultRetention }

func (c EnableLocking) decide(s State) (Edit, error) {
	settings, d := s.Info().Settings, c.Default
	switch days := int(s.Info().LongestLock / day); {
	case settings.Versioning != Enabled:
		return Edit{}, s3err.InvalidBucketState
	case d.Mode != "" && max(d.Days, d.Years) <= 0:
		return Edit{}, s3err.InvalidRetentionPeriod
	case d.Days > days || d.Years > days/365:
		return Edit{}, lockTooLong(s)
	}
	settings.Locking, settings.Default = true, d
	return Edit{Settings: &settings}, nil
}

// SetRetention sets a version's retention. While one is in force, its end can only move later.
type SetRetention struct {
	Key, VersionID string
	Retention      Retention
	// Bypass is the client's request to bypass governance. It allows only a change to compliance mode.
	Bypass bool
}

func (c SetRetention) decide(s State) (Edit, error) {
	v, err := LookupLockable(s, c.Key, c.VersionID)
	if err != nil {
		return Edit{}, err
	}
	if err := checkLock(s, Lock{Retention: c.Retention}); err != nil {
		return Edit{}, err
	}
	if old := v.Lock.Retention; old.inForce(s.Stamp()) {
		modeAllowed := c.Retention.Mode == old.Mode || c.Retention.Mode == Compliance && c.Bypass
		if !modeAllowed || c.Retention.Until.Before(old.Until) {
			return Edit{}, errLocked
		}
	}
	v.Lock.Retention = c.Retention.counted(s.Stamp().Time, s.Stamp().LockLeft)
	return Edit{Relock: &v, Relocked: RetentionPart}, nil
}

// SetLegalHold sets or lifts a version's legal hold.
type SetLegalHold struct {
	Key, VersionID string
	On             bool
}

func (c SetLegalHold) decide(s State) (Edit, error) {
	v, err := LookupLockable(s, c.Key, c.VersionID)
	if err != nil {
		return Edit{}, err
	}
	v.Lock.LegalHold, v.Lock.Length = c.On, s.Stamp().LockLeft
	return Edit{Relock: &v, Relocked: HoldPart}, nil
}

// LookupLockable is Lookup in a bucket that must have Object Lock.
func LookupLockable(s State, key, id string) (Version, error) {
	if err := checkLocking(s); err != nil {
		return Version{}, err
	}
	return Lookup(s, key, id)
}
