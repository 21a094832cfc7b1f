package index

import (
	"container/list"
	"sync"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// maxUpdateBytes bounds the memory of updates whose packs are not in the table yet.
const maxUpdateBytes = 64 << 20

// Accept keeps an Update until its pack appears in the table.
func (x *Index) Accept(buf []byte) {
	if u, err := parseUpdate(buf); err == nil {
		x.updates.put(u)
	}
}

// updates holds updates by pack. The oldest give way, since their packs were
// never committed or have been indexed without them.
type updates struct {
	mu    sync.Mutex
	byID  map[pack.ID]*list.Element
	order list.List
	bytes int
}

func (u update) cost() int { return len(u.entries) + 512 }

func (q *updates) put(u update) {
	q.take(u.id)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byID == nil {
		q.byID = map[pack.ID]*list.Element{}
	}
	q.byID[u.id] = q.order.PushBack(u)
	for q.bytes += u.cost(); q.bytes > maxUpdateBytes; {
		q.remove(q.order.Front())
	}
}

func (q *updates) take(id pack.ID) (update, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if e := q.byID[id]; e != nil {
		return q.remove(e), true
	}
	return update{}, false
}

func (q *updates) remove(e *list.Element) update {
	u, _ := q.order.Remove(e).(update)
	delete(q.byID, u.id)
	q.bytes -= u.cost()
	return u
}
