package replicate

import (
	"container/list"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
)

// bodyLife is how long an encoded segment is kept for other sites to fetch.
const bodyLife = time.Minute

// body is an encoded segment. It is immutable.
type body struct {
	segment segment.Segment
	data    []byte
	// found counts the last of the segment's Bases, which were found by content. They are no part of the ID under which it is asked for.
	found int
	// memory has data, unless it is nil.
	memory *buffer.Shared
}

func (b *body) weight() int {
	return len(b.data) + (len(b.segment.Names)+len(b.segment.Bases))*chunk.NameSize
}

// couldShrink reports whether more effort might make the body smaller by enough to matter.
func (b *body) couldShrink() bool {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	return err == nil && parsed.Effort < segment.Strong && parsed.Compressible() > max(len(b.data)/16, 4<<10)
}

func (b *body) opened() bool {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	return err == nil && parsed.HasOpened()
}

func (b *body) recoded() bool {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	return err == nil && parsed.Effort.Has(segment.Strong)
}

// suits reports whether the body answers a request that spells out its segment. One
// without spans may not have the old versions, and one with them wants its files opened.
func (b *body) suits(req *segmentRequest) bool {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if len(req.Segment.Spans) == 0 {
		return err == nil && !parsed.HasOpened()
	}
	return err == nil && (parsed.Effort.Has(segment.Open) || req.Snapshot == nil)
}

// bodies keeps the segments that this node lately encoded or received, so that
// each is encoded once and relayed as it is. Losing one costs only time.
type bodies struct {
	memory *budget.Budget

	mu    sync.Mutex
	byID  map[segment.ID]*list.Element
	byAge list.List // of *kept, oldest first
	// used is the weight of all bodies, and unread of those that nobody has asked for yet.
	used, unread int
}

type kept struct {
	*body
	id    segment.ID
	added time.Time
	read  bool
}

func newBodies(memory *budget.Budget) *bodies {
	c := &bodies{memory: memory, byID: map[segment.ID]*list.Element{}}
	memory.OnShort(budget.Segments, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.trim()
	})
	return c
}

// put takes over the caller's use of the body's memory.
func (c *bodies) put(id segment.ID, b *body) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.byID[id]; old != nil {
		c.remove(old)
	}
	c.byID[id] = c.byAge.PushBack(&kept{body: b, id: id, added: time.Now()})
	c.used += b.weight()
	c.unread += b.weight()
	c.trim()
}

// trim drops what does not fit. Bodies that were already read go first: most sites have them by now.
func (c *bodies) trim() {
	room := int(c.memory.Room(budget.Segments))
	for _, onlyRead := range []bool{true, false} {
		for e := c.byAge.Front(); e != nil && c.used > room; {
			next := e.Next()
			if e.Value.(*kept).read || !onlyRead {
				c.remove(e)
			}
			e = next
		}
	}
	c.memory.Holds(budget.Segments, int64(c.used))
}

// get returns nil, or a body whose memory it has retained for the caller.
func (c *bodies) get(id segment.ID) *body {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byID[id]
	if e == nil {
		return nil
	}
	k := e.Value.(*kept)
	if !k.read {
		k.read = true
		c.unread -= k.weight()
	}
	k.memory.Retain()
	return k.body
}

func (c *bodies) drop(ids ...segment.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		if e := c.byID[id]; e != nil {
			c.remove(e)
		}
	}
}

// crowded reports that bodies are made faster than the links take them, so
// that one made now would be dropped before it is asked for.
func (c *bodies) crowded() bool { return int64(c.waiting()) > c.memory.Room(budget.Segments)*3/4 }

// waiting returns the weight of the bodies that nobody has asked for yet.
func (c *bodies) waiting() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unread
}

func (c *bodies) expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for e := c.byAge.Front(); e != nil && now.Sub(e.Value.(*kept).added) > bodyLife; e = c.byAge.Front() {
		c.remove(e)
	}
}

func (c *bodies) remove(e *list.Element) {
	k := c.byAge.Remove(e).(*kept)
	delete(c.byID, k.id)
	c.used -= k.weight()
	c.memory.Holds(budget.Segments, int64(c.used))
	if !k.read {
		c.unread -= k.weight()
	}
	k.memory.Release()
}
