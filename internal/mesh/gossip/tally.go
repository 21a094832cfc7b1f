package gossip

import (
	"log/slog"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
)

// A node that takes a backlog logs where the time went: each tallyEvery, and once no batch has come for tallyIdle.
const tallyEvery, tallyIdle = 10 * time.Second, 2 * time.Second

// taken counts what a node has done with the batches of backlogs.
type taken struct {
	// offered counts each record as often as it was sent, and stored those that were new.
	offered, stored  int
	batches, refused int
	signatures       time.Duration
	consensus.Spent
}

// tally adds those counts up between two lines of the log.
type tally struct {
	mu          sync.Mutex
	log         *slog.Logger
	sum         taken
	first, last time.Time
	idle        *time.Timer
}

func (t *tally) note(change func(*taken)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last = time.Now(); t.first.IsZero() {
		t.first = t.last
	}
	change(&t.sum)
	switch {
	case t.last.Sub(t.first) >= tallyEvery:
		t.write()
	case t.idle == nil:
		t.idle = time.AfterFunc(tallyIdle, t.end)
	default:
		t.idle.Reset(tallyIdle)
	}
}

func (t *tally) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.write()
}

// close writes the last line.
func (t *tally) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.write()
	t.log = slog.New(slog.DiscardHandler)
}

// write needs the mutex. It passes over the small bursts of every night.
func (t *tally) write() {
	s, took := t.sum, t.last.Sub(t.first)
	if s.offered > FarBehind/4 && (took >= tallyIdle || s.offered > FarBehind) {
		ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
		t.log.Info("read a backlog of catalog records", "took", ms(took), "sent", s.offered, "new", s.stored,
			"batches", s.batches, "refused", s.refused, "entries", s.Entries, "signatures", ms(s.signatures), "applying", ms(s.Applying),
			"in_log", ms(s.InLog), "after_others", ms(s.AfterOthers), "resting", ms(s.Resting), "for_slow_nodes", ms(s.ForSlowNodes))
	}
	t.sum, t.first = taken{}, time.Time{}
}
