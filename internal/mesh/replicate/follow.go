package replicate

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// After a look at the holders of snapshots, the director rests for leastRest, and restFactor times as long as it took.
	leastRest, restFactor = 20 * time.Millisecond, 20
	// longestPark bounds the time between the checks of a snapshot that no site can supply, while chunks arrive.
	longestPark = 10 * time.Minute
	// trashRest is the least time between two looks at the trash.
	trashRest = time.Second
)

// followPending tells the scheduler of each snapshot that becomes pending.
func (d *director) followPending() {
	for seq := uint64(0); ; {
		changed := d.Group.Changed()
		var pending []schedule.Snapshot
		d.Group.View(func(r kv.Reader, _ consensus.Position) {
			newest := map[schedule.Dataset]catalog.Entry{}
			for e := range d.Catalog.Pending(r, seq) {
				s := toFetch(&e)
				if _, known := newest[s.Dataset]; !known {
					newest[s.Dataset] = d.newest(r, s.Dataset)
				}
				seq, s.Newest = e.Seq, newest[s.Dataset].ID == e.ID
				pending = append(pending, s)
			}
		})
		d.followLimits() // A site that was away learns of a cap together with its backlog.
		if len(pending) > 0 {
			d.mu.Lock()
			d.queue.Pending(time.Now(), pending...)
			for _, id := range d.hurried() {
				d.queue.Hurry(id)
			}
			d.mu.Unlock()
			wait.Wake(d.wake)
		}
		select {
		case <-d.ctx.Done():
			return
		case <-changed:
		}
	}
}

func toFetch(e *catalog.Entry) schedule.Snapshot {
	s := &e.Snapshot
	return schedule.Snapshot{
		ID: e.ID, Backup: s.Key, Root: s.Root, Dataset: schedule.Dataset{Host: s.Host, Name: s.Dataset}, Parents: s.Parents,
		Order: s.Order, Time: s.Time, Bytes: int64(min(s.Bytes, 1<<60)),
	}
}

// followTrash has the site fetch again, as history, what it has lost of the snapshots that can still be undeleted.
func (d *director) followTrash() {
	for version := uint64(0); ; {
		changed, began := d.Group.Changed(), time.Now()
		var lost []schedule.Snapshot
		d.Group.View(func(r kv.Reader, _ consensus.Position) {
			if now := d.Catalog.Version(r); now != version || d.Catalog.Replaying(r) {
				version = now
				for e := range d.Catalog.LostFromTrash(r) {
					lost = append(lost, toFetch(&e))
				}
			}
		})
		if len(lost) > 0 {
			d.mu.Lock()
			d.queue.Pending(time.Now(), slices.DeleteFunc(lost, func(s schedule.Snapshot) bool { return d.queue.Has(s.ID) })...)
			d.mu.Unlock()
			wait.Wake(d.wake)
		}
		wait.Sleep(d.ctx, trashRest+wait.Times(5*restFactor, began, 5*time.Minute))
		select {
		case <-d.ctx.Done():
			return
		case <-changed:
		}
	}
}

// newest returns the dataset's latest snapshot that is kept.
func (d *director) newest(r kv.Reader, dataset schedule.Dataset) catalog.Entry {
	for e := range d.Catalog.Dataset(r, dataset.Host, dataset.Name) {
		if !e.Expired {
			return e
		}
	}
	return catalog.Entry{}
}

// wanted reports whether the site should still fetch a snapshot that it has looked up.
func wanted(e *catalog.Entry) bool { return !e.ID.IsZero() && !e.Listed && (!e.Expired || e.Refetched) }

// followHolders tells the scheduler which sites list the snapshots that it is fetching or has
// parked, whenever the catalog changes or a site comes into reach.
func (d *director) followHolders() {
	var version uint64
	var rechecks recheckTimer
	for healed := false; ; {
		changed, began, last := d.Group.Changed(), time.Now(), version
		d.Group.Look(func(r kv.Reader) { version = d.Catalog.Version(r) })
		d.mu.Lock()
		transfers := slices.Collect(d.queue.Parked())
		table := d.Store.Summary()
		recheck := rechecks.due(began, len(transfers) > 0, table.Last+table.Regrouped)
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
		case <-rechecks.alarm:
			healed = false
		case <-d.healed:
			healed = true
		}
	}
}

// refresh looks transfers up. It wakes those that are parked if a holder is in reach, or if recheck is set.
func (d *director) refresh(transfers []*schedule.Transfer, recheck bool) {
	holders, unwanted := make([][]string, len(transfers)), make([]bool, len(transfers))
	d.Group.Look(func(r kv.Reader) {
		for i, t := range transfers {
			e, _ := d.Catalog.Lookup(r, t.ID)
			holders[i], unwanted[i] = e.Holders, !wanted(&e)
		}
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	defer wait.Wake(d.wake)
	var woken []*schedule.Transfer
	for i, t := range transfers {
		if unwanted[i] {
			d.queue.Drop(time.Now(), t)
			continue
		}
		d.queue.Holders(t, holders[i])
		if recheck || slices.ContainsFunc(holders[i], func(site string) bool { return d.queue.Link(site).Reachable() }) {
			woken = append(woken, t)
		}
	}
	d.queue.Wake(time.Now(), woken...)
}

// recheckTimer spaces out the checks of parked snapshots. Only chunks that come some other
// way, as from a host or with a disk that returns, can complete those, and thousands may wait for days.
type recheckTimer struct {
	// since is since when some have been parked, and next when they may be checked again.
	since, next time.Time
	// packs is a number that grows when the site gains a pack or shards return, as of their last check.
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
