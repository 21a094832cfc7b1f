package bucket

import (
	"cmp"
	"regexp"
)

// restic writes a lock before it reads or deletes anything, and a new index before it deletes data.
// So those objects must find a place where others don't: in a restore point, and at a full site.

// The most bytes that such a lock and such an index may have.
const maxResticLock, maxResticIndex = 4 << 10, 8 << 20

var resticFile = regexp.MustCompile(`^(.*/)?(locks|index|snapshots)/[0-9a-f]{64}$`)

// ResticLock reports whether an object has the key and the size of a lock of restic. If so, it returns the key of its repository's configuration.
func ResticLock(key string, size int64) (config string, is bool) {
	if size > maxResticLock {
		return "", false
	}
	if parts := resticFile.FindStringSubmatch(key); parts != nil && parts[2] == "locks" {
		return parts[1] + "config", true
	}
	return "", false
}

// IsResticIndex is ResticLock for an index.
func IsResticIndex(key string, size int64) bool {
	parts := resticFile.FindStringSubmatch(key)
	return parts != nil && parts[2] == "index" && size <= maxResticIndex
}

// ResticSnapshot is ResticLock for a snapshot.
func ResticSnapshot(key string) (config string, is bool) {
	if parts := resticFile.FindStringSubmatch(key); parts != nil && parts[2] == "snapshots" {
		return parts[1] + "config", true
	}
	return "", false
}

// ResticKind returns "lock" or "index" for those objects of restic, and nothing for any other.
func ResticKind(at Place, size int64) string {
	switch _, isLock := ResticLock(at.Key, size); {
	case at.Part > 0:
	case isLock:
		return "lock"
	case IsResticIndex(at.Key, size):
		return "index"
	}
	return ""
}

// decideReadOnly refuses every change but one that writes or deletes a lock in a repository of restic.
func decideReadOnly(s State, c Change) (Edit, error) {
	config, isLock := "", false
	if c, ok := c.(interface{ object() (string, int64) }); ok {
		config, isLock = ResticLock(c.object())
	}
	if !isLock {
		return Edit{}, ErrReadOnly
	}
	if found, err := find(s, config, ""); found == nil {
		return Edit{}, cmp.Or[error](err, ErrReadOnly)
	}
	return c.decide(withoutSettings{s})
}

func (c Put) object() (key string, size int64)    { return c.Key, c.Object.Size }
func (c Delete) object() (key string, size int64) { return c.Key, 0 }

// withoutSettings is a state that keeps no versions and locks none.
type withoutSettings struct{ State }

func (s withoutSettings) Info() Info {
	info := s.State.Info()
	info.Settings = Settings{}
	return info
}
