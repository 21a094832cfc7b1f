package manifest

import (
	"cmp"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

const (
	// A series of more than crowd names is taken for unrelated items, such as
	// mails or photos, unless the new file has at least crowdSize bytes. For
	// smaller ones, reading a wrong base costs more than a right one saves.
	crowd     = 32
	crowdSize = 64 << 10
	// Of a series of more than multitude names, only the members that are nearby in the directory count.
	multitude, nearby = 256, 64
	// neighbours is how many names on each side of a new one are considered.
	neighbours = 8
	// sizeRatio is how many times larger than a file its base may be, or smaller.
	sizeRatio = 8
)

// Likeness chooses, among the entries of an old directory, the best base for an
// entry of the new one. The choice is a hint: a wrong one only costs time.
// It is not safe for concurrent use.
type Likeness struct {
	old []*Entry
	// The indexes are built when first needed.
	byContent map[chunk.Name]*Entry
	byHead    map[uint32]*Entry // nil for a head that several files share
	bySeries  map[series]*memberList
	// indexed counts the old entries that bySeries has, and next is the one after the last namesake.
	indexed, next int
}

// memberList holds the members of a series. It is sorted only once it has all of them.
type memberList struct {
	members []member
	sorted  bool
}

func (m *memberList) inOrder() []member {
	if !m.sorted {
		for i := range m.members {
			m.members[i].fields = fieldsOf(m.members[i].Name)
		}
		slices.SortStableFunc(m.members, func(a, b member) int { return compareFields(a, b.fields) })
		m.sorted = true
	}
	return m.members
}

type member struct {
	*Entry
	// fields are the parts of the name that vary: numbers, dates and hashes.
	fields []string
}

// NewLikeness takes old entries in order of name: a whole directory, or a stretch of one.
func NewLikeness(old []*Entry) *Likeness { return &Likeness{old: old} }

// Match returns the old file or directory that e most likely derives from, or
// nil. It needs e's Name and Type, and uses as much of its Content as is known:
// Size, and Head once the first chunk has been read. In order, it prefers
//
//   - the same content under any name (a rename),
//   - the same first chunk boundary under any name (a rotated log),
//   - the same name,
//   - the nearest name in the same series (a dated dump, a new version).
func (l *Likeness) Match(e *Entry) *Entry {
	if e.Type != File && e.Type != Dir {
		return nil
	}
	var namesake *Entry
	if o := l.named(e.Name); o != nil && o.Type == e.Type {
		if namesake = o; namesake.Equal(e.Content) {
			return namesake
		}
	}
	l.indexContent()
	if o := l.byContent[e.identity()]; o != nil && o.SameData(e) {
		return o
	}
	if o := l.byHead[e.head()]; o != nil && e.Type == File {
		return o
	}
	if namesake != nil {
		return namesake
	}
	return l.nearestInSeries(e)
}

// named returns the old entry with a name, or nil. Names tend to be asked for in order.
func (l *Likeness) named(name string) *Entry {
	i, ok := l.next, l.next < len(l.old) && l.old[l.next].Name == name
	if !ok {
		i, ok = slices.BinarySearchFunc(l.old, name, func(o *Entry, name string) int { return strings.Compare(o.Name, name) })
	}
	if !ok {
		return nil
	}
	l.next = i + 1
	return l.old[i]
}

// identity is a name that equal contents share, or zero.
func (c *Content) identity() chunk.Name {
	if len(c.Extents) > 0 {
		return c.Extents[len(c.Extents)-1].Name
	}
	return c.Tree
}

// head is the Cut of a file's first extent, or zero.
func (c *Content) head() uint32 {
	if len(c.Extents) > 0 {
		return c.Extents[0].Cut
	}
	return c.Head
}

func (l *Likeness) indexContent() {
	if l.byContent != nil {
		return
	}
	l.byContent, l.byHead = make(map[chunk.Name]*Entry, len(l.old)), map[uint32]*Entry{}
	for _, o := range l.old {
		if id := o.identity(); !id.IsZero() {
			l.byContent[id] = o
		}
		if head := o.head(); head != 0 {
			if _, shared := l.byHead[head]; shared {
				o = nil
			}
			l.byHead[head] = o
		}
	}
}

// mayBeBase reports whether e has any content that another could derive from.
func (e *Entry) mayBeBase() bool { return e.Size > 0 || !e.identity().IsZero() }

// lostInCrowd reports whether e gets no base from a series of more than crowd members.
func (e *Entry) lostInCrowd() bool { return e.Type == File && e.Size > 0 && e.Size < crowdSize }

// indexSeries adds old entries to their series, until the one that is wanted has enough members.
// In a folder of mail the first hundred already show a crowd.
func (l *Likeness) indexSeries(of series, enough int) *memberList {
	if l.bySeries == nil {
		l.bySeries = map[series]*memberList{}
	}
	listOf := func(key series) *memberList {
		list := l.bySeries[key]
		if list == nil {
			list = &memberList{}
			l.bySeries[key] = list
		}
		return list
	}
	wanted := listOf(of)
	for ; l.indexed < len(l.old) && len(wanted.members) < enough; l.indexed++ {
		if o := l.old[l.indexed]; o.mayBeBase() {
			r := listOf(seriesOf(o.Name, o.Type))
			r.members = append(r.members, member{Entry: o})
		}
	}
	return wanted
}

// membersFor returns, in order, the members of a name's series that may be its base.
func (l *Likeness) membersFor(name string, typ Type) []member {
	key := seriesOf(name, typ)
	all := l.indexSeries(key, multitude+1)
	if len(all.members) <= multitude {
		return all.inOrder()
	}
	var near memberList
	at, _ := slices.BinarySearchFunc(l.old, name, func(o *Entry, name string) int { return strings.Compare(o.Name, name) })
	for _, o := range l.old[max(0, at-nearby):min(len(l.old), at+nearby)] {
		if o.mayBeBase() && seriesOf(o.Name, o.Type) == key {
			near.members = append(near.members, member{Entry: o})
		}
	}
	return near.inOrder()
}

// nearestInSeries picks the name that differs in the fewest fields, and among
// those the closest one before e's, else the closest after.
func (l *Likeness) nearestInSeries(e *Entry) (best *Entry) {
	if len(l.old) == 0 || e.lostInCrowd() && len(l.indexSeries(seriesOf(e.Name, e.Type), crowd+1).members) > crowd {
		return nil
	}
	members := l.membersFor(e.Name, e.Type)
	if len(members) == 0 {
		return nil
	}
	fields := fieldsOf(e.Name)
	at, _ := slices.BinarySearchFunc(members, fields, compareFields)
	candidates := slices.Clone(members[max(0, at-neighbours):at])
	slices.Reverse(candidates)
	fewest := 0
	for _, m := range append(candidates, members[at:min(len(members), at+neighbours)]...) {
		if e.Size > 0 && (m.Size/sizeRatio > e.Size || e.Size/sizeRatio > m.Size) {
			continue
		}
		if n := differingFields(m.fields, fields); best == nil || n < fewest {
			best, fewest = m.Entry, n
		}
	}
	return best
}

// unzipped returns a few old files that e, by its name, may be the result of running gzip or zstd on.
func (l *Likeness) unzipped(e *Entry) (found []*Entry) {
	name, ok := e.unzippedName()
	if !ok {
		return nil
	}
	members := l.membersFor(name, File)
	at, _ := slices.BinarySearchFunc(members, fieldsOf(name), compareFields)
	for _, m := range members[max(0, at-2):min(len(members), at+1)] {
		found = append(found, m.Entry)
	}
	return found
}

func (e *Entry) unzippedName() (string, bool) {
	name, ok := strings.CutSuffix(e.Name, ".gz")
	if !ok {
		name, ok = strings.CutSuffix(e.Name, ".zst")
	}
	return name, ok && e.Type == File
}

// compareFields orders numbers by value, so that 1.9 comes before 1.10.
func compareFields(m member, fields []string) int {
	return slices.CompareFunc(m.fields, fields, func(a, b string) int {
		a, b = strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	})
}

func differingFields(a, b []string) int {
	n := max(len(a), len(b))
	for i := range min(len(a), len(b)) {
		if a[i] == b[i] {
			n--
		}
	}
	return n
}
