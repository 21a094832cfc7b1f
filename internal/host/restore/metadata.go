package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

const (
	setuid = 0o4000
	setgid = 0o2000
)

// isKnown reports whether the snapshot has the real metadata of the folder e, and so may give it to one
// that exists. A backup that could not open a folder did not learn of its ACL.
func isKnown(e *manifest.Entry) bool {
	return !e.IsMadeUp() && (e.Omitted == "" || len(e.Xattrs) > 0)
}

// wanted returns the metadata that e is to get in place of a mode and the attributes had, and what that falls short by.
func (r *restorer) wanted(e *manifest.Entry, mode uint32, had []manifest.Xattr) (*manifest.Entry, error) {
	if e.Omitted != "" && !isKnown(e) {
		narrowed := *e
		narrowed.Mode = acl.ModeIfUnknown(e.Mode)
		return &narrowed, nil
	}
	e, shortfall := r.owners.translateACLs(e, had)
	if acl.Incomplete(e.Xattrs) {
		return completed(e, mode, had), inexactError{errors.Join(errors.New("the backup left out some of its extended attributes"), shortfall)}
	}
	return e, shortfall
}

// completed lets a file keep those of its attributes that the backup of e may have left out.
func completed(e *manifest.Entry, mode uint32, had []manifest.Xattr) *manifest.Entry {
	whole, unknown := *e, acl.Unknown(e.Xattrs)
	whole.Xattrs = slices.Clone(acl.Unmarked(e.Xattrs))
	for _, x := range had {
		if unwanted(x, e.Xattrs) && (unknown || !acl.Holds(x.Name)) {
			whole.Xattrs = append(whole.Xattrs, x)
		}
	}
	if unknown && mode != e.Mode {
		whole.Mode = acl.ModeIfUnknown(e.Mode)
	}
	return &whole
}

// foretellMetadata reports it in a dry run if setMetadata would change more than the time.
func (r *restorer) foretellMetadata(path *manifest.Path, n dirfs.Node, e *manifest.Entry) {
	if r.verifying || !dirfs.HasOwners {
		return
	}
	info, err := n.Stat()
	had, _ := n.Xattrs()
	e, _ = r.wanted(e, info.Mode, had)
	uid, gid := r.owners.of(e)
	if err == nil && (info.GID != gid || r.owners.root && info.UID != uid ||
		e.Type != manifest.Symlink && info.Mode != e.Mode || !sameXattrs(had, acl.WithoutAliases(e.Xattrs))) {
		r.report(path, e.Type, Metadata, nil)
	}
}

// setMetadata changes what differs between n and e. The order matters: a new
// owner clears setuid and capabilities, an ACL changes the mode, and a
// read-only mode forbids setting attributes.
func (r *restorer) setMetadata(n dirfs.Node, e *manifest.Entry) error {
	info, err := n.Stat()
	if err != nil {
		return err
	}
	had, err := n.Xattrs()
	e, shortfall := r.wanted(e, info.Mode, had)
	mode, disturbed, errs := e.Mode, false, []error{shortfall, err}
	if uid, gid := r.owners.of(e); dirfs.HasOwners && (info.UID != uid || info.GID != gid) {
		disturbed = true
		if err := n.Chown(int(uid), int(gid)); err != nil {
			// Even root may lack the right, or be in a namespace that lacks the number.
			if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
				err = inexactError{err}
			}
			errs = append(errs, err)
			// No bit may end up granting the rights of somebody else, or to somebody else.
			if info.UID != uid {
				mode &^= setuid
			}
			if n.Chown(-1, int(gid)) != nil {
				mode = forAnyGroup(mode, e.Type)
			}
		}
		if len(had) > 0 {
			had, _ = n.Xattrs() // It has lost its capabilities.
		}
	}
	if want := acl.WithoutAliases(e.Xattrs); !sameXattrs(had, want) {
		disturbed = true
		failure := setXattrs(n, e.Type, had, want)
		errs = append(errs, failure)
		if failure != nil {
			mode &= safeMode(n, e)
		}
	}
	if e.Type != manifest.Symlink && (disturbed || info.Mode != mode) {
		errs = append(errs, n.Chmod(mode))
	}
	if info.ModTime != e.ModTime {
		errs = append(errs, setTime(n, e.ModTime))
	}
	return r.verdict(errs...)
}

// forAnyGroup leaves the group and the others only what both had, for a file that is in the wrong group.
func forAnyGroup(mode uint32, typ manifest.Type) uint32 {
	if typ != manifest.Dir {
		mode &^= setgid
	}
	both := mode & (mode >> 3) & 7
	return mode&^0o77 | both<<3 | both
}

// setTime notices when a file system puts the nearest time that it can hold in place of a distant one.
func setTime(n dirfs.Node, t manifest.Time) error {
	const from1980, until2038 = 315_532_800, math.MaxInt32
	if err := n.SetTime(t); err != nil || t.Sec >= from1980 && t.Sec <= until2038 {
		return err
	}
	if info, err := n.Stat(); err == nil && info.ModTime.Sec != t.Sec {
		return inexactError{fmt.Errorf("the file system can't hold its time of modification, in the year %d", t.Time().Year())}
	}
	return nil
}

// safeMode returns the most that n's mode may allow, so that nobody gains from
// an ACL that could not be set, or from one that could not be removed.
func safeMode(n dirfs.Node, e *manifest.Entry) uint32 {
	has, _ := n.Xattrs()
	switch rules := acl.Rules(has); rules {
	case acl.Rules(e.Xattrs):
		return e.Mode
	case "":
		return acl.ModeWithout(e)
	}
	return e.Mode &^ 0o77
}

// verdict returns the first error that is a failure, or else the first that is to be expected.
func (r *restorer) verdict(errs ...error) (verdict error) {
	for _, err := range errs {
		switch _, inexact := errors.AsType[inexactError](err); {
		case err == nil:
		case !inexact && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EROFS) && (r.owners.root || !errors.Is(err, fs.ErrPermission)):
			return err
		case verdict == nil:
			verdict = inexactError{err}
		}
	}
	return verdict
}

// assignedBySystem reports whether new files get an attribute that can't be removed.
func assignedBySystem(name string) bool {
	switch name {
	case "security.selinux", "security.SMACK64", "security.ima", "security.evm", "system.nfs4_acl", "com.apple.provenance":
		return true
	}
	return false
}

func sameXattrs(had, want []manifest.Xattr) bool {
	return !slices.ContainsFunc(want, func(x manifest.Xattr) bool { return !slices.Contains(had, x) }) &&
		!slices.ContainsFunc(had, func(x manifest.Xattr) bool { return unwanted(x, want) })
}

func unwanted(x manifest.Xattr, want []manifest.Xattr) bool {
	return !assignedBySystem(x.Name) && !slices.ContainsFunc(want, func(w manifest.Xattr) bool { return w.Name == x.Name })
}

// setXattrs also removes what was not backed up, such as an inherited ACL. Whatever
// fails leaves the file inexact: to ext4, an attribute that is too long is "no space".
func setXattrs(n dirfs.Node, typ manifest.Type, had, want []manifest.Xattr) error {
	var failures []error
	note := func(err error) {
		if err != nil {
			failures = append(failures, err)
		}
	}
	// Those that govern access come first, while there is room for them.
	for _, ofUsers := range []bool{false, true} {
		if info, err := n.Stat(); err == nil && typ != manifest.Symlink && info.Mode&0o200 == 0 {
			_ = n.Chmod(info.Mode | 0o200) // If this fails, so will what follows.
			had, _ = n.Xattrs()
		}
		for _, x := range had {
			if !ofUsers && unwanted(x, want) {
				note(n.RemoveXattr(x.Name))
			}
		}
		for _, x := range want {
			governs := strings.HasPrefix(x.Name, "system.") || strings.HasPrefix(x.Name, "security.")
			if governs != ofUsers && !slices.Contains(had, x) {
				note(n.SetXattr(x))
			}
		}
	}
	if len(failures) == 0 {
		return nil
	}
	all := failures[0]
	for _, err := range failures[1:] {
		all = fmt.Errorf("%w; %w", all, err)
	}
	return inexactError{all}
}
