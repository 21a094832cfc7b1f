package acl

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// These stand among an entry's attributes for those that the backup left out. No file on Linux can have that name.
const leftOut = "meshvault.left-out"

var (
	othersLeftOut = manifest.Xattr{Name: leftOut}
	aclLeftOut    = manifest.Xattr{Name: leftOut, Value: "acl"}
)

func isMark(x manifest.Xattr) bool { return x.Name == leftOut }

// Holds reports whether an attribute of that name is an ACL.
func Holds(name string) bool { return name == Access || name == Default || name == "system.nfs4_acl" }

// Marked returns attrs with a mark that some are missing, and whether an ACL may be among those.
func Marked(attrs []manifest.Xattr, mayLackACL bool) []manifest.Xattr {
	mark := othersLeftOut
	if mayLackACL || Unknown(attrs) {
		mark = aclLeftOut
	}
	attrs = append(slices.Clone(Unmarked(attrs)), mark)
	slices.SortFunc(attrs, func(a, b manifest.Xattr) int { return strings.Compare(a.Name, b.Name) })
	return attrs
}

// Essential returns, marked, the few of attrs that govern access.
func Essential(attrs []manifest.Xattr) []manifest.Xattr {
	return Marked(slices.DeleteFunc(slices.Clone(attrs), func(x manifest.Xattr) bool {
		return !Holds(x.Name) && x.Name != "security.selinux" && x.Name != "security.capability"
	}), Unknown(attrs))
}

// Incomplete reports whether the backup left out some of an entry's attributes.
func Incomplete(attrs []manifest.Xattr) bool { return slices.ContainsFunc(attrs, isMark) }

// Unknown reports whether an ACL may be among those.
func Unknown(attrs []manifest.Xattr) bool { return slices.Contains(attrs, aclLeftOut) }

// Unmarked returns those of attrs that the file really had.
func Unmarked(attrs []manifest.Xattr) []manifest.Xattr {
	if !Incomplete(attrs) {
		return attrs
	}
	return slices.DeleteFunc(slices.Clone(attrs), isMark)
}

// ModeIfUnknown gives the group no more than the others, since its bits may be only the mask of an ACL.
func ModeIfUnknown(mode uint32) uint32 { return mode &^ (0o70 &^ (mode << 3)) }
