package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// gatherFor is the least time between two gathered writes that are no full runs, unless the disk
// has nothing else to do. A sync costs a spindle several seeks.
const gatherFor = 400 * time.Millisecond

// gatherer has the shards that repair sends to a spindle share a write, which waits for its turn as upkeep.
type gatherer struct {
	mu sync.Mutex
	// open, unless it is nil, takes more records.
	open  *gathering
	wrote time.Time
}

type gathering struct {
	records []*record
	size    int64
	full    atomic.Bool
	done    chan struct{}
	err     error
}

// appendGathered returns once the record is durable, and in the map.
func (d *disk) appendGathered(r *record) error {
	run, first, due := d.gatherer.join(r)
	if first {
		for time.Now().Before(due) && !run.full.Load() && d.queue.occupied() {
			time.Sleep(slowSeek)
		}
		write := sync.OnceValue(func() error {
			d.gatherer.end(run)
			return d.appenders[shards].append(run.records...)
		})
		_ = d.change(context.Background(), true, write)
		run.err = write() // The queue gives up on a disk that hangs, even if the records are in use.
		close(run.done)
	}
	<-run.done
	return run.err
}

// join adds a record to the open run. Whoever is first in it writes it, when it is due or full.
func (g *gatherer) join(r *record) (run *gathering, first bool, due time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	size := lengthOf(r.parts)
	if g.open != nil && g.open.size+size > runSize {
		g.open.full.Store(true)
		g.open = nil
	}
	if first = g.open == nil; first {
		g.open = &gathering{done: make(chan struct{})}
	}
	g.open.records, g.open.size = append(g.open.records, r), g.open.size+size
	return g.open, first, g.wrote.Add(gatherFor)
}

func (g *gatherer) end(run *gathering) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wrote = time.Now(); g.open == run {
		g.open = nil
	}
}
