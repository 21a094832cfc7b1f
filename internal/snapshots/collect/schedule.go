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
)

const (
	// mostDoublings bounds how far the wait for a retry grows.
	mostDoublings = 6
	// A mark costs the same however little garbage it finds, so a store of this size lets a night's gather.
	largeStore = 256 << 30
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
	// Spacing is the least time from the start of one collection to that of the next, at a site
	// that has room and stores largeStore or more. It is less in proportion at a smaller one.
	Spacing time.Duration
}

// DefaultTiming returns the timing of a node.
func DefaultTiming() Timing {
	return Timing{
		Patience: miniature.Shorten(2 * time.Second), Retry: miniature.Shorten(20 * time.Second), Spacing: miniature.Shorten(24 * time.Hour),
		AfterFree: miniature.Shorten(5 * time.Minute), Period: miniature.Shorten(6 * time.Hour), Resume: miniature.Shorten(24 * time.Hour),
	}
}

// observation is what the schedule sees of a site.
type observation struct {
	// snapshots falls when one is freed, unless another comes in the same moment. freed grows even then, but may run ahead of the state.
	snapshots int64
	freed     uint64
	// starved says that there is no room for what is pending.
	starved bool
	// bytes is the size of all packs.
	bytes uint64
	// version grows with the catalog and with the pack table.
	version uint64
	at      consensus.Position
	pins    []pin.Pin
}

func (c *Collector) look(r kv.Reader) observation {
	n, packs := c.Catalog.Snapshots.Counts(r), packtable.Summarize(r)
	return observation{
		snapshots: n.Visible + n.Pending + n.Trashed, freed: c.Catalog.Snapshots.Freed(), version: ledger.Version(r) + packs.Last,
		at: c.Group.Applied(), pins: c.pins(r), starved: c.starved(r), bytes: miniature.Enlarge(packs.Bytes),
	}
}

// unfinished reports whether a collection has left packs condemned.
func unfinished(r kv.Reader) bool {
	return len(packtable.Page(packtable.Condemned(r, 0), 1)) > 0
}

// leftover is the work that a collection has left for another.
type leftover int

const (
	nothingLeft    leftover = iota
	someGarbage             // which can wait for the next collection's turn
	unfinishedMark          // which is taken up again soon
)

// schedule decides, without I/O, when the next collection is due, and when the next sweep of the queue.
type schedule struct {
	Timing
	mu sync.Mutex
	// since is when the last collection ended. began is when it began, or zero if its mark is unfinished.
	since, began time.Time
	// nextSweep is zero while the queue is empty. sweeps counts those since the last collection.
	nextSweep time.Time
	sweeps    int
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
	return &schedule{Timing: timing, since: now, nextSweep: now}
}

// resume takes over from an earlier leader, so that changes of leader put nothing off.
func (s *schedule) resume(now time.Time, last *api.Collection, condemned, marking bool) {
	s.more = condemned || marking
	if last != nil {
		s.more = s.more || last.DeferredBytes > 0 || last.Problem != "" || last.Blocked != nil
		if !marking && last.Problem == "" && last.Blocked == nil {
			s.began = now.Add(-max(clock.Now().Sub(last.Time), 0) - time.Duration(last.Seconds*float64(time.Second)))
		}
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
		return (s.more || changed && now.Sub(s.changed) >= s.Retry) && rested >= s.Retry
	}
	afterFree := s.AfterFree
	spaced := now.Sub(s.began) >= time.Duration(float64(s.Spacing)*min(float64(s.last.bytes)/largeStore, 1))
	if s.last.starved {
		// Any change may have left duplicates. But each run reads the manifests that it lacks at other sites, so it waits its turn.
		if changed && now.Sub(s.changed) >= s.Retry && rested >= s.Retry && spaced {
			return true
		}
		afterFree = s.Retry
	} else if !spaced {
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

func (s *schedule) end(began, now time.Time, left leftover) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began = began; left == unfinishedMark {
		s.began = time.Time{}
	}
	more := left != nothingLeft
	s.repeats++
	if !more || !s.more {
		s.repeats = 0
	}
	s.since, s.sweeps, s.more, s.afterFree = now, 0, more, s.afterFree && more
}

// swept notes that a sweep has ended, and whether packs still wait in the queue.
func (s *schedule) swept(now time.Time, waiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextSweep = (time.Time{}); waiting {
		s.nextSweep, s.sweeps = now.Add(s.Retry<<min(s.sweeps, mostDoublings/2)), s.sweeps+1
	}
}

// sweepDue reports whether to sweep the queue now. A new leader does so at once.
func (s *schedule) sweepDue(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.nextSweep.IsZero() && !now.Before(s.nextSweep)
}

// makesRoom reports whether the collection that has begun is to let the site catch up in the room of freed snapshots.
func (s *schedule) makesRoom() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.start.starved && s.afterFree
}
