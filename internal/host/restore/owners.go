package restore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/accounts"
	"github.com/meshvault/meshvault/internal/host/acl"
)

// owners maps recorded owners to local ones.
type owners struct {
	self         uint32
	root, byName bool
	accounts     accounts.Directory
	// warn hears once of each owner that keeps its number, though it was to go by name.
	warn   func(error)
	warned sync.Map
}

func newOwners(byName bool, warn func(error)) *owners {
	return &owners{self: uint32(max(0, os.Geteuid())), root: os.Geteuid() == 0, byName: byName, warn: warn}
}

func (o *owners) of(e *manifest.Entry) (uid, gid uint32) {
	if !o.byName {
		return e.UID, e.GID
	}
	return o.number("user", e.User, e.UID, o.accounts.UserID), o.number("group", e.Group, e.GID, o.accounts.GroupID)
}

// number returns the local number of name, or else the recorded one.
func (o *owners) number(kind, name string, recorded uint32, lookup func(string) (uint32, bool)) uint32 {
	if number, known := lookup(name); known {
		return number
	}
	why := fmt.Sprintf("%s %s is unknown here, so its files keep the number %d", kind, name, recorded)
	if name == "" {
		why = fmt.Sprintf("%s %d had no name at the backup, so its files keep that number", kind, recorded)
	}
	if _, told := o.warned.LoadOrStore(why, true); !told {
		o.warn(errors.New(why))
	}
	return recorded
}

// translateACLs returns e with this machine's numbers in its ACLs, if owners go by name. A snapshot
// has names only for a file's own user and group, and another number may be somebody else's here.
// So the rules for those are left out, unless the file had that very ACL already.
func (o *owners) translateACLs(e *manifest.Entry, had []manifest.Xattr) (*manifest.Entry, error) {
	if !o.byName || len(e.Xattrs) == 0 {
		return e, nil
	}
	uid, gid := o.of(e)
	local := *e
	local.Xattrs = slices.Clone(e.Xattrs)
	var left []string
	for i, x := range e.Xattrs {
		if x.Name != acl.Access && x.Name != acl.Default || slices.Contains(had, x) {
			continue
		}
		value, dropped := acl.Renumber(x.Value, map[uint32]uint32{0: 0, e.UID: uid}, map[uint32]uint32{0: 0, e.GID: gid})
		local.Xattrs[i].Value = value
		for _, rule := range dropped {
			if x.Name == acl.Default {
				rule = "default:" + rule
			}
			left = append(left, rule)
		}
		if x.Name == acl.Access {
			local.Mode &^= 7 &^ acl.Others(value)
		}
	}
	if len(left) == 0 {
		return &local, nil
	}
	return &local, inexactError{fmt.Errorf("its ACL is without %s, since the snapshot has no names for those numbers", strings.Join(left, ","))}
}
