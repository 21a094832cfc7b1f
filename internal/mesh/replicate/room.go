package replicate

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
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
	// repaidBy is one that will be freed for it, if any. entitled says that it may use even the last of the room.
	repaidBy record.ID
	entitled bool
}

// tendRoom looks after a site for as long as it is closed.
func (d *director) tendRoom() {
	var owed []record.ID
	var tries retries
	for wait.Nap(d.ctx, time.Hour, d.filled) {
		tries.last = time.Now()
		for next := (time.Time{}); d.isClosed() && wait.Sleep(d.ctx, roomEvery); {
			space := d.Store.Space(d.ctx)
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
			for i := 0; i < len(applicants) && !d.hasRoom() && d.ctx.Err() == nil; i++ {
				owed = d.stillKnown(owed)
				if a := applicants[i]; d.admit(a, len(owed) == 0) && !a.repaidBy.IsZero() {
					owed = append(owed, a.repaidBy)
				}
			}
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

func (d *director) hasRoom() bool { return d.Store.RoomForCopies(d.ctx) == nil }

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

func (d *director) stillKnown(ids []record.ID) (known []record.ID) {
	d.Group.Look(func(r kv.Reader) {
		for _, id := range ids {
			if _, ok := d.Catalog.Lookup(r, id); ok {
				known = append(known, id)
			}
		}
	})
	return known
}

// applicants returns the snapshots that the site has had, and then the replacements of what its policies keep.
// A site that is being rebuilt may have been this full before, so it takes all that it lacks if that seems to fit.
func (d *director) applicants(space store.Space) (all []applicant) {
	d.Group.Look(func(r kv.Reader) {
		whole := d.Catalog.Rebuild(r).Stage == catalog.Fetching && d.addedByPending(r) <= space.Free
		for e := range d.Catalog.Pending(r, 0) {
			if !e.Lost() && (whole || d.Catalog.KeepsRemains(r, e.ID)) {
				all = append(all, applicant{id: e.ID, entitled: true})
			}
		}
	})
	if d.Replacements == nil {
		return all
	}
	replacements, err := d.Replacements(d.ctx)
	if err != nil && d.ctx.Err() == nil {
		d.Log.Warn("can't tell which snapshots would make room", "error", err)
	}
	jobs := map[record.ID]bool{} // Each is known by a snapshot that goes, and one replacement is enough.
	for _, r := range replacements {
		if !jobs[r.ID] {
			all, jobs[r.ID] = append(all, applicant{id: r.Successor, repaidBy: r.ID}), true
		}
	}
	return all
}

// addedByPending returns what the snapshots that the site lacks have added to the sites that took them.
func (d *director) addedByPending(r kv.Reader) (bytes uint64) {
	pending, hosts := map[record.ID]bool{}, map[string]bool{}
	for e := range d.Catalog.Pending(r, 0) {
		pending[e.ID], hosts[e.Snapshot.Host] = !e.Lost(), true
	}
	for host := range hosts {
		for cost := range d.Catalog.Costs(r, host) {
			if pending[cost.Snapshot] {
				bytes += cost.Bytes
			}
		}
	}
	return bytes
}

// admit fetches a snapshot into the kept room if it fits, and reports whether it has begun to.
// It leaves half of that room, unless the snapshot is entitled to it or all earlier ones have been repaid.
func (d *director) admit(a applicant, repaid bool) bool {
	fits := func(bytes uint64) bool {
		space := d.Store.Space(d.ctx)
		if !a.entitled && !repaid {
			bytes += space.Kept() / 2
		}
		return bytes < space.Free
	}
	if !fits(0) || !d.obtainable(a.id) {
		return false
	}
	if bytes, err := d.lacks(a.id); err != nil || !fits(bytes) {
		return false
	}
	d.Log.Info("fetching a snapshot into the room that is kept for the site's own hosts", "snapshot", a.id.Short(), "makes_room", !a.entitled)
	d.setAdmitted(a.id)
	defer d.setAdmitted(record.ID{})
	for d.admitting(a.id) && d.obtainable(a.id) && !d.hasRoom() && wait.Sleep(d.ctx, roomEvery/5) {
		continue
	}
	return true
}

func (d *director) obtainable(id record.ID) bool {
	v := d.look(id, 0)
	return wanted(&v.Entry) && len(v.holders) > 0
}

func (d *director) setAdmitted(id record.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.Admit(id)
	wait.Wake(d.wake)
}

func (d *director) admitting(id record.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.queue.Admitted() == id
}

// lacks fetches a snapshot's manifest, and returns the plain bytes of the chunks that are then still missing.
func (d *director) lacks(id record.ID) (bytes uint64, err error) {
	ctx, cancel := context.WithTimeout(d.ctx, longestPark) // What has come by then is kept.
	defer cancel()
	if err := d.FetchManifest(ctx, id); err != nil {
		return 0, err
	}
	v := d.look(id, 0)
	d.chooseBases(&v)
	_, err = d.Gate.Check(d.ctx, gate.Check{Root: v.Snapshot.Root, Base: v.base.ID, Found: func(item manifest.Item, held bool) error {
		if item.Absent {
			return errNeedsPlan
		}
		if !held {
			bytes += item.Size
		}
		return nil
	}})
	return bytes, err
}
