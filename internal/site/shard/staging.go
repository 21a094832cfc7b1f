package shard

import (
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
)

// A record that goes to flash also stays in memory, in an arena, while there is room.
// The mover writes it from there, which saves it a read and a check of every byte.
const arenaSize = 16 << 20

// arena is memory that suits direct I/O, handed out from its start. staging.mu guards it.
type arena struct {
	free, whole []byte
	users       int
}

// staged is a whole record in an arena. Each copy of it counts as one of the arena's users.
type staged struct {
	record []byte
	arena  *arena
	since  time.Time
}

type staging struct {
	memory *budget.Budget

	mu sync.Mutex
	// open is the arena that is being filled, and is one of its own users.
	open   *arena
	arenas int
	held   map[Name]staged
}

// stage returns the memory for a shard's record, or the zero value if there is none.
// The caller must release it, and so must whoever takes it.
func (g *staging) stage(n Name, size int64, native bool) staged {
	capacity := int64(arenaSize)
	if !native {
		capacity = inMemoryVolume / 4
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, twice := g.held[n]; twice || size > capacity {
		return staged{}
	}
	if g.open == nil || int64(len(g.open.free)) < size {
		g.close()
		if int64(g.arenas+1)*arenaSize > g.memory.Room(budget.Arenas) {
			return staged{}
		}
		g.open, g.arenas = &arena{users: 1}, g.arenas+1
		g.memory.Holds(budget.Arenas, int64(g.arenas)*arenaSize)
		g.open.free, g.open.whole = bufferFor(native, capacity)
	}
	own := staged{record: g.open.free[:size:size], arena: g.open, since: time.Now()}
	g.open.free, g.open.users, g.held[n] = g.open.free[size:], g.open.users+2, own
	return own
}

// take hands a shard's record over, or returns the zero value.
func (g *staging) take(n Name) staged {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer delete(g.held, n)
	return g.held[n]
}

func (g *staging) release(records ...staged) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range records {
		g.leave(r.arena)
	}
}

// expire gives up the records that have waited for age, and with the last one the open arena.
func (g *staging) expire(age time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for n, r := range g.held {
		if time.Since(r.since) >= age {
			delete(g.held, n)
			g.leave(r.arena)
		}
	}
	if len(g.held) == 0 {
		g.close()
	}
}

func (g *staging) close() {
	g.leave(g.open)
	g.open = nil
}

func (g *staging) leave(a *arena) {
	if a == nil {
		return
	}
	a.users--
	if a.users == 0 {
		g.arenas--
		g.memory.Holds(budget.Arenas, int64(g.arenas)*arenaSize)
		buffer.Put(a.whole)
	}
}
