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
	// File data is waiting until it is asked for a second time, and then read.
	waiting, read, nodes queue
}

// queue holds fetched entries, the last to leave first.
type queue struct {
	list.List
	// room is its limit less the cost of those entries.
	room int
}

type entry struct {
	name chunk.Name
	// data and err are set before done is closed.
	done chan struct{}
	data []byte
	err  error
	// queue is nil until then.
	queue *queue
	place *list.Element
}

func (e *entry) cost() int { return len(e.data) + 256 }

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
	for _, name := range names {
		e := c.entries[name]
		switch {
		case e == nil:
			e = &entry{name: name, done: make(chan struct{})}
			c.entries[name] = e
			fresh = append(fresh, e)
		case e.queue == &c.nodes:
			c.put(e, &c.nodes)
		case e.queue != nil:
			c.put(e, &c.read)
		}
		entries = append(entries, e)
	}
	return entries, fresh
}

func (c *Cache) fill(ctx context.Context, src chunk.Source, fresh []*entry) {
	names := make([]chunk.Name, len(fresh))
	for i, e := range fresh {
		names[i] = e.name
	}
	data, err := src.Get(ctx, names)
	for i, e := range fresh {
		e.err = err
		if err == nil {
			e.data = bytes.Clone(data[i]) // or it would keep its whole reply alive
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range fresh {
		close(e.done)
		if e.data == nil {
			delete(c.entries, e.name)
			continue
		}
		if manifest.LooksLikeNode(e.data) {
			c.put(e, &c.nodes)
		} else {
			c.put(e, &c.waiting)
		}
	}
}

// put makes e the last to leave q.
func (c *Cache) put(e *entry, q *queue) {
	if e.queue != nil {
		e.leave()
	}
	e.queue, e.place = q, q.PushFront(e)
	for q.room -= e.cost(); q.room < 0; {
		oldest := q.Back().Value.(*entry)
		oldest.leave()
		delete(c.entries, oldest.name)
	}
}

func (e *entry) leave() {
	e.queue.Remove(e.place)
	e.queue.room += e.cost()
}
