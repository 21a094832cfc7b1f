package retention

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// world is one dataset at two sites. It remembers the truth, and shows the planner only what a site would know.
type world struct {
	*rand.Rand
	now    time.Duration // since monday
	sites  [2]siteClocks
	all    []*truth // oldest first
	policy api.Policy
	trash  time.Duration
	// lagging stops data between the sites, and cut stops their records too.
	lagging, cut bool
	// lastHeard is when a site last heard of a snapshot of each job.
	lastHeard [2]time.Duration
}

// siteClocks are how far a site's date is ahead, and how much of the time it has not been running.
type siteClocks struct{ ahead, missed time.Duration }

type truth struct {
	catalog.Entry
	job             int
	made, expired   time.Duration
	parents         []int // An import's is the import before it, and so is that of a first backup.
	previous        []int // its nearest ancestors of the same job
	heard, listed   [2]bool
	arrived         [2]time.Duration
	flawed, byFloor bool
}

var siteNames = []string{"a", "b"}

func newWorld(seed uint64, policy api.Policy) *world {
	return &world{Rand: rand.New(rand.NewPCG(seed, 0)), policy: policy, trash: week}
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d))) }
func (w *world) oneIn(n int) bool                   { return w.IntN(n) == 0 }
func (w *world) date(site int) time.Time            { return monday.Add(w.now + w.sites[site].ahead) }
func (w *world) elapsed(site int) time.Duration     { return w.now - w.sites[site].missed }

func (w *world) add(site, job int, made time.Duration, date time.Time) *truth {
	n := len(w.all)
	s := &truth{job: job, made: made, Entry: catalog.Entry{
		ID:       record.ID{1, byte(n >> 8), byte(n)},
		Snapshot: record.Snapshot{Order: uint64(n + 1), Time: date, MadeBy: record.Job{byte(job + 1)}},
		Verdict:  record.Verdict{Judged: true, Follows: monday.Unix()},
	}}
	s.heard[site], s.listed[site], s.arrived[site], w.lastHeard[job] = true, true, w.elapsed(site), w.now
	w.all = append(w.all, s)
	w.deliver()
	return s
}

// importOne imports a snapshot that was made so long before monday. It must be the newest so far.
func (w *world) importOne(ago time.Duration) *truth {
	s := w.add(0, 0, -ago, monday.Add(-ago))
	s.Snapshot.Imported, s.Snapshot.Order, s.Snapshot.ImportedAt = true, 0, w.date(0)
	if n := len(w.all); n > 1 {
		s.parents, s.previous = []int{n - 2}, []int{n - 2}
	}
	return s
}

// heads returns the snapshots that pass a test while none of their descendants does. It also marks those and their ancestors.
func (w *world) heads(test func(int) bool) (heads []int, covered []bool) {
	covered = make([]bool, len(w.all))
	for i, s := range slices.Backward(w.all) {
		if !covered[i] && test(i) {
			heads, covered[i] = append(heads, i), true
		}
		for _, parent := range s.parents {
			covered[parent] = covered[parent] || covered[i]
		}
	}
	return heads, covered
}

// backup builds on the heads that the site lists.
func (w *world) backup(site, job int) *truth {
	heads, ancestors := w.heads(func(i int) bool { return w.all[i].listed[site] && !w.all[i].Expired() })
	previous, _ := w.heads(func(i int) bool { return ancestors[i] && w.all[i].job == job })
	var last time.Time
	for _, s := range w.all {
		if s.job == job && s.heard[site] && !s.Snapshot.Imported && !w.freed(s) {
			last = s.Snapshot.Time
		}
	}
	s := w.add(site, job, w.now, w.date(site))
	s.Snapshot.Previous = last
	s.parents, s.previous = heads, previous
	for _, head := range heads {
		if !w.all[head].Snapshot.Imported {
			s.Snapshot.Parents = append(s.Snapshot.Parents, w.all[head].ID)
		}
	}
	return s
}

func (s *truth) spoil(kind int) {
	s.flawed, s.Snapshot.Omitted, s.Verdict.Flaws = kind != 0, uint64(kind&1), record.Flaws(kind>>1)
}

func (w *world) deliver() {
	for _, s := range w.all {
		for site := range w.sites {
			if !w.cut && !s.heard[site] {
				s.heard[site], s.arrived[site], w.lastHeard[s.job] = true, w.elapsed(site), w.now
			}
			s.listed[site] = s.listed[site] || !w.cut && !w.lagging
		}
	}
}

// rebuild has a site begin its count of time again, and hear of every snapshot anew.
func (w *world) rebuild(site int) {
	w.sites[site].missed = w.now
	for _, s := range w.all {
		s.arrived[site] = 0
	}
}

func (w *world) freed(s *truth) bool { return s.Expired() && w.now >= s.expired+w.trash }

// catalogAt returns what a site knows, newest first. Snapshots that have left the trash are gone without trace.
func (w *world) catalogAt(site int) (entries []catalog.Entry) {
	nearest := make([][]record.ID, len(w.all)) // each snapshot itself, or if it is freed, its nearest ancestors
	for i, s := range w.all {
		var ancestors []record.ID
		for _, parent := range s.Snapshot.Parents {
			if more := nearest[night(parent)]; ancestors == nil {
				ancestors = more
			} else {
				ancestors = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(ancestors, more)), record.ID.Compare))
			}
		}
		if nearest[i] = ancestors; !s.heard[site] || w.freed(s) {
			continue
		}
		e := s.Entry
		e.Ancestors, e.Arrived, e.State, nearest[i] = ancestors, s.arrived[site], e.WithListed(s.listed[site]), []record.ID{s.ID}
		for other, name := range siteNames {
			if s.listed[other] {
				e.Sites = append(e.Sites, name)
			}
		}
		entries = append(entries, e)
	}
	slices.Reverse(entries)
	return entries
}

// apply runs the real planner at a site, and returns how many snapshots only the floor keeps.
func (w *world) apply(site int) (added int) {
	p := history{}.planner(time.UTC, 0, w.policy)
	p.floor, p.now, p.elapsed = nil, w.date(site), w.elapsed(site)
	for _, c := range slices.Concat(p.planJobs(p.policies, p.byJob(w.catalogAt(site))...)...) {
		s := w.all[night(c.ID)]
		if s.byFloor = c.floor; c.floor {
			added++
		}
		if !c.kept() && !s.Expired() {
			s.State, s.expired = s.WithExpired(true), w.now
		}
	}
	return added
}
