package manifest

import (
	"strings"
	"unsafe"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// decoder reads the layout drawn in encode.go, and accepts only what the encoder would have written.
type decoder struct {
	fields.Reader
	// scratch, if set, has room for MaxInline extents. Each entry then overwrites
	// those of the last, and its strings share the memory of the node.
	scratch []Extent
	// sawTagged says that some entry had tagged fields.
	sawTagged bool
	// unknownTag, unless zero, is the tag of the field that made the reader Bad.
	unknownTag uint64
}

func (d *decoder) varint() int64 {
	v := d.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

func (d *decoder) time() Time { return Time{d.varint(), d.Uvarint32()} }

// version returns the one that a node of kind k must have if it holds what d has read.
func (d *decoder) version(k kind) byte {
	if d.sawTagged {
		return version2
	}
	return k.firstVersion()
}

func (d *decoder) string() string { return d.stringOf(d.Counted()) }

func (d *decoder) stringOf(b []byte) string {
	if d.scratch != nil {
		return unsafe.String(unsafe.SliceData(b), len(b)) //nolint:gosec // A chunk is read-only.
	}
	return string(b)
}

func (d *decoder) extents(n int) []Extent {
	if n <= len(d.scratch) {
		return d.scratch[:n]
	}
	return make([]Extent, n)
}

// stringLike saves an allocation when the string is the expected one.
func (d *decoder) stringLike(expected string) string {
	if b := d.Counted(); string(b) != expected {
		return d.stringOf(b)
	}
	return expected
}

func (d *decoder) name() chunk.Name {
	name := d.Name()
	d.Require(!name.IsZero())
	return name
}

func (d *decoder) extent() Extent {
	v := d.Uvarint()
	if v&1 == 1 {
		return Extent{Size: v >> 1}
	}
	return Extent{Size: v >> 1, Name: d.name(), Cut: d.Uint32()}
}

// entry fills e. The previous entry only lends its strings.
func (d *decoder) entry(e, previous *Entry) {
	e.Name = d.string()
	typ, flags := d.Byte(), d.Byte()
	e.Type = Type(typ &^ typeTagged)
	e.Mode, e.UID, e.GID = d.Uvarint32(), d.Uvarint32(), d.Uvarint32()
	e.User, e.Group = d.stringLike(previous.User), d.stringLike(previous.Group)
	e.ModTime = d.time()
	if flags&flagLink != 0 {
		e.Link, e.Links = d.Uvarint(), d.Uvarint32()
	}
	if flags&flagXattrs != 0 {
		for n := d.Uvarint(); n > 0 && !d.Bad; n-- {
			e.Xattrs = append(e.Xattrs, Xattr{d.string(), d.string()})
		}
	}
	if flags&flagOmitted != 0 {
		e.Omitted = d.string()
	}
	if flags&flagChattr != 0 {
		e.Flags = d.Uvarint32()
	}
	if flags&flagWay != 0 {
		way := d.string()
		e.Via, e.Subtree, _ = strings.Cut(way, "\x00")
		d.Require(way == e.way())
	}
	e.Changed, e.Partial, e.Mount = flags&flagChanged != 0, flags&flagPartial != 0, flags&flagMount != 0
	d.Require(flags == e.flags())

	switch e.Type {
	case File:
		d.content(&e.Content)
	case Dir:
		e.Tree = d.name()
	case Symlink:
		e.Target = d.string()
	case CharDevice, BlockDevice:
		e.Major, e.Minor = d.Uvarint32(), d.Uvarint32()
	default:
	}
	if typ&typeTagged != 0 {
		d.sawTagged = true
		d.tagged(e)
	}
}

func (d *decoder) content(c *Content) {
	switch body := d.Byte(); body {
	case bodyEmpty:
	case bodyChunk:
		c.Size = d.Uvarint()
		c.Extents = d.extents(1)
		c.Extents[0] = Extent{Size: c.Size, Name: d.name()}
	case bodyTree:
		c.Size, c.Tree, c.Head = d.Uvarint(), d.name(), d.Uint32()
	default:
		c.Extents = d.extents(int(body - bodyTree))
		for i := range c.Extents {
			c.Extents[i] = d.extent()
			c.Size += c.Extents[i].Size
		}
		d.Require(!oneChunk(c.Extents))
	}
}
