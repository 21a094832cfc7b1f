package treewalk

import (
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// memoNames is the most names in each generation of a memo. Both take about 100 MB.
const memoNames = 800_000

// Memo remembers the subtrees that a node has walked lately. Unlike the marks
// it must never be wrong, since a subtree that it calls whole is skipped. It may
// forget, which costs only a second walk: when the young generation is full the
// old one goes, and a hit in the old one is copied to the young.
type Memo struct {
	limit      int
	mu         sync.Mutex
	young, old map[memoKey]Pass
}

// memoKey tells a node from a chunk of a file that happens to have the same bytes.
type memoKey struct {
	name chunk.Name
	node bool
}

// Pass tells one round of walks from the others, and is not zero. A memo holds for each
// name either whole, or the pass that found something missing. Another pass looks
// again, because what was missing may have arrived.
type Pass = uint32

const whole Pass = 0

// NewMemo returns an empty Memo.
func NewMemo() *Memo { return &Memo{limit: memoNames} }

// IsWhole reports whether a subtree, or else a chunk of a file, is known to be whole.
func (m *Memo) IsWhole(name chunk.Name, node bool) bool {
	v, ok := m.get(memoKey{name, node})
	return ok && v == whole
}

// NoteRead remembers that a chunk of a file has been read.
func (m *Memo) NoteRead(name chunk.Name) { m.put(memoKey{name: name}, whole) }

func (m *Memo) get(key memoKey) (v Pass, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if v, ok = m.young[key]; ok {
		return v, true
	}
	if v, ok = m.old[key]; ok {
		m.add(key, v)
	}
	return v, ok
}

func (m *Memo) put(key memoKey, v Pass) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.add(key, v)
}

func (m *Memo) add(key memoKey, v Pass) {
	if m.young == nil || len(m.young) >= m.limit {
		m.young, m.old = map[memoKey]Pass{}, m.young
	}
	m.young[key] = v
}
