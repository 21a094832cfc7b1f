package backup

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
)

// A folder that a sweep adds to has entries from two moments, between which its owner or mode may have changed, or another
// folder may have taken its name. So it may admit only those who could enter it at both.

// narrow gives the folder e an owner, mode and attributes that admit nobody whom either e or now shuts out.
// It reports whether the result is the metadata of one of the two.
func narrow(e, now *manifest.Entry) (exact bool) {
	switch {
	case admitsNoMore(now, e):
		e.Mode, e.UID, e.GID, e.User, e.Group, e.Xattrs = now.Mode, now.UID, now.GID, now.User, now.Group, now.Xattrs
		return true
	case admitsNoMore(e, now):
		return true
	}
	mode := acl.ModeWithout(e) & (acl.ModeWithout(now) | 0o7700)
	if e.UID != now.UID || e.GID != now.GID {
		all := mode & (mode >> 3) & 7
		mode = mode&^0o77 | all<<3 | all
	}
	if e.UID != now.UID { // Either owner could read the other's files.
		e.UID, e.User = 0, ""
	}
	e.Mode, e.Xattrs = mode, slices.DeleteFunc(slices.Clone(e.Xattrs), func(x manifest.Xattr) bool { return acl.Holds(x.Name) })
	return false
}

// admitsNoMore reports whether all who may list or enter the folder a may do the same in b.
func admitsNoMore(a, b *manifest.Entry) bool {
	const listAndEnter = 0o055
	switch {
	case acl.ModeWithout(b)&listAndEnter == listAndEnter:
		return true
	case a.UID != b.UID && a.UID != 0:
		return false
	case a.Mode&listAndEnter == 0:
		return true
	}
	return a.GID == b.GID && acl.Rules(a.Xattrs) == acl.Rules(b.Xattrs) && !acl.Unknown(b.Xattrs) && a.Mode&^b.Mode&listAndEnter == 0
}
