package testrestore

import (
	"cmp"
	"context"
	"hash/fnv"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	scheduleTopic = "test-restore/1/schedule" // "" -> api.TestSchedule
	defaultEvery  = 30 * 24 * time.Hour
	leastEvery    = time.Second

	// lookEvery is the longest pause between looks for what is due, and quietFor
	// how long the site must have had no other work. A short schedule shortens both.
	lookEvery, quietFor = 10 * time.Minute, 5 * time.Minute
	// maxPostponed is how long tests wait for quiet.
	maxPostponed = 24 * time.Hour
	// restRatio keeps tests to a tenth of the time.
	restRatio = 9
	// retryAfter is how long a dataset waits for its first test, or the one after a failure, at each site in turn.
	retryAfter = time.Hour
)

func (t *Tester) setSchedule(ctx context.Context, schedule *api.TestSchedule) (*rpc.Empty, error) {
	if schedule.Every != 0 && schedule.Every < leastEvery {
		return nil, rpc.Errorf(rpc.Invalid, "tests can't be less than %v apart", leastEvery)
	}
	return nil, t.Gossip.Assign(ctx, settings.Assignment{Topic: scheduleTopic, Value: kv.Encode(schedule), Label: "the schedule of test restores"})
}

// every returns how often each dataset is to be tested, or zero. Of schedules that were set apart, the most frequent counts.
func (t *Tester) every() (every time.Duration) {
	var schedules []api.TestSchedule
	t.Group.Look(func(r kv.Reader) { schedules = settings.InForce[api.TestSchedule](r, scheduleTopic) })
	if len(schedules) == 0 {
		return defaultEvery
	}
	for _, s := range schedules {
		if every == 0 || s.Every != 0 && s.Every < every {
			every = s.Every
		}
	}
	return every
}

// Run makes the tests that are due whenever this node leads, until ctx ends.
func (t *Tester) Run(ctx context.Context) { t.Group.WhileLeader(ctx, t.lead) }

func (t *Tester) lead(ctx context.Context) {
	for last := time.Now(); wait.Sleep(ctx, 5*leastEvery); {
		every, waited := t.every(), time.Since(last)
		if every == 0 || waited < min(lookEvery, every/10) || t.Idle() < min(quietFor, every/100) && waited < min(maxPostponed, every) {
			continue
		}
		t.testDue(ctx, every)
		last = time.Now()
	}
}

// testDue tests what is due, until the site has other work.
func (t *Tester) testDue(ctx context.Context, every time.Duration) {
	var due []catalog.DatasetName
	t.Group.Look(func(r kv.Reader) { due = t.due(r, clock.Now(), every) })
	busy := t.Idle() < min(quietFor, every/100) // If it never is quiet, tests must go on regardless.
	for _, name := range due {
		var jobs []catalog.Entry
		t.Group.Look(func(r kv.Reader) {
			if e, ok := t.newest(r, name); ok && t.overdue(r, name, &e, clock.Now(), every) > 0 { // Another site may have taken it on.
				jobs = t.Catalog.Jobs(r, name)
			}
		})
		if jobs = slices.DeleteFunc(jobs, onItsWay); len(jobs) == 0 {
			continue
		}
		began := time.Now()
		if _, err := t.test(keeper.InBackground(ctx), jobs, scheduledBytes/uint64(len(jobs))); err != nil && ctx.Err() == nil {
			t.Log.Warn("a test restore could not be made", "snapshot", jobs[0].ID.Short(), "error", err)
		}
		rest := restRatio * time.Since(began)
		if !wait.Sleep(ctx, rest) || t.every() != every || !busy && t.Idle() < rest/2 {
			return
		}
	}
}

// due returns the datasets that this site should test now, the most overdue first.
func (t *Tester) due(r kv.Reader, now time.Time, every time.Duration) (names []catalog.DatasetName) {
	if rebuild.StatusOf(t.Catalog.Mesh, r).Stage != rebuild.Whole {
		return nil
	}
	overdue := map[catalog.DatasetName]time.Duration{}
	for name := range t.Catalog.Datasets(r, catalog.DatasetName{}) {
		if e, ok := t.newest(r, name); ok && !e.Snapshot.OfBucket() {
			if overdue[name] = t.overdue(r, name, &e, now, every); overdue[name] > 0 {
				names = append(names, name)
			}
		}
	}
	slices.SortStableFunc(names, func(a, b catalog.DatasetName) int { return cmp.Compare(overdue[b], overdue[a]) })
	return names
}

// overdue returns how long ago it became this site's turn to test a dataset. The
// sites that list it queue up in an order that changes with each test, so they
// share the work without talking, and one that is away delays a test only a little.
func (t *Tester) overdue(r kv.Reader, name catalog.DatasetName, newest *catalog.Entry, now time.Time, every time.Duration) time.Duration {
	record := Record(r, name)
	last, step := cmp.Or(record.Failed, record.Passed), min(retryAfter, every/10)

	var turn int
	var since time.Time
	period := step
	if last == nil {
		hash := fnv.New32()
		_, _ = hash.Write([]byte(recordKey(name))) // It never fails.
		turn = int(hash.Sum32() >> 1)
		oldest, _ := catalog.Oldest(r, name)
		since = oldest.Time
	} else {
		since, turn = last.Time, slices.Index(newest.Sites, last.Site)+1
	}
	if record.Failed == nil && last != nil {
		period, step = every-every/10, every/100
	}
	sites := max(len(newest.Sites), 1)
	place := (slices.Index(newest.Sites, t.Catalog.Site) - turn%sites + sites) % sites
	return now.Sub(since).Abs() - period - time.Duration(place)*step // A wrong clock must not put it off for years.
}
