package fetch

import (
	"bytes"
	"container/list"
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Cache keeps chunks, and fetches one only once when several readers want it
// together. It is safe for concurrent use.
//
// Three kinds have a share each, so that what has been read never pushes out what
// was fetched ahead and still waits, and neither pushes out the manifest.
type Cache struct {
	mu      sync.Mutex
	entries map[chunk.Name]*entry
	// A batch of file data is waiting until all of it has been asked for a second time, and then read.
	waiting, read, nodes queue
}

// queue holds batches, the last to leave first.
type queue struct {
	list.List
	// room is its limit less the cost of those.
	room int
}

type entry struct {
	name chunk.Name
	// data and err are set before done is closed.
	done chan struct{}
	data []byte
	err  error
	// batch is nil until then.
	batch *batch
	// read says that it has been asked for a second time.
	read bool
}

// entryCost is an entry's bytes beside its data.
const entryCost = 256

// batch is one node, or the file data of one reply. Those chunks share memory, so they stay and leave together.
type batch struct {
	entries []*entry
	// read counts the entries that are.
	cost, read int
	queue      *queue
	place      *list.Element
}

// NewCache returns a cache of about limit bytes.
func NewCache(limit int) *Cache {
	return &Cache{entries: map[chunk.Name]*entry{}, waiting: queue{room: limit * 5 / 8}, read: queue{room: limit / 4}, nodes: queue{room: limit / 8}}
}

// Over returns a source that reads src through the cache. A fetch outlives the
// reader that began it, since others may wait for it, but not lifetime.
func (c *Cache) Over(lifetime context.Context, src chunk.Source) chunk.Source {
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		entries, fresh := c.claim(names)
		if len(fresh) > 0 {
			go func() {
				ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // It keeps the reader's place.
				defer cancel()
				defer context.AfterFunc(lifetime, cancel)()
				c.fill(ctx, src, fresh)
			}()
		}
		data := make([][]byte, len(names))
		for i, e := range entries {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-e.done:
			}
			data[i] = e.data
			if e.err != nil {
				return nil, e.err
			}
		}
		return data, nil
	})
}

type sourceFunc func(context.Context, []chunk.Name) ([][]byte, error)

func (f sourceFunc) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return f(ctx, names)
}

// claim returns an entry for each name, and those among them that the caller must fill.
func (c *Cache) claim(names []chunk.Name) (entries, fresh []*entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entries = make([]*entry, len(names))
	for i, name := range names {
		e := c.entries[name]
		if e == nil {
			e = &entry{name: name, done: make(chan struct{})}
			c.entries[name], fresh = e, append(fresh, e)
		} else {
			c.use(e)
		}
		entries[i] = e
	}
	return entries, fresh
}

// use notes that e has been asked for again.
func (c *Cache) use(e *entry) {
	b, first := e.batch, !e.read
	if e.read = true; b == nil {
		return
	}
	if first {
		b.read++
	}
	if b.queue == &c.nodes {
		c.put(b, &c.nodes)
	} else if b.read == len(b.entries) {
		c.put(b, &c.read)
	}
}

func (c *Cache) fill(ctx context.Context, src chunk.Source, fresh []*entry) {
	names := make([]chunk.Name, len(fresh))
	for i, e := range fresh {
		names[i] = e.name
	}
	data, err := src.Get(ctx, names)
	c.mu.Lock()
	defer c.mu.Unlock()
	reply := &batch{}
	for i, e := range fresh {
		switch e.err = err; {
		case err != nil || data[i] == nil:
			delete(c.entries, e.name)
		case manifest.LooksLikeNode(data[i]):
			c.put(new(batch).add(e, bytes.Clone(data[i])), &c.nodes)
		default:
			reply.add(e, data[i])
		}
		close(e.done)
	}
	if len(reply.entries) > reply.read {
		c.put(reply, &c.waiting)
	} else if reply.read > 0 {
		c.put(reply, &c.read)
	}
}

func (b *batch) add(e *entry, data []byte) *batch {
	e.data, e.batch = data, b
	b.entries, b.cost = append(b.entries, e), b.cost+len(data)+entryCost
	if e.read {
		b.read++
	}
	return b
}

// put makes b the last to leave q.
func (c *Cache) put(b *batch, q *queue) {
	if b.queue != nil {
		b.leave()
	}
	b.queue, b.place = q, q.PushFront(b)
	for q.room -= b.cost; q.room < 0; {
		oldest := q.Back().Value.(*batch)
		oldest.leave()
		for _, e := range oldest.entries {
			delete(c.entries, e.name)
		}
	}
}

func (b *batch) leave() {
	b.queue.Remove(b.place)
	b.queue.room += b.cost
}
