// Package dirfs works on names inside one open directory, and never follows a
// symlink. A caller that opens each directory from its parent therefore stays
// inside the first one, however long the path and whatever was there before.
package dirfs

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// NewDirMode is what Mkdir gives. The sticky bit, which means nothing in a private
// folder, tells one that was never finished from one that somebody has closed.
const NewDirMode = 0o1700

// Info is what the system says about a name.
type Info struct {
	Type     manifest.Type
	Mode     uint32 // the bits of 0o7777
	UID, GID uint32
	Size     uint64
	ModTime  manifest.Time
	// ChangeTime moves at every write, also when ModTime is put back.
	ChangeTime   manifest.Time
	Links        uint64
	Major, Minor uint32
	ID           FileID
}

// FileID tells files apart. It is zero where the system has no such thing.
type FileID struct{ Device, Inode uint64 }

// Ticket tells one writer in a directory from another.
type Ticket int64

// NewTicket returns a positive number that no other writer is likely to have.
func NewTicket() Ticket { return Ticket(1 + rand.Int64N(1<<62)) }

// Path returns the path of name, for messages.
func (d *Dir) Path(name string) string {
	names := []string{name}
	for at := d.path; at != nil; at = at.above {
		names = append(names, at.name)
	}
	slices.Reverse(names)
	return strings.Join(names, string(filepath.Separator))
}

// location is a path that shares its folder's, so that deep ones take little memory.
type location struct {
	above *location
	name  string
}

// EachName lists d, in no order.
func (d *Dir) EachName(visit func(name string)) error {
	f, err := d.OpenFile(".", os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	for err == nil {
		var names []string
		names, err = f.Readdirnames(1024)
		for _, name := range names {
			visit(name)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Empty reports whether d is known to have nothing in it.
func (d *Dir) Empty() bool {
	f, err := d.OpenFile(".", os.O_RDONLY)
	if err == nil {
		defer f.Close()
		_, err = f.Readdirnames(1)
	}
	return errors.Is(err, io.EOF)
}
