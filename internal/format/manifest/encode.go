package manifest

import (
	"encoding/binary"
)

// A node is a header and then items, up to the end of the chunk:
//
//	+---------+------+-------+------+------+----
//	| version | kind | level | item | item | ...
//	+---------+------+-------+------+------+----
//
//	kind 'd', level 0:  entry
//	kind 'd', above:    first:str last:str node:32
//	kind 'k':           as 'd', with the names of keys.go
//	kind 'x', any:      extent (above level 0 it names a node, and is no hole)
//
//	extent:  size<<1|hole:uv [name:32 cut:4]
//	entry:   name:str type:1 flags:1 mode:uv uid:uv gid:uv user:str group:str
//	         sec:sv nsec:uv [link:uv links:uv] [n:uv (name:str value:str)*n]
//	         [omitted:str] [chattr:uv] [via:str] body [tagged:str]
//	body:    file       0 | 1 size:uv name:32 | 2 size:uv node:32 head:4 | 2+n extent*n
//	         directory  node:32
//	         symlink    target:str
//	         device     major:uv minor:uv
//
// uv and sv are the shortest unsigned and zigzag varints, and str is a uv
// length and bytes. No item depends on its neighbours and nothing counts
// them, so an edited node differs from its old version only at the edit.
//
// A node has the lowest version that can hold its items, so it has one encoding, and keeps its name across upgrades.
const (
	version1   = 1
	version2   = 2 // adds tagged fields and key lists
	headerSize = 3
	maxLevel   = 16
)

type kind byte

const (
	kindDir     kind = 'd'
	kindKeys    kind = 'k'
	kindExtents kind = 'x'
)

func (k kind) hasEntries() bool { return k == kindDir || k == kindKeys }

// firstVersion returns the version that introduced k.
func (k kind) firstVersion() byte {
	if k == kindKeys {
		return version2
	}
	return version1
}

const (
	flagLink = 1 << iota
	flagXattrs
	flagOmitted
	flagChanged
	flagPartial
	flagChattr
	flagWay
	flagMount
)

// The first byte of a file's body. Above bodyTree it counts inline extents.
const (
	bodyEmpty = iota
	bodyChunk
	bodyTree
)

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

func appendUvarints(b []byte, values ...uint32) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, uint64(v))
	}
	return b
}

func appendTime(b []byte, t Time) []byte {
	return appendUvarints(binary.AppendVarint(b, t.Sec), t.Nsec)
}

// appendToLeaf appends e to an encoded leaf, and raises the leaf's version if e needs that.
func appendToLeaf(leaf []byte, e *Entry) []byte {
	if leaf = appendEntry(leaf, e); e.isTagged() {
		leaf[0] = version2
	}
	return leaf
}

func appendExtent(b []byte, x Extent) []byte {
	if x.Hole() {
		return binary.AppendUvarint(b, x.Size<<1|1)
	}
	b = append(binary.AppendUvarint(b, x.Size<<1), x.Name[:]...)
	return binary.LittleEndian.AppendUint32(b, x.Cut)
}

func appendChild(b []byte, k kind, c child) []byte {
	if k == kindExtents {
		return appendExtent(b, c.Extent)
	}
	return append(appendString(appendString(b, c.first), c.last), c.Name[:]...)
}

// way is how a directory was reached: through which symlink, and which mounted folder.
func (e *Entry) way() string {
	if e.Subtree == "" {
		return e.Via
	}
	return e.Via + "\x00" + e.Subtree
}

func (e *Entry) flags() (flags byte) {
	for bit, set := range [...]bool{e.Link != 0, len(e.Xattrs) > 0, e.Omitted != "", e.Changed, e.Partial, e.Flags != 0, e.way() != "", e.Mount} {
		if set {
			flags |= 1 << bit
		}
	}
	return flags
}

func appendEntry(b []byte, e *Entry) []byte {
	if e.isTagged() {
		return appendString(appendUntagged(b, e, byte(e.Type)|typeTagged), e.tagged())
	}
	return appendUntagged(b, e, byte(e.Type))
}

func appendUntagged(b []byte, e *Entry, typ byte) []byte {
	b = append(appendString(b, e.Name), typ, e.flags())
	b = appendUvarints(b, e.Mode, e.UID, e.GID)
	b = appendString(appendString(b, e.User), e.Group)
	b = appendTime(b, e.ModTime)
	if e.Link != 0 {
		b = appendUvarints(binary.AppendUvarint(b, e.Link), e.Links)
	}
	if len(e.Xattrs) > 0 {
		b = binary.AppendUvarint(b, uint64(len(e.Xattrs)))
		for _, x := range e.Xattrs {
			b = appendString(appendString(b, x.Name), x.Value)
		}
	}
	if e.Omitted != "" {
		b = appendString(b, e.Omitted)
	}
	if e.Flags != 0 {
		b = appendUvarints(b, e.Flags)
	}
	if way := e.way(); way != "" {
		b = appendString(b, way)
	}
	switch e.Type {
	case File:
		return appendContent(b, &e.Content)
	case Dir:
		return append(b, e.Tree[:]...)
	case Symlink:
		return appendString(b, e.Target)
	case CharDevice, BlockDevice:
		return appendUvarints(b, e.Major, e.Minor)
	default:
		return b
	}
}

func appendContent(b []byte, c *Content) []byte {
	switch {
	case !c.Tree.IsZero():
		b = append(binary.AppendUvarint(append(b, bodyTree), c.Size), c.Tree[:]...)
		return binary.LittleEndian.AppendUint32(b, c.Head)
	case len(c.Extents) == 0:
		return append(b, bodyEmpty)
	case oneChunk(c.Extents):
		return append(binary.AppendUvarint(append(b, bodyChunk), c.Size), c.Extents[0].Name[:]...)
	}
	b = append(b, byte(bodyTree+len(c.Extents)))
	for _, x := range c.Extents {
		b = appendExtent(b, x)
	}
	return b
}

func oneChunk(extents []Extent) bool { return len(extents) == 1 && !extents[0].Hole() }
