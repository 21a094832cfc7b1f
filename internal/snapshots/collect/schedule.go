package collect

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// mostDoublings bounds how far the wait for a retry grows.
	mostDoublings = 6
	// backlog is the number of pending snapshots from which a site catches up first, if it has the room.
	backlog = 1000
)

// Timing says when a site collects by itself. None of it bears on safety.
type Timing struct {
	// Patience is how long a collection waits for the pins that are in its way.
	Patience time.Duration
	// Retry is the wait after a collection that left work, or on a full site.
	Retry time.Duration
	// AfterFree is the wait once a snapshot has been freed, so that one run serves many.
	AfterFree time.Duration
	// Period is the wait after any other change.
	Period time.Duration
	// Resume is how long what an interrupted backup or transfer has stored is protected,
	// unless the site needs the room or an operator collects.
	Resume time.Duration
	// Rest is how many times as long a site rests as its last collection took.
	Rest int
}

// DefaultTiming returns the timing of a node.
func DefaultTiming() Timing {
	return Timing{
		Patience: 2 * time.Second, Retry: 20 * time.Second, Rest: 10,
		AfterFree: miniature.Shorten(5 * time.Minute), Period: miniature.Shorten(6 * time.Hour), Resume: miniature.Shorten(24 * time.Hour),
	}
}

// observation is what the schedule sees of a site.
type observation struct {
	// snapshots falls when one is freed, unless another comes in the same moment. freed grows even then, but may run ahead of the state.
	snapshots int64
	freed     uint64
	// behind says that the site has a backlog to catch up on, and starved that there is no room for what is pending.
	behind, starved bool
	// version grows with the catalog and with the pack table.
	version uint64
	at      consensus.Position
	pins    []pin.Pin
}

func (c *Collector) look(r kv.Reader) observation {
	n := c.Catalog.Counts(r)
	return observation{
		snapshots: n.Visible + n.Pending + n.Trashed, freed: c.Catalog.Freed(), version: ledger.Version(r) + packtable.Summarize(r).Last,
		at: c.Group.Applied(), pins: pin.All(r), behind: c.behind(r), starved: c.starved(r),
	}
}

// verdict is an answer that stands for a while, since it takes a scan.
type verdict struct {
	mu    sync.Mutex
	yes   bool
	until time.Time
}

// behind reports whether a backlog of snapshots is on its way. Those that are lost are pending too, but never arrive.
func (c *Collector) behind(r kv.Reader) bool {
	if c.Catalog.Counts(r).Pending < int64(c.backlog) {
		return false
	}
	v := &c.lagging
	v.mu.Lock()
	defer v.mu.Unlock()
	if began := time.Now(); began.After(v.until) {
		coming := 0
		for e := range c.Catalog.Pending(r, 0) {
			if needsManifest(r, e) {
				if coming++; coming == c.backlog {
					break
				}
			}
		}
		v.yes, v.until = coming == c.backlog || rebuild.IsReplaying(r), time.Now().Add(wait.Times(100, began, time.Minute))
	}
	return v.yes
}

// unfinished reports whether a collection has left packs condemned.
func unfinished(r kv.Reader) bool {
	return len(packtable.Page(packtable.Condemned(r, 0), 1)) > 0
}

// schedule decides, without I/O, when the next collection is due.
type schedule struct {
	Timing
	mu sync.Mutex
	// since is when the last collection ended, and took how long it lasted.
	since time.Time
	took  time.Duration
	// start is the site as the last collection began, and last as of the latest tick.
	start, last observation
	// changed is when anything first changed since, and freed when a snapshot
	// was first freed. Either may be zero.
	changed, freed time.Time
	// more says that the last collection left work, and repeats counts those
	// before it that did too. Each doubles the wait.
	more    bool
	repeats int
	// afterFree says that a freed snapshot is among the reasons for the last collection.
	afterFree bool
	// waived is where an operator last collected.
	waived atomic.Uint64
}

func newSchedule(timing Timing, now time.Time) *schedule {
	return &schedule{Timing: timing, since: now}
}

// resume takes over from an earlier leader, so that changes of leader put nothing off.
func (s *schedule) resume(now time.Time, last *api.Collection, unfinished bool) {
	s.more = unfinished
	if last != nil {
		s.more = s.more || last.DeferredBytes > 0 || last.Problem != ""
		s.took = time.Duration(last.Seconds * float64(time.Second))
		if !s.more {
			s.since = now.Add(-min(max(clock.Now().Sub(last.Time), 0), s.Period-s.AfterFree))
		}
	}
	s.afterFree = s.more
}

func (s *schedule) observe(now time.Time, site observation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	looked := s.last.at > 0
	if looked && (site.snapshots < s.last.snapshots || site.freed > s.last.freed) && s.freed.IsZero() {
		s.freed = now
	}
	if s.changed.IsZero() && (site.version != s.start.version || !s.freed.IsZero()) {
		s.changed = now
	}
	s.last = site
}

// due reports whether to collect now.
func (s *schedule) due(now time.Time, nearlyFull bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	rested, changed := now.Sub(s.since), !s.changed.IsZero()
	if nearlyFull {
		return (s.more || changed && now.Sub(s.changed) >= s.Retry) && rested >= max(s.Retry, s.took)
	}
	rest, afterFree := time.Duration(s.Rest)*s.took, s.AfterFree
	if s.last.starved {
		// Any change may have left duplicates. But each run reads the manifests that it lacks at other sites, so it rests as usual.
		if changed && now.Sub(s.changed) >= s.Retry && rested >= max(s.Retry, rest) {
			return true
		}
		rest, afterFree = s.took, s.Retry
	}
	if rested < rest || s.last.behind && !s.last.starved {
		return false
	}
	// What an earlier run left is worth a new one once the pins of that time have ended.
	unpinned := true
	for _, p := range s.last.pins {
		unpinned = unpinned && p.Since > s.start.at
	}
	return s.more && unpinned && rested >= s.Retry<<min(s.repeats, mostDoublings) ||
		!s.freed.IsZero() && now.Sub(s.freed) >= afterFree || changed && rested >= s.Period
}

// begin notes that a collection is about to read the catalog.
func (s *schedule) begin(site observation, asked bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.afterFree = s.afterFree || !s.freed.IsZero()
	s.start, s.last, s.changed, s.freed = site, site, time.Time{}, time.Time{}
	if asked {
		s.waived.Store(site.at)
		s.more = false
	}
}

func (s *schedule) end(now time.Time, took time.Duration, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.repeats++
	if !more || !s.more {
		s.repeats = 0
	}
	s.since, s.took, s.more, s.afterFree = now, took, more, s.afterFree && more
}

// makesRoom reports whether the collection that has begun is to let the site catch up in the room of freed snapshots.
func (s *schedule) makesRoom() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.start.starved && s.afterFree
}
