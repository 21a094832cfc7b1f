package bucket

import (
	"net/netip"
	"regexp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// MaxBuckets is how many buckets one owner may have.
const MaxBuckets = 1000

// Info describes a bucket. Clients can change only its Settings.
type Info struct {
	Name        string
	Created     time.Time
	ReadOnly    bool
	LongestLock time.Duration // how far ahead a client may set a lock's end
	Settings
}

// Settings are what clients choose for a bucket.
type Settings struct {
	Versioning Versioning
	Locking    bool // Object Lock, which never turns off
	Default    DefaultRetention
}

// Versioning is empty in a bucket that has never had it.
type Versioning string

// While versioning is suspended, a write replaces the key's null version and keeps the others.
const (
	Enabled   Versioning = "Enabled"
	Suspended Versioning = "Suspended"
)

var dnsName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// CheckName refuses a name that could not be part of a host name.
func CheckName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > 63 || !dnsName.MatchString(name) {
		return s3err.InvalidBucketName
	}
	return nil
}

// CheckCreate says whether the owner of these buckets may make another.
func CheckCreate(owned []Info, name string) error {
	switch {
	case slices.ContainsFunc(owned, func(b Info) bool { return b.Name == name }):
		return s3err.BucketAlreadyOwnedByYou
	case len(owned) >= MaxBuckets:
		return s3err.TooManyBuckets
	}
	return CheckName(name)
}

// SetVersioning enables or suspends versioning.
type SetVersioning struct{ Versioning Versioning }

func (c SetVersioning) decide(s State) (Edit, error) {
	settings := s.Info().Settings
	if settings.Locking && c.Versioning != Enabled {
		return Edit{}, s3err.InvalidBucketState
	}
	settings.Versioning = c.Versioning
	return Edit{Settings: &settings}, nil
}

// RemoveBucket removes a bucket that has no versions.
type RemoveBucket struct{}

func (RemoveBucket) decide(s State) (Edit, error) {
	v, err := first(s.Versions("", ""))
	if err != nil {
		return Edit{}, err
	}
	if v != nil {
		return Edit{}, s3err.BucketNotEmpty
	}
	return Edit{RemoveBucket: true}, nil
}

// IsDate reports whether a client's time can be stored. Its year must have four digits in UTC too.
func IsDate(t time.Time) bool {
	year := t.UTC().Year()
	return year >= 0 && year <= 9999
}
