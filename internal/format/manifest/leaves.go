package manifest

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// Most entries of a leaf that has changed are byte for byte as they were. The code here lets Diff
// build no Entry for those, unless Likeness might choose one as the base of another.

// oldEntry is an entry of a base's leaf, with what Likeness would know it by.
type oldEntry struct {
	encoded []byte
	// name shares the memory of encoded.
	name string
	// content is the start of its identity.
	content   uint64
	head      uint32
	typ       Type
	mayBeBase bool
	tagged    bool
	// same says that the new version has it unchanged.
	same bool
	// nearby says that it lies near a new entry whose series may be a multitude.
	nearby bool
}

// leafReader compares runs of leaves, and reuses its memory.
type leafReader struct {
	old []oldEntry
	// The changed entries want those that have one of these. A series maps to how many more of its members.
	contents map[uint64]bool
	heads    map[uint32]bool
	series   map[series]int
}

var leafReaders = sync.Pool{New: func() any { return new(leafReader) }}

func isDirLeaf(data []byte) bool {
	return LooksLikeNode(data) && kind(data[1]).hasEntries() && data[2] == 0
}

// changes takes the encoded nodes of now, and then those of was. It returns the entries that differ, and on both
// sides the unchanged ones that matter to those. It fails unless all are valid leaves, of which none was loaded yet.
func (r *leafReader) changes(was, now []part, data [][]byte) (old, fresh []*Entry, ok bool) {
	if len(was) == 0 || len(data) != len(was)+len(now) || slices.ContainsFunc(data, func(d []byte) bool { return !isDirLeaf(d) || d[1] != data[0][1] }) {
		return nil, nil, false
	}
	defer func() { clear(r.old) }()
	if !r.skim(data[len(now):]) {
		return nil, nil, false
	}
	rest := r.old
	for i, p := range now {
		if fresh, rest, ok = readChanged(fresh, p.child, data[i], rest); !ok {
			return nil, nil, false
		}
	}
	r.want(fresh)
	changed := fresh
	fresh = make([]*Entry, 0, len(changed))
	for i := range r.old {
		o := &r.old[i]
		if !r.matters(o) && o.same {
			continue
		}
		e := &Entry{}
		(&decoder{Reader: fields.Reader{Rest: o.encoded}}).entry(e, last(old))
		if old = append(old, e); !o.same {
			continue
		}
		for ; len(changed) > 0 && changed[0].Name < e.Name; changed = changed[1:] {
			fresh = append(fresh, changed[0])
		}
		fresh = append(fresh, e)
	}
	return old, append(fresh, changed...), true
}

// last returns the entry that may lend its strings to the next.
func last(entries []*Entry) *Entry {
	if len(entries) == 0 {
		return &Entry{}
	}
	return entries[len(entries)-1]
}

// skim fills r.old.
func (r *leafReader) skim(leaves [][]byte) bool {
	const usualEntrySize = 64
	r.old = slices.Grow(r.old[:0], totalSize(leaves)/usualEntrySize)
	var extents [MaxInline]Extent
	for _, leaf := range leaves {
		d := decoder{Reader: fields.Reader{Rest: leaf[headerSize:]}, scratch: extents[:]}
		for d.More() {
			start, e := d.Rest, Entry{}
			d.entry(&e, &e)
			r.old = append(r.old, oldEntry{
				encoded: start[:len(start)-len(d.Rest)], name: e.Name,
				content: startOf(e.identity()), head: e.head(), typ: e.Type, mayBeBase: e.mayBeBase(), tagged: e.isTagged(),
			})
		}
		if d.Bad {
			return false
		}
	}
	return true
}

func startOf(name chunk.Name) uint64 { return (&fields.Reader{Rest: name[:]}).Uint64() }

// readChanged checks the leaf that c describes, and appends its entries that are not in old. It returns the old ones after them.
func readChanged(changed []*Entry, c child, leaf []byte, old []oldEntry) (_ []*Entry, rest []oldEntry, ok bool) {
	d := decoder{Reader: fields.Reader{Rest: leaf[headerSize:]}}
	found := child{Extent: Extent{Name: c.Name}, kind: kind(leaf[1])}
	for d.More() {
		ahead := d.Reader
		encodedName := ahead.Counted()
		for len(old) > 0 && old[0].name < string(encodedName) {
			old = old[1:]
		}
		var name string
		if len(old) > 0 && bytes.HasPrefix(d.Rest, old[0].encoded) { // No entry's encoding starts with another's.
			name, old[0].same, d.Rest = old[0].name, true, d.Rest[len(old[0].encoded):]
			d.sawTagged = d.sawTagged || old[0].tagged
		} else {
			e := &Entry{}
			d.entry(e, last(changed))
			d.Require(e.fault(found.kind) == "")
			name, changed = e.Name, append(changed, e)
		}
		d.Require(found.last < name)
		if found.last = name; found.first == "" {
			found.first = name
		}
	}
	return changed, old, !d.Bad && leaf[0] == d.version(found.kind) && c.describes(found)
}

// want notes what Likeness will look for on behalf of the changed entries.
func (r *leafReader) want(changed []*Entry) {
	if r.contents == nil || len(r.contents) > crowd { // Clearing a large map would make every later folder slow.
		r.contents, r.heads, r.series = map[uint64]bool{}, map[uint32]bool{}, map[series]int{}
	}
	clear(r.contents)
	clear(r.heads)
	clear(r.series)
	old := r.old
	for _, e := range changed {
		if r.contents[startOf(e.identity())] = true; e.head() != 0 {
			r.heads[e.head()] = true
		}
		if name, ok := e.unzippedName(); ok {
			r.wantSeries(name, File)
		}
		for len(old) > 0 && old[0].name < e.Name {
			old = old[1:]
		}
		if len(old) > 0 && old[0].name == e.Name && old[0].typ == e.Type {
			continue
		}
		if e.lostInCrowd() {
			key := seriesOf(e.Name, e.Type)
			r.series[key] = max(r.series[key], crowd+1)
		} else {
			r.wantSeries(e.Name, e.Type)
		}
	}
}

// wantSeries notes what Likeness.membersFor needs.
func (r *leafReader) wantSeries(name string, typ Type) {
	r.series[seriesOf(name, typ)] = multitude + 1
	if len(r.old) <= multitude {
		return
	}
	at, _ := slices.BinarySearchFunc(r.old, name, func(o oldEntry, name string) int { return strings.Compare(o.name, name) })
	for i := max(0, at-nearby); i < min(len(r.old), at+nearby); i++ {
		r.old[i].nearby = true
	}
}

// matters must be asked about each old entry, in order.
func (r *leafReader) matters(o *oldEntry) bool {
	if len(r.series) > 0 && o.mayBeBase {
		key := seriesOf(o.name, o.typ)
		if left, wanted := r.series[key]; wanted {
			if r.series[key] = left - 1; left == 1 {
				delete(r.series, key)
			}
			return true
		}
	}
	return o.nearby || o.content != 0 && r.contents[o.content] || r.heads[o.head]
}
