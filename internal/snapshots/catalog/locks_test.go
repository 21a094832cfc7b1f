package catalog_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/version"
)

// locker is a site in the tests of locks, which count time in hours.
type locker struct {
	*catalogtest.Site
	t *testing.T
	// upgrading means that the site takes some other site to lack format 6.
	upgrading bool
}

func lockers(t *testing.T) (a, b, c locker, talk func()) {
	x, y, z := catalogtest.Found(t)
	return locker{Site: x, t: t}, locker{Site: y, t: t}, locker{Site: z, t: t}, func() { catalogtest.Talk(x, y, z) }
}

func atHour(n int) time.Time { return time.Date(2030, 1, 1, n, 0, 0, 0, time.UTC) }

func (l locker) commit(host string, parents ...record.ID) record.ID {
	id, err := l.Listings.Commit(l.Disk, record.Snapshot{Host: host, Dataset: "d", Key: record.NewKey(), Time: atHour(0).Add(-time.Second), Parents: parents})
	if err != nil {
		l.t.Fatal(err)
	}
	return id
}

func (l locker) lock(id record.ID, clock, length int) {
	if err := l.Lives.Lock(l.Disk, *record.NewLock(atHour(clock), time.Duration(length)*time.Hour), id); err != nil {
		l.t.Fatal(err)
	}
}

// reads does the leader's work at a reading of its clocks.
func (l locker) reads(clock, running int) {
	now := catalog.LockTime{Version: ledger.Version(l.Disk), Clock: atHour(clock), Running: time.Duration(running) * time.Hour}
	for l.Lives.UntilLocksAreDue(l.Disk, now) == 0 {
		l.Lives.AdvanceLocks(l.Disk, now)
	}
}

func (l locker) entry(id record.ID) catalog.Entry {
	e, _ := l.Snapshots.Lookup(l.Disk, id)
	return e
}

func (l locker) forgets(id record.ID, want bool) {
	l.t.Helper()
	if err := l.Lives.Forget(l.Disk, id); err == nil != want || l.entry(id).Expired() != want {
		l.t.Fatalf("at %s, forget gave %v, and the snapshot has expired: %t", l.Catalog.Site, err, l.entry(id).Expired())
	}
}

// empties does what the recovery kit does, and reports whether that has let the snapshot go.
func (l locker) empties(id record.ID) bool {
	l.Trash.Release(l.Disk, l.Lives.Of(l.Disk, []record.ID{id}), 0)
	e, known := l.Snapshots.Lookup(l.Disk, id)
	return e.Released || !known
}

func TestALockEndsOnlyByBothClockAndRunningTime(t *testing.T) {
	for name, c := range map[string]struct {
		setAt, clock, ran int
		ended             bool
	}{
		"right clocks":                  {0, 10, 10, true},
		"a fast clock here":             {0, 9000, 9, false},
		"a slow clock here":             {0, 9, 9000, false},
		"a slow clock where it was set": {-9000, 9, 9, false},
		"the same, an hour later":       {-9000, 10, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, _, talk := lockers(t)
			id := a.commit("web")
			a.lock(id, c.setAt, 10)
			talk()
			b.reads(0, 100)
			b.reads(c.clock, 100+c.ran)
			b.forgets(id, c.ended)
		})
	}
}

func TestALockWithAFarDateEndsOnceTheSiteHasRunForTheLongestLock(t *testing.T) {
	for name, c := range map[string]struct {
		format                       version.Format
		length, longest, later, ends int
	}{
		"an ordinary lock":             {6, 10, 50, 50, 50},
		"a longest lock lowered later": {6, 10, 50, 0, 50},
		"a longest lock raised later":  {6, 10, 50, 500, 50},
		"a longest lock set apart":     {6, 10, 2, 2, 10},
		"format 5":                     {5, 10, 50, 50, 9010},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, _, talk := lockers(t)
			kv.Store(b.Disk, []byte(kv.FormatKey), c.format)
			allows := func(hours int) {
				b.Set(catalog.LongestLockTopic, "", string(kv.Encode(time.Duration(hours)*time.Hour)))
			}
			id := a.commit("web")
			allows(c.longest)
			a.lock(id, 9000, c.length)
			talk()
			b.reads(0, 0)
			allows(c.later)
			b.reads(c.ends-1, c.ends-1)
			b.forgets(id, false)
			b.reads(c.ends, c.ends)
			b.forgets(id, true)
			if wait := b.Lives.UntilLocksAreDue(b.Disk, catalog.LockTime{}); wait != math.MaxInt64 {
				t.Errorf("something of the lock is left, and due in %s", wait)
			}
		})
	}
}

func TestALockDoesNotCountFromAReadingBeforeIt(t *testing.T) {
	a, _, _, _ := lockers(t)
	id := a.commit("web")
	stale := catalog.LockTime{Version: ledger.Version(a.Disk)}
	a.lock(id, 0, 10)
	a.Lives.AdvanceLocks(a.Disk, stale)
	a.reads(50, 50)
	a.forgets(id, false)
}

func TestALockOnlyGetsLonger(t *testing.T) {
	for _, lengths := range [][2]int{{10, 2}, {2, 10}} {
		for _, reading := range [][2]int{{9, 10}, {10, 9}, {10, 10}} {
			for _, started := range []bool{false, true} {
				a, _, _, _ := lockers(t)
				id := a.commit("web")
				if a.lock(id, 0, lengths[0]); started {
					a.reads(0, 0)
				}
				a.lock(id, 0, lengths[1])
				a.reads(0, 0)
				a.reads(reading[0], reading[1])
				a.forgets(id, reading == [2]int{10, 10})
			}
		}
	}
}

func TestALockWinsOverAnExpiryThatWasMadeApart(t *testing.T) {
	a, b, c, talk := lockers(t)
	id := a.commit("web")
	talk()
	a.lock(id, 0, 10)
	b.forgets(id, true)
	b.empties(id)
	talk()
	for _, site := range []locker{a, b, c} {
		site.forgets(id, false)
	}
}

func TestAPolicyThatHasMissedALockExpiresNothing(t *testing.T) {
	a, _, _, _ := lockers(t)
	id := a.commit("web")
	plan := []catalog.Displacement{{ID: id, Successor: a.commit("web", id)}}
	a.lock(id, 0, 10)
	for want, hour := range []int{0, 10} {
		a.reads(hour, hour)
		if got := a.Lives.DisplaceKnowing(a.Disk, nil, plan); got != want {
			t.Errorf("after %d hours it expired %d", hour, got)
		}
	}
}

func TestNoSiteEndsAnothersLock(t *testing.T) {
	a, b, _, talk := lockers(t)
	id := a.commit("web")
	a.lock(id, 0, 10)
	talk()
	a.reads(0, 0)
	b.reads(0, 0)
	b.reads(10, 10)
	b.forgets(id, true)
	talk()
	if trash := slices.Collect(a.Trash.All(a.Disk, 0)); a.empties(id) || trash[0].Obstacle != catalog.Locked {
		t.Fatalf("its trash had %+v", trash)
	}
	if a.reads(10, 10); !a.empties(id) {
		t.Error("it stays after its lock")
	}
}

func TestAPolicyLocksEachSnapshotThatIsNotOlderThanIt(t *testing.T) {
	a, b, c, talk := lockers(t)
	older := a.commit("web")
	talk()
	a.Set(catalog.PolicyTopic, "p", `{"hosts": ["w*"], "lock_s": 36000}`)
	newer, apart, uncovered := a.commit("web"), b.commit("web"), a.commit("db")
	a.forgets(newer, false)
	b.forgets(apart, true)
	talk()
	c.StartOn(kv.NewMemory())
	talk()
	a.Set(catalog.PolicyTopic, "p", "")
	afterwards := a.commit("web")
	talk()
	for _, site := range []locker{a, b, c} {
		for id, free := range map[record.ID]bool{older: true, newer: false, apart: false, uncovered: true, afterwards: true} {
			site.forgets(id, free)
		}
		site.reads(0, 0)
		site.reads(10, 9)
		site.forgets(newer, false)
		site.reads(10, 10)
		site.forgets(newer, true)
		site.forgets(apart, true)
	}
}

// Otherwise an administrator could end a lock by giving up disks or retiring a site.
func TestALockBindsWhereNoSiteHasTheSnapshot(t *testing.T) {
	a, b, _, talk := lockers(t)
	id := a.commit("web")
	a.lock(id, 0, 10)
	a.Listings.Withdraw(a.Disk, id)
	talk()
	a.forgets(id, false)
	b.forgets(id, false)
}
