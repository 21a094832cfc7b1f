package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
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
	// Batch is nil unless BatchErrand made it.
	Batch *Batch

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
	// errand is nil unless Errand or BatchErrand made it.
	errand chan struct{}
	// batch, unless nil, stands in for its first check. alone says that it joins none before it is stopped.
	batch *Batch
	alone bool
	// failedBatches counts those that could not bring it, and barredUntil is when it may join another.
	failedBatches int
	barredUntil   time.Time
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
	if t.IsErrand() || t.admitted {
		return -1
	}
	switch {
	case t.class.leads():
		each := t.each(t.need)
		return each + int64(float64(each)*t.jitter/5)
	case t.class == running:
		return int64(t.jitter * (1 << 30))
	}
	return 0
}

// leads reports whether the class is one of those of a job's newest snapshots.
func (c class) leads() bool { return c == thisRound || c == nextRound || c == late }

func (t *Transfer) before(other *Transfer) bool {
	return cmp.Or(cmp.Compare(t.class, other.class), cmp.Compare(t.rank(), other.rank()), cmp.Compare(t.sequence, other.sequence)) < 0
}

func byAge(a, b *Transfer) int { return cmp.Or(cmp.Compare(a.Order, b.Order), a.Time.Compare(b.Time)) }
