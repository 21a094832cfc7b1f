package keeper

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// mostLooks bounds the looks that a node remembers, to about 40 MB, and looksPerShard those at one shard.
const mostLooks, looksPerShard = 1 << 18, 8

// Moment is a time. Its Position, unless zero, is an entry of the site's log that may be earlier, and is then what counts.
type Moment struct {
	Time     time.Time
	Position consensus.Position
}

func (m Moment) precedes(later Moment) bool {
	return later.Time.After(m.Time) || m.Position != 0 && later.Position >= m.Position
}

// looks lets the backups that run at the same time share the reads of the data that they share.
type looks struct {
	read    atomic.Uint64
	mu      sync.Mutex
	byShard recent.Map[shard.Name, []look]
}

// look is one want of a round.
type look struct {
	*round
	index    int
	from, to uint32
}

// round is the reads for one request.
type round struct {
	began Moment
	// good is set when done is closed, unless the round has failed.
	done chan struct{}
	good []bool
}

// inspect says of each want whether it is good. It gives read only those that no round since a moment has found good.
func (l *looks) inspect(ctx context.Context, wants []Want, applied consensus.Position, since Moment, read func([]Want) ([]bool, error)) ([]bool, error) {
	own := &round{began: Moment{time.Now(), applied}, done: make(chan struct{})}
	planned, unread := l.plan(own, wants, since)
	found, err := read(unread)
	if err == nil {
		own.good = found
	}
	if close(own.done); err != nil {
		return nil, err
	}
	good := make([]bool, len(wants))
	var again []Want
	var places []int
	for i, k := range planned {
		select {
		case <-k.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		// Another's round may have been cancelled, or its bad shard repaired.
		if good[i] = k.good != nil && k.good[k.index]; !good[i] && k.round != own {
			again, places = append(again, wants[i]), append(places, i)
		}
	}
	if found, err = read(again); err != nil {
		return nil, err
	}
	for i, place := range places {
		good[place] = found[i]
	}
	return good, nil
}

// plan returns a look for each want, and the wants that it has left to the round own.
func (l *looks) plan(own *round, wants []Want, since Moment) (planned []look, unread []Want) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byShard.Limit = mostLooks
	for _, w := range wants {
		k := look{round: own, index: len(unread)}
		if len(w.Ranges) > 0 {
			k.from, k.to = w.Ranges[0].Offset, w.Ranges[len(w.Ranges)-1].End()
		}
		earlier, _ := l.byShard.Get(w.Name)
		if i := slices.IndexFunc(earlier, func(e look) bool { return since.precedes(e.began) && e.from <= k.from && k.to <= e.to }); i >= 0 {
			k = earlier[i]
		} else {
			kept := append([]look{k}, earlier[:min(len(earlier), looksPerShard-1)]...)
			l.byShard.Put(w.Name, kept, int64(len(kept)))
			unread = append(unread, w)
		}
		planned = append(planned, k)
	}
	return planned, unread
}
