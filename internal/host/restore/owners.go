package restore

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/accounts"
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
