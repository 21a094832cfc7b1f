package catalog

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Trash times the trash periods of expired snapshots, and releases them once nothing at this site needs them.
type Trash struct {
	*rules
	snapshots *Snapshots
	log       *Log
	tallies   *Tallies

	pinned Pins
}

// Elapsed returns how long the site has run, as of the last Tick. The trash
// period is counted on this clock, which no wrong date can hurry.
func (tr *Trash) Elapsed(r kv.Reader) time.Duration { return duration(table.LoadState(r).Elapsed) }

// Tick moves Elapsed forward to now, and starts the trash period of a batch of
// the expiries that have arrived since the last tick.
func (tr *Trash) Tick(tx kv.Tx, now time.Duration) { tr.Start(tx, now, tr.toStart(tx, tr.step(tx))) }

// Unstarted returns a batch of the lives whose trash period has yet to start, for Start to take in this order.
func (tr *Trash) Unstarted(r kv.Reader) []record.Dot { return tr.toStart(r, tr.limits.batch) }

// Start is Tick for some lives that Unstarted returned before now. It passes over those that have started or gone since.
func (tr *Trash) Start(tx kv.Tx, now time.Duration, lives []record.Dot) {
	readLivesAhead(tx, lives)
	u := tr.log.begin(tx)
	u.State.Elapsed = max(u.State.Elapsed, nanos(now), 1)
	for _, born := range lives {
		u.changeLife(born, func(_ *stored, l *life) { l.Since = cmp.Or(l.Since, u.State.Elapsed) })
	}
	for id, since := range guests(tx) {
		if since == 0 {
			kv.Store(tx, table.Guests.Key().ID(id), u.State.Elapsed)
		}
	}
	u.finish()
}

// toStart returns so many of the lives whose trash period has yet to start. None comes before a life
// that it has displaced, so a successor's period is the older only if its expiry arrived first. Orphaned goes by that.
func (tr *Trash) toStart(r kv.Reader, most int) (lives []record.Dot) {
	seen := map[record.Dot]bool{}
	var visit func(id record.ID, born record.Dot)
	visit = func(id record.ID, born record.Dot) {
		if seen[born] {
			return
		}
		seen[born] = true
		for old := range displacedBy(r, id) {
			if tr.old.Unordered || len(lives) == most {
				break
			}
			for _, l := range old.Lives {
				if l.Since == 0 && l.expired() && !l.releasedBy(tr.Site) {
					visit(old.id, l.Born)
				}
			}
		}
		if len(lives) < most {
			lives = append(lives, born)
		}
	}
	fresh := func(_ *stored, l *life) bool {
		_, waits := r.Get(table.TrashIndex.Key().Number(0).Dot(l.Born))
		return waits
	}
	for _, l := range tr.ancestorsFirst(r, most, livesIn(r, table.TrashIndex.Key().Number(0).All(r)), fresh) {
		visit(l.id, l.born)
	}
	return lives
}

// NextTick returns the value of Elapsed at which a Tick will next matter, given
// the site's trash period, or false if none will.
func (tr *Trash) NextTick(r kv.Reader, trash time.Duration) (time.Duration, bool) {
	if len(table.Take(table.TrashIndex.Key().Number(0).All(r), 1)) > 0 {
		return 0, true
	}
	var ends []time.Duration
	for k := range r.Scan(trashBoundary(r, trash), kv.PrefixEnd(table.TrashIndex.Key())) {
		ends = append(ends, duration(table.LastNumber(k[:10]))+trash)
		break
	}
	for _, since := range guests(r) {
		if end := duration(since) + trash; since == 0 {
			return 0, true
		} else if end > tr.Elapsed(r) {
			ends = append(ends, end)
		}
	}
	if len(ends) == 0 {
		return 0, false
	}
	return slices.Min(ends), true
}

// trashBoundary returns the first key of table.TrashIndex whose period has not passed.
func trashBoundary(r kv.Reader, trash time.Duration) table.Key {
	now := table.LoadState(r).Elapsed
	return table.TrashIndex.Key().Number(now - min(now, nanos(trash)) + 1)
}

// served yields the lives whose trash period has passed or that have none, and that this site has not released.
func served(r kv.Reader, trash time.Duration) iter.Seq2[*stored, *life] {
	return func(yield func(*stored, *life) bool) {
		passed := r.Scan(table.TrashIndex.Key().Number(min(nanos(trash), 1)), trashBoundary(r, trash))
		for _, rows := range []iter.Seq2[[]byte, []byte]{table.SpentIndex.Key().All(r), passed} {
			for k, id := range rows {
				if s := load(r, record.ID(id)); !yield(s, s.life(table.LastDot(k))) {
					return
				}
			}
		}
	}
}

// Due returns a batch of the lives that this site can release now.
func (tr *Trash) Due(r kv.Reader, trash time.Duration) []record.Dot {
	now := table.LoadState(r)
	if !now.Synced && tr.obeys(ruleSyncFirst) {
		return nil
	}
	var due []record.Dot
	view := tr.viewer(r)
	isDue := func(s *stored, l *life) bool {
		return l.expired() && !l.releasedBy(tr.Site) && tr.holdback(view, &now, s, l, trash) == ""
	}
	for _, l := range tr.ancestorsFirst(r, tr.limits.batch, served(r, trash), isDue) {
		due = append(due, l.born)
	}
	return due
}

// FillsBatch reports whether more lives may be due than Due has returned.
func (tr *Trash) FillsBatch(due []record.Dot) bool { return len(due) == tr.limits.batch }

// Obstacle is why a site has not released an expiry.
type Obstacle string

// The obstacles, in the order in which they are checked.
const (
	Served      Obstacle = "trash period since its disk was last served"
	InTrash     Obstacle = "trash period"
	Floor       Obstacle = "the floor needs it"
	Locked      Obstacle = "its lock has not ended at this site"
	NotSynced   Obstacle = "site has not heard from every member since it restarted"
	InUse       Obstacle = "in use by a backup, restore or transfer"
	Doubted     Obstacle = "the policies must judge it again"
	NoSuccessor Obstacle = "its successor is not listed here"
)

// obstacle returns why this site cannot release an expired life now, or "".
func (tr *Trash) obstacle(view *viewer, now *table.State, s *stored, l *life, trash time.Duration) Obstacle {
	switch r := view.r; {
	case guestLeft(r, now, s.id, trash) > 0:
		return Served
	case trashLeft(now, l, trash) > 0 && !s.spent(l):
		if prolonged(r, l.Born) {
			return Floor
		}
		return InTrash
	case s.expired() && locked(r, s):
		return Locked
	case !now.Synced && tr.obeys(ruleSyncFirst):
		return NotSynced
	case tr.obeys(rulePins) && tr.pinned(r, s.id):
		return InUse
	case doubted(r, s, l):
		return Doubted
	case tr.obeys(ruleSuccessor) && s.expired() && !view.succeeded(s, l.Successors) && !view.makesRoom(s):
		return NoSuccessor
	}
	return ""
}

// holdback returns why this site does not release an expired life of its own accord, or "". Beyond the obstacles,
// it keeps a snapshot whose expiry a checkpoint has dropped, for as long as that may have to be rescued.
func (tr *Trash) holdback(view *viewer, now *table.State, s *stored, l *life, trash time.Duration) Obstacle {
	obstacle := tr.obstacle(view, now, s, l, trash)
	if obstacle == "" && l.Abandoned && view.mayNeedRescue(s) {
		return NoSuccessor
	}
	return obstacle
}

// mayNeedRescue reports whether a snapshot is its job's lastAbandoned, if each one that no site stands by is missing.
func (v *viewer) mayNeedRescue(s *stored) bool {
	job := jobOf(s)
	last, asked := v.rescues[job]
	if !asked {
		agreed := v.Mesh.Agreement(v.r)
		last = v.lastAbandoned(job, func(e *Entry) bool {
			return !e.Expired() && !slices.ContainsFunc(load(v.r, e.ID).Claims, func(c claim) bool {
				return slices.Contains(e.Sites, c.Site) && standsBy(agreed, c)
			})
		})
		remember(&v.rescues, job, last)
	}
	return last != nil && last.id == s.id
}

// standsBy reports whether a site's present log has seen its claim. Until then the claim
// may be from before a rollback, even if the site is synced with all the members that it knows of.
func standsBy(a *members.Agreement, c claim) bool {
	return len(a.LackingAmong([]string{c.Site}, c.Stamp.At)) == 0
}

func trashLeft(now *table.State, l *life, trash time.Duration) time.Duration {
	if l.Since == 0 {
		return trash
	}
	return max(0, trash-duration(now.Elapsed-l.Since))
}

// Release releases those of the lives, as Due returned them, that still have no obstacle.
func (tr *Trash) Release(tx kv.Tx, lives []record.Dot, trash time.Duration) {
	readLivesAhead(tx, lives)
	now, view := table.LoadState(tx), tr.viewer(tx)
	var released []record.Dot
	for _, born := range lives {
		s := loadLife(tx, born)
		if s == nil {
			continue
		}
		if l := s.life(born); !l.expired() || l.releasedBy(tr.Site) || tr.obstacle(view, &now, s, l, trash) != "" {
			continue
		}
		released = append(released, born)
		view.passShortCutOn(tx, s)
		tr.log.letGo(tx, &s.snapshot)
	}
	u := tr.log.begin(tx)
	appendBatches(u, released, func(batch []record.Dot) record.Body { return record.Body{Release: batch} })
	u.finish()
}

// Expiries returns the lives of those of the snapshots that are in the trash, for
// a Release ahead of time. It refuses them all if one has not expired.
func (tr *Trash) Expiries(r kv.Reader, ids []record.ID) ([]record.Dot, error) {
	var lives []record.Dot
	for _, id := range with(ids) {
		s := load(r, id)
		if s == nil {
			continue
		}
		if !s.expired() {
			return nil, rpc.Errorf(rpc.Conflict, "snapshot %s is not in the trash at %s: forget it first", id.Short(), tr.Site)
		}
		for _, l := range s.Lives {
			lives = append(lives, l.Born)
		}
	}
	return lives, nil
}

func (u *update) applyRelease(r *record.Record) {
	for _, born := range r.Body.Release {
		u.changeLife(born, func(s *stored, l *life) {
			if l.expired() {
				l.Releases = append(l.Releases, release{Site: r.Site, At: r.At})
				if u.keeps(s.snapshot.Host) || !u.stranded(u.viewer(u.tx), s) { // Its own release may rest on a listing that has proved wrong.
					u.endIfReleased(s, l)
				}
			}
		})
	}
}

// endIfReleased removes a life if no site can still revive the snapshot on the strength of it.
func (u *update) endIfReleased(s *stored, l *life) {
	if u.released(l) {
		u.end(s, l)
	}
}

func (u *update) released(l *life) bool {
	return l.releasedBy(u.Site) && (l.Abandoned || u.mayFree() && len(u.waitingFor(u.agreement(), l)) == 0)
}

// mayFree reports whether this site knows of every log that it has ever
// acknowledged, and so of every site that may yet revive a snapshot.
func (u *update) mayFree() bool {
	return (u.Synced || !u.obeys(ruleSyncFirst)) && len(u.agreement().Members()) > 0
}

// end removes a life, and leaves a note of it for the next checkpoint.
func (u *update) end(s *stored, l *life) {
	born := l.Born
	if !l.Abandoned {
		u.tx.Set(table.Gone.Key().Dot(born), nil)
		u.History.Gone++
	}
	u.History.Lives--
	u.dropPolicyExpiry(s, born)
	u.dropForget(s, born)
	if prolonged(u.tx, born) {
		u.tx.Delete(table.Prolonged.Key().Dot(born))
	}
	if _, was := u.tx.Get(table.StandIns.Key().Dot(born)); was {
		u.tx.Delete(table.StandIns.Key().Dot(born))
	}
	if _, was := u.tx.Get(table.Guests.Key().ID(s.id)); was && len(s.Lives) == 1 {
		u.tx.Delete(table.Guests.Key().ID(s.id))
	}
	u.passExposureOn(s, born)
	s.lastSuccessors = l.Successors
	s.Lives = slices.DeleteFunc(s.Lives, func(l life) bool { return l.Born == born })
}

// reap continues the pass that looks for lives which an acknowledgement or a
// retirement, rather than a release, has let go.
func (u *update) reap() {
	// A site that may not free yet, as while it is rebuilt, would pass over the same
	// lives again and again. The Seen record with which that ends starts a new pass.
	if u.Reap == nil || !u.mayFree() {
		u.Reap = nil
		return
	}
	from, most := u.Reap, u.step(u.tx)
	rows := table.Take(u.tx.Scan(from, kv.PrefixEnd(table.ReleasedIndex.Key())), most)
	u.Reap = nil
	if len(rows) == most {
		u.Reap = table.After(rows[len(rows)-1].Key)
	}
	oneByOne := kv.Format(u.tx) < 5 // as release 0.4 judges them
	view := u.viewer(u.tx)
	batch := u.ancestorsFirst(u.tx, most, livesIn(u.tx, each(rows)), func(s *stored, l *life) bool { return oneByOne || u.released(l) && !u.stranded(view, s) })
	if !oneByOne && len(batch) == most { // Ancestors may have taken the place of some rows.
		u.Reap = from
	}
	for _, released := range batch {
		s, born := u.edit(load(u.tx, released.id)), released.born
		if oneByOne && u.stranded(u.viewer(u.tx), s) {
			continue
		}
		lives := len(s.Lives)
		u.endIfReleased(s, s.life(born))
		if len(s.Lives) < lives {
			u.save(s)
		}
	}
}

// stranded reports whether a snapshot's releases date from before a rollback that took its successors. It is then Stranded.
func (u *update) stranded(view *viewer, s *stored) bool {
	return !u.old.FreeUnreplaced && s.Listed && s.expired() && !view.plainlyReplaced(s) && !view.replaced(s)
}

// Trashed is an expired snapshot that has not been freed.
type Trashed struct {
	Entry
	// WaitingFor are the sites whose release or acknowledgement is missing here.
	WaitingFor []string
	// Obstacle is why this site has not released it, or "".
	Obstacle Obstacle
	// Left is the rest of this site's trash period.
	Left time.Duration
	// Position is where After continues after this snapshot.
	Position []byte
}

// All yields the expired snapshots that have not been freed, given the site's trash period.
func (tr *Trash) All(r kv.Reader, trash time.Duration) iter.Seq[Trashed] {
	return tr.describe(r, trash, func(yield func(*stored) bool) {
		for _, index := range []table.Table{table.ReleasedIndex, table.TrashIndex} {
			for k, id := range index.Key().All(r) {
				if s := load(r, record.ID(id)); s.Lives[0].Born == table.LastDot(k) && !yield(s) {
					return
				}
			}
		}
	})
}

// describe yields those of some snapshots that are in the trash.
func (tr *Trash) describe(r kv.Reader, trash time.Duration, snapshots iter.Seq[*stored]) iter.Seq[Trashed] {
	return func(yield func(Trashed) bool) {
		now, view, agreed := table.LoadState(r), tr.viewer(r), tr.Mesh.Agreement(r)
		for s := range snapshots {
			if !s.trashed() {
				continue
			}
			t := Trashed{Entry: view.entry(s), WaitingFor: tr.waitingForAll(agreed, &now, s), Position: append([]byte{positionMark}, s.id[:]...)}
			for i := range s.Lives {
				l := &s.Lives[i]
				if !l.releasedBy(tr.Site) {
					t.Left = max(t.Left, trashLeft(&now, l, trash), guestLeft(r, &now, s.id, trash))
					t.Obstacle = cmp.Or(t.Obstacle, tr.holdback(view, &now, s, l, trash))
				}
			}
			if t.Obstacle == Floor {
				t.Left = 0 // The period that it has now need not be its last.
			}
			if !yield(t) {
				return
			}
		}
	}
}
