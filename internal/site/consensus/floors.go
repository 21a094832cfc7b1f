package consensus

import "sync/atomic"

// Many tables are empty, and others are queues, whose first rows are deleted. Pebble takes microseconds to prove that a row
// is missing, and steps over each deleted one until it is compacted. So the applier notes where each table begins. See journal/cheaper-records.md.

// tableName is the first scanGroup bytes of a key.
type tableName [scanGroup]byte

// floor says that a table has no row below key, at any position from since on. It is kept as hotRows are.
type floor struct {
	key   string
	since Position
	// loose says that the row at key has been deleted, so that the table may begin later.
	loose bool
}

func nameOf[K string | []byte](key K) (name tableName, named bool) {
	// No name ends in 0xff, so that a table's end is a name too.
	return name, copy(name[:], key) == scanGroup && name[scanGroup-1] != 0xff
}

// end is the least key above the table.
func (n tableName) end() string {
	n[scanGroup-1]++
	return string(n[:])
}

// floors has the floor of each table, by the two bytes of its name. Only the applier sets them, and readers take no lock.
type floors [256]atomic.Pointer[[256]atomic.Pointer[floor]]

// of returns the floor of a table, or nil if that is not known.
func (fs *floors) of(name tableName) *floor {
	if owner := fs[name[0]].Load(); owner != nil {
		return owner[name[1]].Load()
	}
	return nil
}

func (fs *floors) set(name tableName, f floor) {
	owner := fs[name[0]].Load()
	if owner == nil {
		owner = new([256]atomic.Pointer[floor])
		fs[name[0]].Store(owner)
	}
	owner[name[1]].Store(&f)
}

func (fs *floors) clear() {
	for i := range fs {
		fs[i].Store(nil)
	}
}

// at returns the floor of a key's table in the state at a position. Its key is empty if that is not known.
func (fs *floors) at(key string, at Position) floor {
	if name, named := nameOf(key); named {
		if f := fs.of(name); f != nil && f.since <= at {
			return *f
		}
	}
	return floor{}
}

// above returns the greater of lo and the floor.
func (f floor) above(lo []byte) []byte {
	if string(lo) < f.key {
		return []byte(f.key)
	}
	return lo
}

// lower notes a write.
func (fs *floors) lower(key string, exists bool) {
	name, named := nameOf(key)
	switch f := fs.of(name); {
	case !named || f == nil:
	case exists && key <= f.key:
		fs.set(name, floor{key: key, since: f.since})
	case !exists && key == f.key:
		fs.set(name, floor{key: key, since: f.since, loose: true})
	}
}

// findFloor returns the floor of a key's table in the state that the tx began with. It reads the table's first row if need be.
func (t tx) findFloor(key string) floor {
	f := t.hot.floors.at(key, t.before)
	name, named := nameOf(key)
	if !named || f.key != "" && !f.loose {
		return f
	}
	first := floor{key: name.end(), since: t.before}
	for key := range t.stored.Scan(f.above(name[:]), []byte(first.key)) {
		first.key = string(key)
		break
	}
	t.hot.floors.set(name, first)
	return first
}
