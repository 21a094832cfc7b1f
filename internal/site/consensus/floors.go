package consensus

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

func nameOf(key []byte) (name tableName, named bool) {
	// No name ends in 0xff, so that a table's end is a name too.
	return name, copy(name[:], key) == scanGroup && name[scanGroup-1] != 0xff
}

// end is the least key above the table.
func (n tableName) end() string {
	n[scanGroup-1]++
	return string(n[:])
}

// floorAt returns the floor of a key's table in the state at a position. Its key is empty if that is not known.
func (h *hotRows) floorAt(key []byte, at Position) floor {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.floorOf(key, at)
}

// floorOf is floorAt under the mutex.
func (h *hotRows) floorOf(key []byte, at Position) floor {
	if name, named := nameOf(key); named {
		if f := h.floors[name]; f.since <= at {
			return f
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

// lowerFloor notes a write. It needs the mutex.
func (h *hotRows) lowerFloor(key string, exists bool) {
	name, named := nameOf([]byte(key[:min(len(key), scanGroup)]))
	switch f, known := h.floors[name]; {
	case !named || !known:
	case exists && key <= f.key:
		h.floors[name] = floor{key: key, since: f.since}
	case !exists && key == f.key:
		h.floors[name] = floor{key: key, since: f.since, loose: true}
	}
}

// findFloor returns the floor of a key's table in the state that the tx began with. It reads the table's first row if need be.
func (t tx) findFloor(key []byte) floor {
	f := t.hot.floorAt(key, t.before)
	name, named := nameOf(key)
	if !named || f.key != "" && !f.loose {
		return f
	}
	first := floor{key: name.end(), since: t.before}
	for key := range t.stored.Scan(f.above(name[:]), []byte(first.key)) {
		first.key = string(key)
		break
	}
	t.hot.mu.Lock()
	defer t.hot.mu.Unlock()
	if t.hot.floors == nil {
		t.hot.floors = map[tableName]floor{}
	}
	t.hot.floors[name] = first
	return first
}
