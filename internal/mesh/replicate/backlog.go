package replicate

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// A backlog may be every snapshot of the mesh, so the director reads it by dataset, and only as far as the scheduler
// has room. followPending reads what becomes pending meanwhile. See journal/pending-window.md.

const (
	// datasetsAtOnce is how many datasets' newest snapshots are read before the scheduler is given them.
	datasetsAtOnce = 256
	// mostCounters is how many datasets a new leader counts at once, at most.
	mostCounters = 4
	// Stale datasets are read for staleFor at a time. The rest after that is staleRestFactor times as long.
	staleFor, staleRestFactor = 10 * time.Millisecond, 100
)

// backlog is the state of followBacklog.
type backlog struct {
	*director
	// unread are the datasets of which only the newest snapshot has been read since some were skipped.
	unread []schedule.Dataset
	// stale are those to read again, as of a version of the catalog. That goes on at staleDue.
	stale    []schedule.Dataset
	version  uint64
	staleDue time.Time
}

// followBacklog keeps the scheduler's window of history filled, and its totals of the rest right.
func (d *director) followBacklog() {
	b := &backlog{director: d}
	for d.ctx.Err() == nil {
		if d.skipped.Swap(false) {
			b.readNewest()
		}
		d.mu.Lock()
		d.queue.Unread = len(b.unread) > 0 || d.skipped.Load()
		next := d.queue.Rotate(time.Now())
		d.mu.Unlock()
		for _, name := range next {
			b.read(name, true)
		}
		if len(b.unread) > 0 {
			b.count()
			continue
		}
		b.readStale()
		d.Group.Rest(d.ctx, followEvery)
	}
}

// readNewest gives the scheduler what has been hurried, and each dataset's newest snapshot if that is pending.
// Buckets are left to be read first, and whole, since their seals are fetched oldest first.
func (b *backlog) readNewest() {
	b.give(b.lookUp(b.hurried()...))
	var buckets, others []schedule.Dataset
	for after, more := (catalog.DatasetName{}), true; more && b.ctx.Err() == nil; {
		var newest []schedule.Snapshot
		more = false
		b.lookAtBacklog(func(r kv.Reader, through uint64) {
			var entries []catalog.Entry
			for name := range b.Catalog.Snapshots.Datasets(r, after) {
				dataset := schedule.Dataset{Host: name.Host, Name: name.Dataset}
				if _, isBucket := record.BucketOf(name.Dataset); isBucket {
					buckets = append(buckets, dataset)
				} else {
					others, entries = append(others, dataset), b.appendNewest(r, entries, name, through)
				}
				if after = name; (len(buckets)+len(others))%datasetsAtOnce == 0 {
					more = true
					break
				}
			}
			newest = b.describe(r, slices.Values(entries))
		})
		b.give(newest)
	}
	b.unread = slices.Concat(buckets, others)
}

func (b *backlog) appendNewest(r kv.Reader, entries []catalog.Entry, name catalog.DatasetName, through uint64) []catalog.Entry {
	for e := range b.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset) {
		if e.Pending() && e.Seq <= through {
			return append(entries, e)
		}
		if !e.Expired() {
			break
		}
	}
	return entries
}

// give adds the snapshots that the scheduler does not hold.
func (b *backlog) give(snapshots []schedule.Snapshot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue.Unread = true
	b.addMissing(snapshots)
	b.hurryNoted()
}

// lookAtBacklog calls look with the Seq up to which followPending has gone.
// Half way through a replay nothing counts as pending, so it has all datasets read later instead.
func (b *backlog) lookAtBacklog(look func(r kv.Reader, through uint64)) (looked bool) {
	through := b.followed.Load()
	b.Group.Look(func(r kv.Reader) {
		if looked = !rebuild.Halfway(r); looked {
			look(r, through)
		} else {
			b.skipped.Store(true)
		}
	})
	return looked
}

// read tells the scheduler all that the site lacks of a dataset.
func (b *backlog) read(name schedule.Dataset, withHistory bool) {
	var lacked []schedule.Snapshot
	if !b.lookAtBacklog(func(r kv.Reader, through uint64) {
		lacked = b.describe(r, b.Catalog.Snapshots.Lacked(r, name.Host, name.Name, through))
	}) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue.Refill(time.Now(), name, lacked, withHistory)
	if len(lacked) > 0 {
		wait.Wake(b.wake)
	}
}

// count reads the next unread datasets, on some of the processors. Until all are read the night has no estimate.
func (b *backlog) count() {
	var reading errgroup.Group
	reading.SetLimit(min(1+runtime.GOMAXPROCS(0)/4, mostCounters))
	for began := time.Now(); len(b.unread) > 0 && time.Since(began) < followEvery; b.unread = b.unread[1:] {
		name := b.unread[0]
		reading.Go(func() error { b.read(name, false); return nil })
	}
	_ = reading.Wait()
}

// readFor reads datasets for about so long, and returns the rest.
func (b *backlog) readFor(span time.Duration, names []schedule.Dataset) []schedule.Dataset {
	for began := time.Now(); len(names) > 0 && time.Since(began) < span; names = names[1:] {
		b.read(names[0], false)
	}
	return names
}

// readStale finds the history that has expired while it was only counted, and that which has become
// its job's newest, because a later snapshot was forgotten after it had arrived.
func (b *backlog) readStale() {
	began := time.Now()
	if began.Before(b.staleDue) {
		return
	}
	if len(b.stale) == 0 {
		last := b.version
		b.Group.Look(func(r kv.Reader) { b.version = ledger.Version(r) })
		if b.version != last {
			b.mu.Lock()
			b.stale = b.queue.Stale()
			b.mu.Unlock()
		}
	}
	b.stale = b.readFor(staleFor, b.stale)
	b.staleDue = time.Now().Add(trashRest + wait.Times(staleRestFactor, began, 5*time.Minute))
}

// lookUp describes those of some snapshots that the site fetches, and that followPending has passed.
func (d *director) lookUp(ids ...record.ID) (found []schedule.Snapshot) {
	through := d.followed.Load()
	d.Group.Look(func(r kv.Reader) {
		var entries []catalog.Entry
		for _, id := range ids {
			if e, _ := d.Catalog.Snapshots.Lookup(r, id); e.Fetched() && e.Seq <= through && !rebuild.Halfway(r) {
				entries = append(entries, e)
			}
		}
		found = d.describe(r, slices.Values(entries))
	})
	return found
}

// addMissing adds the snapshots that the scheduler does not hold. It needs the director's mutex.
func (d *director) addMissing(snapshots []schedule.Snapshot) {
	d.queue.Pending(time.Now(), slices.DeleteFunc(snapshots, func(s schedule.Snapshot) bool { return d.queue.Has(s.ID) })...)
	wait.Wake(d.wake)
}
