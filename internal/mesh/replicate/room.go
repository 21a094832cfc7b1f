package replicate

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// A site that has no room for copies fetches none until it has. But some snapshots are its way out of that state, or
// of damage. It admits those to the room that it keeps for its own hosts, one at a time, and only if they fit.

const (
	// roomEvery is how often a site that takes no copies looks at its room.
	roomEvery = 500 * time.Millisecond
	// After a search for applicants it rests for leastSearchRest, and searchRestFactor times as long as that took.
	leastSearchRest, searchRestFactor = 2 * time.Second, 4
)

// fullness is what the director knows of the site's room. Its mutex guards it.
type fullness struct {
	// full says that a segment has found no room. Until one does, with more to spare, they are fetched one at a time.
	full bool
	// closed says that such a single one found none either, so that no more are fetched for now.
	closed bool
	// leave is the room that the admitted snapshot may not take.
	leave uint64
	// keys is the room that lists of keys have taken since the site became full.
	keys uint64
}

// noteFull needs the director's mutex.
func (d *director) noteFull(alone bool) {
	d.full, d.closed = true, d.closed || alone
	d.queue.Admit(record.ID{})
	wait.Wake(d.filled)
}

// applicant is a snapshot that may use the kept room.
type applicant struct {
	id record.ID
	// replaces names one that will be freed for it, unless it is entitled to even the last of the room.
	replaces catalog.Replacement
	entitled bool
	outlook  *outlook
	// sheds, for a seal, is how much smaller it is than one that will be freed for it. It may take no more than that.
	sheds uint64
}

// tendRoom looks after a site for as long as it is closed.
func (d *director) tendRoom() {
	needs := map[record.ID]need{}
	var tries retries
	for wait.Nap(d.ctx, time.Hour, d.filled) {
		tries.last = time.Now()
		for next := (time.Time{}); d.isClosed() && wait.Sleep(d.ctx, roomEvery); {
			space := d.Store.Capacity.Space(d.ctx)
			if d.hasRoom() || space.TakesCopies(0) == nil && tries.due(time.Now(), space.Free) {
				d.reopen()
				break
			}
			if time.Now().Before(next) {
				continue
			}
			began := time.Now()
			applicants := d.applicants(space)
			rest := leastSearchRest + wait.Times(searchRestFactor, began, time.Hour)
			needs = d.admitAll(applicants, needs)
			next = time.Now().Add(rest)
		}
	}
}

// retries spaces out the tries of a site that has a little room left for copies. A segment
// that it has refused may fit after all, since what was on its way then counted several times.
type retries struct {
	last  time.Time
	pause time.Duration
	// free is the site's room at the last try. The pause grows while that stays the same.
	free uint64
}

func (r *retries) due(now time.Time, free uint64) bool {
	if free != r.free {
		r.pause = fullPause
	}
	if now.Sub(r.last) < r.pause {
		return false
	}
	r.pause, r.free = min(2*r.pause, longestPark), free
	return true
}

func (d *director) hasRoom() bool { return d.Store.Capacity.RoomForCopies(d.ctx) == nil }

func (d *director) isFull() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.full
}

func (d *director) isClosed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.closed
}

// reopen has a single segment tried again.
func (d *director) reopen() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = false
	wait.Wake(d.wake)
}

// applicants returns the snapshots that the site has had, and then the replacements of what its policies keep.
// A site that is being rebuilt may have been this full before, so it takes all that it lacks if that seems to fit.
func (d *director) applicants(space store.Space) (all []applicant) {
	d.Group.Look(func(r kv.Reader) {
		whole := rebuild.StatusOf(d.Catalog.Mesh, r).Stage == rebuild.Fetching && d.addedByPending(r).all <= space.Free
		for e := range d.Catalog.Snapshots.Pending(r, 0) {
			if !e.Lost() && (whole || d.Catalog.Snapshots.KeepsRemains(r, e.ID)) {
				all = append(all, applicant{id: e.ID, entitled: true})
			}
		}
		all = append(all, d.sheddingSeals(r)...)
	})
	replacements, err := d.Replacements(d.ctx)
	if err != nil && d.ctx.Err() == nil {
		d.Log.Warn("can't tell which snapshots would make room", "error", err)
	}
	outlook := outlookOf(replacements)
	jobs := map[record.ID]bool{} // Each is known by a snapshot that goes, and one replacement is enough.
	for _, r := range replacements {
		if !jobs[r.ID] {
			all, jobs[r.ID] = append(all, applicant{id: r.Successor, replaces: r, outlook: outlook}), true
		}
	}
	return all
}

// arrears is some bytes, and how many of them each site has.
type arrears struct {
	all uint64
	at  map[string]uint64
}

// addedByPending returns what the snapshots that the site lacks have added to the sites that took them.
func (d *director) addedByPending(r kv.Reader) arrears {
	holders, hosts := map[record.ID][]string{}, map[string]bool{}
	for e := range d.Catalog.Snapshots.Pending(r, 0) {
		if !e.Lost() {
			holders[e.ID], hosts[e.Snapshot.Host] = e.Sites, true
		}
	}
	added := arrears{at: map[string]uint64{}}
	for host := range hosts {
		for cost := range catalog.Costs(r, host) {
			sites, pending := holders[cost.Snapshot]
			if pending {
				added.all += cost.Bytes
			}
			for _, site := range sites {
				added.at[site] += cost.Bytes
			}
		}
	}
	return added
}

// admitAll gives each applicant its turn, until the site has room. It is given what earlier ones were found to need, and returns that of these.
func (d *director) admitAll(applicants []applicant, before map[record.ID]need) map[record.ID]need {
	ctx, end := context.WithCancel(d.ctx)
	defer end()
	d.wg.Go(func() {
		defer end()
		for wait.Sleep(ctx, roomEvery) && !d.hasRoom() {
			continue
		}
	})
	needs := map[record.ID]need{}
	for _, a := range applicants {
		n := before[a.id]
		if err := d.admit(ctx, a, &n); ctx.Err() != nil {
			break
		} else if err != nil {
			d.Log.Warn("can't fetch a snapshot into the room that is kept for the site's own hosts yet", "snapshot", a.id.Short(), "error", err)
		}
		needs[a.id] = n
	}
	return needs
}

// admit fetches a snapshot into the kept room if it fits, and keeps n up to date.
// It leaves half of that room, unless the snapshot is entitled to it or all earlier ones have been repaid.
func (d *director) admit(ctx context.Context, a applicant, n *need) error {
	if !d.obtainable(a.id) {
		return nil
	}
	var leave uint64
	if !a.entitled {
		if owed, err := d.owedBeside(ctx, a); err != nil {
			return err
		} else if owed {
			leave = d.Store.Capacity.Space(ctx).Kept() / 2
		}
	}
	if a.sheds > 0 && d.Store.Capacity.Space(ctx).Free == 0 {
		if err := d.storeToShed(ctx, a.id); err != nil {
			return err
		}
	}
	fits := func(bytes uint64) bool {
		return a.sheds > 0 && bytes == 0 || (a.sheds == 0 || bytes <= a.sheds) && bytes+leave < d.Store.Capacity.Space(ctx).Free
	}
	if !fits(0) {
		return nil
	}
	if err := d.update(ctx, n, a, fits); err != nil || !n.known || !fits(n.bytes) {
		return err
	}
	if !a.entitled {
		if err := d.lend(ctx, a); err != nil {
			return err
		}
	}
	d.Log.Info("fetching a snapshot into the room that is kept for the site's own hosts", "snapshot", a.id.Short(), "bytes", n.bytes, "makes_room", !a.entitled)
	*n = need{}
	d.setAdmitted(a.id, leave)
	defer d.setAdmitted(record.ID{}, 0)
	for d.admitting(a.id) && d.obtainable(a.id) && wait.Sleep(ctx, roomEvery/5) {
		continue
	}
	return nil
}

func (d *director) obtainable(id record.ID) bool {
	v := d.look(id, 0)
	return v.Entry.Fetched() && len(v.holders) > 0
}

func (d *director) setAdmitted(id record.ID, leave uint64) {
	found := d.lookUp(id)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.leave = leave
	d.addMissing(found)
	d.queue.Admit(id)
}

func (d *director) admitting(id record.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.queue.Admitted() == id
}
