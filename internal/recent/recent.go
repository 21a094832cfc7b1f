// Package recent is a bounded map that keeps what was used lately.
package recent

// Map has two generations. When the young one is full the old one is forgotten,
// and a hit in the old one moves to the young one. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	// Limit bounds the cost of all entries, give or take two of them.
	Limit int64

	// A key is in at most one of them.
	young, old map[K]entry[V]
	// cost is that of young.
	cost int64
}

type entry[V any] struct {
	value V
	cost  int64
}

// Get returns what was last put under key, unless that has been forgotten.
func (m *Map[K, V]) Get(key K) (V, bool) {
	e, ok := m.young[key]
	if !ok {
		if e, ok = m.old[key]; ok {
			m.Put(key, e.value, e.cost)
		}
	}
	return e.value, ok
}

// Put sets the value of key.
func (m *Map[K, V]) Put(key K, value V, cost int64) {
	m.cost -= m.young[key].cost
	m.cost += cost
	if m.young == nil || m.cost > m.Limit/2 {
		reused := m.old // It has grown to the size that will be needed.
		clear(reused)
		if reused == nil {
			reused = map[K]entry[V]{}
		}
		m.young, m.old, m.cost = reused, m.young, cost
	}
	delete(m.old, key)
	m.young[key] = entry[V]{value, cost}
}

// Clear forgets everything.
func (m *Map[K, V]) Clear() { *m = Map[K, V]{Limit: m.Limit} }
