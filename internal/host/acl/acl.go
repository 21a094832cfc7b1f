// Package acl reads the POSIX ACLs among a file's extended attributes, in Linux's encoding.
package acl

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// The attributes that hold a file's ACL, and the one that a folder passes on.
const (
	Access  = "system.posix_acl_access"
	Default = "system.posix_acl_default"
)

// WithoutAliases leaves out the second names under which XFS lists ACLs. Removing one
// removes the ACL, and on other file systems they mean nothing.
func WithoutAliases(attrs []manifest.Xattr) []manifest.Xattr {
	isAlias := func(x manifest.Xattr) bool {
		return x.Name == "trusted.SGI_ACL_FILE" || x.Name == "trusted.SGI_ACL_DEFAULT"
	}
	if !slices.ContainsFunc(attrs, isAlias) {
		return attrs
	}
	return slices.DeleteFunc(slices.Clone(attrs), isAlias)
}

// An ACL is a version of four bytes, and then rules of tag:2 permissions:2 id:4.
type rule struct {
	tag         uint16
	permissions uint32
	id          uint32
}

const (
	owner = 1 << iota
	namedUser
	owningGroup
	namedGroup
	mask
	others
)

var tagNames = map[uint16]string{owner: "user", namedUser: "user", owningGroup: "group", namedGroup: "group", mask: "mask", others: "other"}

func decode(value string) (rules []rule) {
	le := binary.LittleEndian
	for b := []byte(value[min(4, len(value)):]); len(b) >= 8; b = b[8:] {
		rules = append(rules, rule{le.Uint16(b), uint32(le.Uint16(b[2:]) & 7), le.Uint32(b[4:])})
	}
	return rules
}

// Text writes an ACL as getfacl --numeric does.
func Text(value string) string {
	var text strings.Builder
	for _, r := range decode(value) {
		text.WriteString(r.text() + "\n")
	}
	return text.String()
}

func (r rule) text() string {
	id := ""
	if r.tag == namedUser || r.tag == namedGroup {
		id = strconv.FormatUint(uint64(r.id), 10)
	}
	return tagNames[r.tag] + ":" + id + ":" + []string{"---", "--x", "-w-", "-wx", "r--", "r-x", "rw-", "rwx"}[r.permissions]
}

// granted returns the permissions of the rule with a tag, or all if there is none.
func granted(rules []rule, tag uint16) uint32 {
	if at := slices.IndexFunc(rules, func(r rule) bool { return r.tag == tag }); at >= 0 {
		return rules[at].permissions
	}
	return 7
}

// Others returns what an ACL allows those whom it doesn't name.
func Others(value string) uint32 { return granted(decode(value), others) }

// Renumber gives the users and groups that an ACL names new numbers. It drops the rules
// of those that have none, and narrows the rules that they then fall under, so that nobody gains.
func Renumber(value string, users, groups map[uint32]uint32) (renumbered string, dropped []string) {
	rules := decode(value)
	var kept []rule
	forGroups, forOthers := uint32(7), uint32(7)
	for _, r := range rules {
		if numbers, named := map[uint16]map[uint32]uint32{namedUser: users, namedGroup: groups}[r.tag]; named {
			id, known := numbers[r.id]
			if !known {
				dropped = append(dropped, r.text())
				forOthers &= r.permissions & granted(rules, mask)
				if r.tag == namedUser {
					forGroups &= r.permissions
				}
				continue
			}
			r.id = id
		}
		kept = append(kept, r)
	}
	slices.SortStableFunc(kept, func(a, b rule) int { return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.id, b.id)) })
	le, b := binary.LittleEndian, []byte(value[:min(4, len(value))])
	for _, r := range kept {
		switch r.tag {
		case owningGroup, namedGroup:
			r.permissions &= forGroups
		case others:
			r.permissions &= forOthers
		}
		b = le.AppendUint32(le.AppendUint16(le.AppendUint16(b, r.tag), uint16(r.permissions)), r.id)
	}
	return string(b), dropped
}

// Rules returns the part of the access ACL among attrs that the mode doesn't tell, as text.
func Rules(attrs []manifest.Xattr) string {
	var text strings.Builder
	for _, x := range attrs {
		if x.Name != Access {
			continue
		}
		for _, r := range decode(x.Value) {
			if r.tag&(namedUser|owningGroup|namedGroup) != 0 {
				fmt.Fprint(&text, r)
			}
		}
	}
	return text.String()
}

// ModeWithout returns the mode for a copy of e that has no ACL, which gives nobody more than
// e does. The group bits in e's own mode are only a limit on the rules, and those whom a rule
// names would count as the group or as others.
func ModeWithout(e *manifest.Entry) uint32 {
	at := slices.IndexFunc(e.Xattrs, func(x manifest.Xattr) bool { return x.Name == Access })
	if at < 0 && Unknown(e.Xattrs) {
		return ModeIfUnknown(e.Mode)
	} else if at < 0 {
		return e.Mode
	}
	limit := e.Mode >> 3 & 7
	group, other := limit, e.Mode&7
	for _, r := range decode(e.Xattrs[at].Value) {
		if r.tag == owningGroup || r.tag == namedUser {
			group &= r.permissions
		}
		if r.tag == namedUser || r.tag == namedGroup {
			other &= r.permissions & limit
		}
	}
	return e.Mode&^0o77 | group<<3 | other
}
