package schedule

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	// A backup that has not been heard of for quietAfter no longer counts as running. What
	// it has offered is kept until forgetAfter, in case its site is only briefly out of reach.
	quietAfter, forgetAfter = 10 * time.Second, time.Minute
	// A commit can overtake its last offers. It waits for them no longer than lateOffer.
	lateOffer = 3 * time.Second
	// firstRetry doubles up to lastRetry while a snapshot fails. retryEach is added for each
	// pending snapshot, so that a million which fail for one cause don't take all the processors.
	firstRetry, lastRetry, retryEach = 200 * time.Millisecond, 3 * time.Second, 100 * time.Microsecond
)

// Snapshot is one that the site knows of and lacks.
type Snapshot struct {
	ID      record.ID
	Backup  record.Key
	Root    chunk.Name
	Dataset Dataset
	Job     record.Job
	Parents []record.ID
	// Order and then Time place it in its dataset.
	Order uint64
	Time  time.Time
	// Ahead says that its job still runs, and that the site lists no later snapshot of it.
	Ahead bool
	// LacksParent says that the site has yet to fetch one of its Parents.
	LacksParent bool
	// Sites are those that listed it when it became pending.
	Sites []string
	// Bytes is the size of its files.
	Bytes int64
	// MadeAt is the site that took the backup, and Cost the bytes on the wire of what was new there.
	MadeAt string
	Cost   int64
	// Unbounded says that the site may lack far more than Cost, since it will not get a parent or is being rebuilt.
	Unbounded bool
	// Cumulative says that it holds all that its job's earlier snapshots do, as a bucket's seal does.
	Cumulative bool
	// Growth is how much larger such a snapshot is than its parents, in bytes.
	Growth int64
}

// stage says who is responsible for moving a transfer on.
type stage uint8

const (
	offered stage = iota // its backup has not committed
	queued               // it waits for others of its dataset
	active               // it is being checked or fetched
	resting              // it has failed and waits for a timer, or is shelved
	parked               // no site in reach has it
	gone
)

// Transfer is the fetching of one snapshot, from its backup's first offer until it is listed.
// A caller may read the exported fields whenever it may call the Scheduler.
type Transfer struct {
	// Snapshot has only its Backup until the commit is known.
	Snapshot
	// Arrived is when that was.
	Arrived time.Time
	// Since is what the caller gave with the first offer.
	Since uint64
	// Failures counts the tries that failed with a holder in reach.
	Failures int
	// Node is the caller's note of the node that should check it.
	Node uint64
	// Resume is where its next check continues.
	Resume Resume
	// Early says that its check should not wait for chunks that are on their way.
	Early bool

	of       *job
	stage    stage
	class    class
	sequence uint64
	// jitter is random, and below one.
	jitter float64
	// origin is the site that offered it, if one did, and heard when that last spoke of it.
	origin string
	heard  time.Time
	// missed says that what it lacks beyond its offers is from earlier nights. See wasMissed.
	missed bool
	// offeredBytes and fetchedSize sum the Size of its offers and of its segments that have come.
	offeredBytes, fetchedSize int64
	// entered says that the night's account has it. arrivedEarly is what came before that.
	entered      bool
	arrivedEarly int64
	// holders are the sites that list it. lost says that there are known to be none.
	holders      []string
	lost         bool
	preparations preparations
	// baseless says that the site lacks a parent which the scheduler does not hold.
	baseless bool
	// sides are the stretches of history that wait for it.
	sides [][]*Transfer

	// sized says that need is known: the bytes that it lacked when it took its place.
	// found is those that checks have asked for since.
	sized       bool
	need, found int64
	// covered counts the other snapshots of its backlog, as of when it began to lead.
	covered int64
	step
	// hasTurn says that it took its dataset's turn in a round.
	hasTurn bool
	// planned says that a check has asked for segments, so that offers add nothing.
	planned bool
	// planning says that the last check asked for a plan instead. described is the bytes of files that its pages have told of.
	planning  bool
	described int64
	// lateOffers says that offers have come since that check, so the plan may not be needed.
	lateOffers bool
	// planFailed says that a page has failed since it started.
	planFailed bool
	// page counts the checks and the pages of plans that have asked for segments, and dataPages only the checks.
	page, dataPages int
	// errand is nil unless Errand made it.
	errand chan struct{}
	// admitted says that it goes on while the site has no room for copies.
	admitted bool
	// passes counts the checks in a row that have started over and found chunks missing.
	passes int
	// check is the queue in which it waits for a check, or has one if checking. outdated
	// says that offers have come since that began.
	check              *checkQueue
	checking, outdated bool
	// recheck says that a check is due although segments are under way.
	recheck bool
	// asleep says that its segments were dropped for lack of memory.
	asleep bool
	// reserve is the names that it had then. From its waking until its check they count against reserved.
	reserve  int
	reserved *budget

	segments orderedSet[*Segment]
	// waiting is the expected bytes of those that have not started. moved is when one last started or arrived, or a check ended.
	waiting int64
	moved   time.Time
	// stuck says that nothing has arrived since passStuck saw it wait for a check or a link.
	stuck bool
	// names is the weight of those that checks have asked for.
	names int
	// budget is the one that those names count against.
	budget *budget
	yield  yield
}

func (s *Scheduler) newTransfer(backup record.Key) *Transfer {
	s.sequence++
	t := &Transfer{Snapshot: Snapshot{Backup: backup}, class: running, sequence: s.sequence, jitter: s.random.Float64()}
	s.byBackup[backup] = t
	return t
}

// Offered reports whether the transfer's backup was heard to run.
func (t *Transfer) Offered() bool { return t.origin != "" }

// Origin returns the site that offered it, or "".
func (t *Transfer) Origin() string { return t.origin }

// isAt reports whether a site is thought to have the snapshot.
func (t *Transfer) isAt(site string) bool {
	if t.holders != nil {
		return slices.Contains(t.holders, site)
	}
	return site == t.origin || slices.Contains(t.Sites, site)
}

// each divides a need among the snapshots that the transfer stands for. By its whole need, a bucket
// that had waited would fall further back with each write. journal/bucket-speed.md has the figures.
func (t *Transfer) each(need int64) int64 {
	const mostCovered = 64 // A backlog of days must not pass for small.
	return t.whole(need) / min(1+t.covered, mostCovered)
}

// rank orders the transfers of a class. Each site blurs it differently, or all would ask
// a slow origin for the same small snapshot at once, and have nothing to trade.
func (t *Transfer) rank() int64 {
	if t.errand != nil || t.admitted {
		return -1
	}
	switch t.class {
	case thisRound, nextRound:
		each := t.each(t.need)
		return each + int64(float64(each)*t.jitter/5)
	case running:
		return int64(t.jitter * (1 << 30))
	}
	return 0
}

func (t *Transfer) before(other *Transfer) bool {
	return cmp.Or(cmp.Compare(t.class, other.class), cmp.Compare(t.rank(), other.rank()), cmp.Compare(t.sequence, other.sequence)) < 0
}

func byAge(a, b *Transfer) int { return cmp.Or(cmp.Compare(a.Order, b.Order), a.Time.Compare(b.Time)) }

// TakesOffers reports whether there is memory for more. The others should keep theirs until there is.
func (s *Scheduler) TakesOffers() bool { return s.memory.offered.used < s.memory.offered.limit }

// Offer queues a segment of a running backup. It returns the transfer if that makes its present check pointless.
func (s *Scheduler) Offer(now time.Time, backup record.Key, since uint64, w Want, from Source) (outdated *Transfer) {
	t := s.byBackup[backup]
	if t == nil {
		t = s.newTransfer(backup)
		t.Since = since
		s.uncommitted.add(t)
	}
	t.origin, t.heard = from.Site, now
	if t.stage != offered && (t.planned || s.trickles(now, t, from) || t.of.latest() != t && t.stage != active) {
		return nil
	}
	s.night.offered(now, t, int64(w.Size))
	s.hold(s.add(t, w, &s.memory.offered), from)
	t.outdated, t.lateOffers = t.checking, t.planning
	if t.outdated {
		return t
	}
	return nil
}

// trickles reports whether a committed snapshot's offers come so slowly that a plan from another site is sooner had.
func (s *Scheduler) trickles(now time.Time, t *Transfer, from Source) bool {
	return now.Sub(t.Arrived) > lateOffer || s.VerySlow(now, s.Link(from.Site), smallNeed/4)
}

// StillRunning notes that a backup's site has said so.
func (s *Scheduler) StillRunning(now time.Time, backup record.Key) {
	if t := s.byBackup[backup]; t != nil {
		t.heard = now
	}
}

// AwaitsCommit returns the transfer of a running backup if all that it has offered has arrived, and otherwise nil.
func (s *Scheduler) AwaitsCommit(backup record.Key) *Transfer {
	if t := s.byBackup[backup]; t != nil && t.stage == offered && t.segments.len() == 0 {
		return t
	}
	return nil
}

// Receiving reports whether chunks are arriving. If some have that no snapshot in the
// catalog may refer to, since is the least that was given with their offers, and else limit.
func (s *Scheduler) Receiving(now time.Time, limit uint64) (since uint64, receiving bool) {
	since = limit
	for t := range s.busy.keys() {
		if receiving = t.errand == nil; receiving {
			break
		}
	}
	for t := range s.uncommitted.keys() {
		if now.Sub(t.heard) < quietAfter {
			since, receiving = min(since, t.Since), true
		}
	}
	return since, receiving
}

// Pending adds snapshots. Those that the catalog brought together should be added together.
func (s *Scheduler) Pending(now time.Time, snapshots ...Snapshot) {
	var added []*Transfer
	for _, snapshot := range snapshots {
		if old := s.byID.get(snapshot.ID); old != nil { // It has been listed and lost again, or undeleted.
			s.finish(now, old, false)
		}
		t := s.admit(now, snapshot)
		if !t.Offered() {
			s.lastMissed = now
		}
		s.night.heardOf(now, max(t.Cost-t.offeredBytes, 0))
		added = append(added, t)
	}
	s.line(now, added)
}

// admit holds a snapshot that is not held. line must follow.
func (s *Scheduler) admit(now time.Time, snapshot Snapshot) *Transfer {
	t := s.byBackup[snapshot.Backup]
	if !s.uncommitted.has(t) { // One backup may have been committed at two sites.
		t = s.newTransfer(snapshot.Backup)
	}
	t.Snapshot, t.Arrived = snapshot, now
	s.byID.put(snapshot.ID, t)
	s.uncommitted.delete(t)
	s.join(now, t)
	return t
}

// line queues the transfers that were admitted together.
func (s *Scheduler) line(now time.Time, added []*Transfer) {
	for _, t := range added {
		t.baseless = t.LacksParent && !slices.ContainsFunc(t.Parents, s.Has)
		t.missed = s.wasMissed(now, t)
	}
	s.enqueue(now, added...)
}

// Has reports whether a snapshot is pending.
func (s *Scheduler) Has(id record.ID) bool { return s.byID.get(id) != nil }

// Hurry puts a pending snapshot before all others.
func (s *Scheduler) Hurry(id record.ID) {
	if t := s.byID.get(id); t != nil && t.class != urgent {
		s.leave(t)
		s.reclass(t, urgent, t.need)
		s.activate(t)
	}
}

// Drop forgets a snapshot that the site has come to list, or else no longer wants.
func (s *Scheduler) Drop(now time.Time, t *Transfer, listed bool) { s.finish(now, t, listed) }

// Holders notes the sites that list a snapshot.
func (s *Scheduler) Holders(t *Transfer, sites []string) {
	for _, site := range sites {
		if !slices.Contains(t.holders, site) {
			for seg := range t.segments.keys() {
				s.hold(seg, Source{Site: site})
			}
		}
	}
	for _, site := range t.holders {
		if !slices.Contains(sites, site) {
			for seg := range t.segments.keys() {
				s.withdraw(seg, site)
			}
		}
	}
	t.holders, t.lost = sites, len(sites) == 0
}

// Fetching yields the snapshots that have segments to fetch or are shelved, and so would gain by further holders.
func (s *Scheduler) Fetching() iter.Seq[*Transfer] {
	return func(yield func(*Transfer) bool) {
		for t := range s.busy.keys() {
			if t.stage != offered && t.stage != gone && t.errand == nil && !yield(t) {
				return
			}
		}
		for t := range s.shelved.keys() {
			if t.stage == resting && !yield(t) {
				return
			}
		}
	}
}

// Parked yields the snapshots that no site in reach had. They wait for Wake.
func (s *Scheduler) Parked() iter.Seq[*Transfer] { return s.parked.keys() }

// Wake has parked snapshots tried again.
func (s *Scheduler) Wake(now time.Time, transfers ...*Transfer) {
	s.enqueue(now, slices.DeleteFunc(slices.Clone(transfers), func(t *Transfer) bool { return t.stage != parked })...)
}

// Recheck has all that waits for a link, or for a holder, checked again at once. One that waits for its turn
// is checked when that comes, even if segments that it asked for earlier are still under way.
func (s *Scheduler) Recheck(now time.Time) {
	s.Wake(now, slices.Collect(s.Parked())...)
	s.retryLeftOut()
	for _, t := range s.byID.all() {
		t.recheck, t.outdated = t.stage == active || t.segments.len() > 0, t.checking
		if t.stage == active {
			t.asleep, t.planned, t.passes, t.Resume = false, false, 0, Resume{}
			s.dropWaiting(t)
			s.advance(t)
		}
	}
}

func (s *Scheduler) activate(t *Transfer) {
	s.parked.delete(t)
	t.stage = active
	s.advance(t)
}

// stop ends the work on a transfer, but for the segments that are under way.
func (s *Scheduler) stop(t *Transfer, next stage) {
	s.leave(t)
	t.stage, t.sized, t.planned, t.passes, t.Resume = next, false, false, 0, Resume{}
	t.planning, t.planFailed, t.described = false, false, 0
	s.dropWaiting(t)
}

// fail sets a transfer aside, for a while or until it is woken.
func (s *Scheduler) fail(now time.Time, t *Transfer, next stage) {
	s.stop(t, next)
	s.steer(now, t.of)
	if next == parked {
		s.parked.add(t)
		return
	}
	pause := min(firstRetry<<min(t.Failures, 20), lastRetry+time.Duration(s.byID.len())*retryEach)
	t.Failures++
	s.at(now.Add(pause), func(now time.Time) {
		if t.stage == resting {
			s.enqueue(now, t)
		}
	})
}

// finish forgets a transfer.
func (s *Scheduler) finish(now time.Time, t *Transfer, listed bool) {
	if t.stage == gone {
		return
	}
	if t.of != nil {
		s.part(t, listed)
		defer s.steer(now, t.of)
	}
	s.stop(t, gone)
	s.parked.delete(t)
	s.uncommitted.delete(t)
	s.byID.delete(t.ID)
	if s.byBackup[t.Backup] == t {
		delete(s.byBackup, t.Backup)
	}
}

// sweep drops what no site in reach can serve. A snapshot's next check then finds that it has no holder.
func (s *Scheduler) sweep(now time.Time) {
	for t := range s.busy.keys() {
		for seg := range t.segments.keys() {
			if t.stage != offered && seg.state == waiting && seg.Body == nil && !seg.servable() {
				s.remove(seg)
			}
		}
	}
	for t := range s.uncommitted.keys() {
		if now.Sub(t.heard) < forgetAfter {
			continue
		}
		if t.segments.len() > 0 {
			s.Link(t.origin).epoch++
		}
		s.finish(now, t, false)
	}
	for _, l := range s.links {
		l.compact()
	}
}
