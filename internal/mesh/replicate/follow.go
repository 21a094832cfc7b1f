package replicate

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// After a look at the holders of snapshots, the director rests for leastRest, and restFactor times as long as it took.
	leastRest, restFactor = 20 * time.Millisecond, 20
	// longestPark bounds the time between the checks of a snapshot that no site can supply, while chunks arrive.
	longestPark = 10 * time.Minute
	// aheadSearch bounds the snapshots of a dataset among which its jobs' newest are sought: eight days of one a minute.
	aheadSearch = 12_000
	// trashRest is the least time between two looks at the trash.
	trashRest = time.Second
)

// followPending tells the scheduler of each snapshot that becomes pending. If there are
// more than it has room for, as for a new leader during a backlog, it leaves them to followBacklog.
func (d *director) followPending() {
	for {
		changed := d.Group.Changed()
		var pending []schedule.Snapshot
		through, skip := d.followed.Load(), false
		d.Group.Look(func(r kv.Reader) {
			last := d.Catalog.Snapshots.LastPending(r)
			if last <= through || rebuild.Halfway(r) {
				return
			}
			if skip = d.overflows(r, through); !skip {
				pending = d.describe(r, d.Catalog.Snapshots.Pending(r, through))
			}
			through = last
		})
		d.followLimits() // A site that was away learns of a cap together with its backlog.
		if len(pending) > 0 {
			d.noteUnread()
			d.mu.Lock()
			d.queue.Pending(time.Now(), pending...)
			d.hurryNoted()
			d.mu.Unlock()
			wait.Wake(d.wake)
		}
		if d.followed.Store(through); skip {
			d.skipped.Store(true)
		}
		select {
		case <-d.ctx.Done():
			return
		case <-changed:
		}
	}
}

// overflows reports whether over a window of snapshots may have become pending after the one with that Seq.
func (d *director) overflows(r kv.Reader, seq uint64) bool {
	return min(int64(d.Catalog.Snapshots.LastPending(r)-seq), d.Catalog.Snapshots.Counts(r).Pending) > int64(d.window)
}

// describe returns snapshots that the site lacks, as the scheduler takes them.
func (d *director) describe(r kv.Reader, entries iter.Seq[catalog.Entry]) (lacked []schedule.Snapshot) {
	earlier := map[record.ID]*catalog.Entry{}
	for e := range entries {
		lacked, earlier[e.ID] = append(lacked, toFetch(&e)), &e
		d.addCost(r, &e, &lacked[len(lacked)-1], earlier)
	}
	d.markAhead(r, lacked, earlier)
	return lacked
}

func toFetch(e *catalog.Entry) schedule.Snapshot {
	s := &e.Snapshot
	return schedule.Snapshot{
		ID: e.ID, Backup: s.Key, Root: s.Root, Dataset: schedule.Dataset{Host: s.Host, Name: s.Dataset}, Job: s.Job(),
		Parents: s.Parents, Sites: e.Holders, Order: s.Order, Time: s.Time, Bytes: int64(min(s.Bytes, 1<<60)),
		Cumulative: e.Snapshot.Kind == record.KindSeal,
	}
}

// addCost fills in what depends on other rows than the snapshot's own. The site fetches those in fetched.
func (d *director) addCost(r kv.Reader, e *catalog.Entry, s *schedule.Snapshot, fetched map[record.ID]*catalog.Entry) {
	cost := catalog.CostOf(r, e)
	s.MadeAt, s.Cost, s.Unbounded = e.Snapshot.Origin, int64(min(cmp.Or(cost.WireBytes, cost.Bytes), 1<<50)), rebuild.IsUnderWay(r)
	for _, id := range s.Parents {
		if fetched[id] != nil {
			s.LacksParent = true
			continue
		}
		parent, _ := d.Catalog.Snapshots.Lookup(r, id)
		s.LacksParent, s.Unbounded = s.LacksParent || parent.Fetched(), s.Unbounded || !parent.Listed() && !parent.Fetched()
	}
	if s.Cumulative {
		s.Growth = d.growth(r, &e.Snapshot)
	}
}

// growth returns how much larger a seal is than its largest parent. Its size includes the objects that it has replaced.
func (d *director) growth(r kv.Reader, seal *record.Snapshot) int64 {
	const entryBytes = 256 // about what an object adds to the list of keys
	size := func(s *record.Snapshot) int64 { return int64(min(s.Bytes+entryBytes*s.Files, 1<<50)) }
	var largest int64
	for _, id := range seal.Parents {
		parent, _ := d.Catalog.Snapshots.Lookup(r, id)
		largest = max(largest, size(&parent.Snapshot))
	}
	return max(size(seal)-largest, 0)
}

// followCatalog calls look whenever the catalog has changed, but spends only a small part of the time on that.
func (d *director) followCatalog(look func()) {
	for version := uint64(0); ; {
		changed, began, due := d.Group.Changed(), time.Now(), false
		d.Group.Look(func(r kv.Reader) {
			now := ledger.Version(r)
			version, due = now, now != version || rebuild.IsReplaying(r)
		})
		if due {
			look()
		}
		wait.Sleep(d.ctx, trashRest+wait.Times(5*restFactor, began, 5*time.Minute))
		select {
		case <-d.ctx.Done():
			return
		case <-changed:
		}
	}
}

// followTrash has the site fetch again, as history, what it has lost of the snapshots that can still be undeleted.
func (d *director) followTrash() {
	d.followCatalog(func() {
		var lost []schedule.Snapshot
		d.Group.Look(func(r kv.Reader) { lost = d.describe(r, d.Catalog.Trash.Lost(r)) })
		if len(lost) > 0 {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.addMissing(lost)
		}
	})
}

// markAhead marks the snapshots of current jobs that are later than all that the site lists of those.
// Every pending seal is marked, since a later one that the site lists was made apart, and lacks its writes.
func (d *director) markAhead(r kv.Reader, pending []schedule.Snapshot, entries map[record.ID]*catalog.Entry) {
	datasets := map[schedule.Dataset]map[record.ID]*schedule.Snapshot{}
	for i, s := range pending {
		if unexpired := entries[s.ID].Pending(); s.Cumulative || !unexpired {
			pending[i].Ahead = unexpired
			continue
		}
		if datasets[s.Dataset] == nil {
			datasets[s.Dataset] = map[record.ID]*schedule.Snapshot{}
		}
		datasets[s.Dataset][s.ID] = &pending[i]
	}
	for dataset, byID := range datasets {
		kept := d.keptSince(r, dataset, byID, entries)
		lacked := map[record.Job]bool{}
		for _, e := range record.CurrentJobs(kept, func(e *catalog.Entry) *record.Snapshot { return &e.Snapshot }, time.Now()) {
			lacked[e.Snapshot.Job()] = true
		}
		for _, e := range kept {
			if e.Listed() {
				delete(lacked, e.Snapshot.Job())
			} else if s := byID[e.ID]; s != nil {
				s.Ahead = lacked[s.Job]
			}
		}
	}
}

// keptSince returns a dataset's unexpired snapshots, newest first, back to the earliest of some. It does not read again those in read.
func (d *director) keptSince(r kv.Reader, dataset schedule.Dataset, some map[record.ID]*schedule.Snapshot, read map[record.ID]*catalog.Entry) (kept []catalog.Entry) {
	left := len(some)
	for id := range d.Catalog.Snapshots.DatasetIDs(r, dataset.Host, dataset.Name) {
		e := read[id]
		if e == nil {
			found, _ := d.Catalog.Snapshots.Lookup(r, id)
			e = &found
		}
		if some[id] != nil {
			left--
		}
		if !e.Expired() {
			kept = append(kept, *e)
		}
		if left == 0 || len(kept) == aheadSearch {
			break
		}
	}
	return kept
}

// followHolders tells the scheduler which sites list the snapshots that it is fetching or has
// parked, whenever the catalog changes or a site comes into reach.
func (d *director) followHolders() {
	var version uint64
	for healed := false; ; {
		changed, began, last := d.Group.Changed(), time.Now(), version
		d.Group.Look(func(r kv.Reader) { version = ledger.Version(r) })
		d.mu.Lock()
		transfers := slices.Collect(d.queue.Parked())
		recheck := d.rechecks.due(began, len(transfers) > 0, d.gains())
		transfers = slices.AppendSeq(transfers, d.queue.Fetching())
		d.mu.Unlock()
		if version != last || healed || recheck {
			d.refresh(transfers, recheck)
		}
		wait.Sleep(d.ctx, leastRest+wait.Times(restFactor, began, 10*time.Second))
		select {
		case <-d.ctx.Done():
			return
		case <-changed:
			healed = false
		case <-d.rechecks.alarm:
			healed = false
		case <-d.healed:
			healed = true
		}
	}
}

// refresh looks transfers up. It wakes those that are parked if a holder is in reach, or if recheck is set.
func (d *director) refresh(transfers []*schedule.Transfer, recheck bool) {
	holders, unwanted, listed := make([][]string, len(transfers)), make([]bool, len(transfers)), make([]bool, len(transfers))
	d.Group.Look(func(r kv.Reader) {
		for i, t := range transfers {
			e, _ := d.Catalog.Snapshots.Lookup(r, t.ID)
			holders[i], unwanted[i], listed[i] = e.Holders, !e.Fetched(), e.Listed()
		}
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	defer wait.Wake(d.wake)
	var woken []*schedule.Transfer
	for i, t := range transfers {
		if unwanted[i] {
			d.queue.Drop(time.Now(), t, listed[i])
			continue
		}
		d.queue.Holders(t, holders[i])
		if recheck || slices.ContainsFunc(holders[i], func(site string) bool { return d.queue.Link(site).Reachable() }) {
			woken = append(woken, t)
		}
	}
	d.queue.Wake(time.Now(), woken...)
}

// gains returns a number that grows when the site gains a pack or shards return.
func (d *director) gains() uint64 {
	table := d.Store.Table.Summary()
	return table.Last + table.Regrouped
}

// recheckTimer spaces out the checks of parked snapshots. Only chunks that come some other
// way, as from a host or with a disk that returns, can complete those, and thousands may wait for days.
type recheckTimer struct {
	// since is since when some have been parked, and next when they may be checked again.
	since, next time.Time
	// packs is the site's gains as of the earliest of their last checks.
	packs uint64
	// alarm, unless nil, says when a check that had to wait is due.
	alarm <-chan time.Time
}

func (s *recheckTimer) due(now time.Time, parked bool, packs uint64) bool {
	s.alarm = nil
	switch {
	case !parked && now.Sub(s.next) > longestPark:
		s.since = time.Time{}
	case !parked || packs == s.packs:
	case now.Before(s.next):
		s.alarm = time.After(s.next.Sub(now))
	default:
		if s.since.IsZero() {
			s.since = now
		}
		s.next, s.packs = now.Add(min(now.Sub(s.since)/2, longestPark)), packs
		return true
	}
	return false
}
