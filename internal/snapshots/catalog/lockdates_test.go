package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// These tests set policies as sites do until all have format 6 on.

// locksFor sets such a policy that locks for so many hours, at an hour by the site's clock.
func (l locker) locksFor(hours, clock int) {
	l.setsPolicy(fmt.Appendf(nil, `{"hosts": ["*"], "lock_s": %d}`, 3600*hours), clock)
}

func (l locker) setsPolicy(value []byte, clock int) {
	err := settings.Assign(l.Log, l.Disk, settings.Assignment{
		Topic: catalog.PolicyTopic, Name: "p", Value: value, Retains: true,
		Try: settings.Try{Key: record.NewKey()}, Date: atHour(clock).UnixMilli(),
	})
	if err != nil {
		l.t.Fatal(err)
	}
}

func TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade(t *testing.T) {
	longest := string(kv.Encode(2 * time.Hour))
	large := func(hours int) []byte {
		return fmt.Appendf(nil, `{"hosts": [%s"web"], "lock_s": %d}`, strings.Repeat(`"another",`, 6500), 3600*hours)
	}
	for name, c := range map[string]struct {
		// Site a commits and forgets a snapshot between the two, at hour 0. No site hears of another until the end.
		before, after func(a, b locker)
		hours         int
	}{
		"set later at its site, by a slow clock": {after: func(a, _ locker) { a.locksFor(10, -5) }},
		"set later at another":                   {after: func(_, b locker) { b.locksFor(10, 5) }},
		"set earlier at another":                 {before: func(_, b locker) { b.locksFor(10, -5) }, hours: 10},
		"and lengthened later": {
			before: func(_, b locker) { b.locksFor(10, -5) }, hours: 10,
			after: func(_, b locker) {
				for hour := range 40 {
					b.locksFor(99, 1+hour)
				}
			},
		},
		"and set again and again": {
			before: func(_, b locker) { b.locksFor(0, -9); b.locksFor(10, -5) }, hours: 10,
			after: func(_, b locker) {
				for hour := range 40 {
					b.locksFor(10+hour/20, 1+hour)
				}
			},
		},
		"and changed more often than is remembered": {
			before: func(_, b locker) { b.locksFor(0, -9); b.locksFor(50, -5) }, hours: 25, // the oldest length that is remembered
			after: func(_, b locker) {
				for hour := range 40 {
					b.locksFor(49-hour, 1+hour)
				}
			},
		},
		"and shortened later": {before: func(_, b locker) { b.locksFor(10, -5) }, after: func(_, b locker) { b.locksFor(1, 5) }, hours: 10},
		"and removed later":   {before: func(_, b locker) { b.locksFor(10, -5) }, after: func(_, b locker) { b.setsPolicy(nil, 5) }, hours: 10},
		"and removed later, with nearly as many hosts as fit": {
			before: func(_, b locker) { b.setsPolicy(large(10), -5) }, hours: 10,
			after: func(_, b locker) { b.setsPolicy(large(1), 4); b.setsPolicy(nil, 5) },
		},
		"and removed on both sides": {
			before: func(a, b locker) { b.locksFor(10, -5); catalogtest.Talk(a.Site, b.Site); a.setsPolicy(nil, -1) },
			after:  func(_, b locker) { b.setsPolicy(nil, 5) },
		},
		"and removed later, beside an edit that never knew of it": {
			before: func(a, b locker) { a.locksFor(0, -9); b.locksFor(10, -5) }, hours: 10,
			after: func(_, b locker) { b.setsPolicy(nil, 5) },
		},
		"and removed and set anew": {
			before: func(_, b locker) { b.locksFor(10, -5) }, after: func(_, b locker) { b.setsPolicy(nil, 5); b.locksFor(99, 6) }, hours: 10,
		},
		"and removed earlier":                      {before: func(_, b locker) { b.locksFor(10, -5); b.setsPolicy(nil, -4) }, after: func(_, b locker) { b.locksFor(10, 5) }},
		"and known to be removed, by a fast clock": {before: func(a, b locker) { b.locksFor(10, -5); b.setsPolicy(nil, 5); catalogtest.Talk(a.Site, b.Site) }},
		"removed at its site, by a fast clock":     {before: func(a, _ locker) { a.locksFor(10, -5); a.setsPolicy(nil, 5) }},
		"too long at its site":                     {before: func(a, _ locker) { a.Set(catalog.LongestLockTopic, "", longest); a.locksFor(10, -5) }, hours: 2},
		"too long at another":                      {before: func(_, b locker) { b.Set(catalog.LongestLockTopic, "", longest); b.locksFor(10, -5) }, hours: 2},
	} {
		a, b, third, talk := lockers(t)
		if c.before != nil {
			c.before(a, b)
		}
		id := a.commit("web")
		if _ = a.Lives.Forget(a.Disk, id); c.after != nil {
			c.after(a, b)
		}
		talk()
		for _, site := range []locker{a, b, third} {
			if e := site.entry(id); e.Expired() != (c.hours == 0) || e.LockedUntil.IsZero() != e.Expired() || !e.Expired() && !e.LockedUntil.Equal(atHour(c.hours)) {
				t.Errorf("%s: at %s it is locked until %s, and has expired: %t", name, site.Catalog.Site, e.LockedUntil, e.Expired())
			}
		}
	}
}

func TestAPolicyKeepsOnlyTheEarlierValuesThatItRemembers(t *testing.T) {
	a, _, _, _ := lockers(t)
	for hour := range 40 {
		a.locksFor(hour, hour)
	}
	if kept := slices.Collect(settings.All(a.Disk, "catalog/1/earlier")); len(kept) != 16 {
		t.Errorf("it keeps %d", len(kept))
	}
}

func TestWhateverTakesASnapshotFromTheTrashCountsAsAnUndelete(t *testing.T) {
	for name, keep := range map[string]func(locker, record.ID){
		"lock": func(l locker, id record.ID) { l.lock(id, 0, 1) },
		"hold": func(l locker, id record.ID) { _ = l.Lives.Hold(l.Disk, id) },
	} {
		a, b, _, talk := lockers(t)
		trashed, kept := a.commit("web"), a.commit("db")
		a.forgets(trashed, true)
		keep(a, trashed)
		keep(a, kept)
		if talk(); b.entry(trashed).Undeleted == 0 || b.entry(kept).Undeleted != 0 {
			t.Errorf("after a %s, the two were undeleted at %s and %s", name, b.entry(trashed).Undeleted, b.entry(kept).Undeleted)
		}
	}
}

func TestARolledBackSiteLocksWhatComesDuringItsReplay(t *testing.T) {
	for name, c := range map[string]struct {
		policyAt int
		restarts bool
		locked   bool
	}{
		"set before the backup":         {policyAt: -5, locked: true},
		"set before it, and a restart":  {policyAt: -5, restarts: true, locked: true},
		"set after the backup was made": {policyAt: 5},
	} {
		a, b, third, talk := lockers(t)
		old := b.Disk.Clone()
		b.commit("db")
		talk()
		b.StartOn(old)
		if b.locksFor(10, c.policyAt); c.restarts {
			b.StartOn(b.Disk)
		}
		id := a.commit("web")
		catalogtest.Talk(b.Site, a.Site)
		talk()
		for _, site := range []locker{a, b, third} {
			if until := site.entry(id).LockedUntil; until.Equal(atHour(10)) != c.locked || until.IsZero() == c.locked {
				t.Errorf("%s: at %s it is locked until %s", name, site.Catalog.Site, until)
			}
		}
	}
}

func TestALongestLockThatIsRaisedLaterLengthensNoLockInAReplay(t *testing.T) {
	a, b, third, talk := lockers(t)
	allows := func(longest time.Duration) {
		err := settings.Assign(a.Log, a.Disk, settings.Assignment{Topic: catalog.LongestLockTopic, Value: kv.Encode(longest), Try: settings.Try{Key: record.NewKey()}})
		if err != nil {
			t.Fatal(err)
		}
	}
	allows(2 * time.Hour)
	b.locksFor(10, -5)
	talk()
	old := b.Disk.Clone()
	b.commit("db")
	id := a.commit("web")
	talk()
	allows(99 * time.Hour)
	talk()
	b.StartOn(old)
	talk()
	for _, site := range []locker{a, b, third} {
		if until := site.entry(id).LockedUntil; !until.Equal(atHour(2)) {
			t.Errorf("at %s it is locked until %s", site.Catalog.Site, until)
		}
	}
}

func TestAReplayLocksNothingThatWasMadeAfterThePolicyHadLostItsLock(t *testing.T) {
	a, b, third, talk := lockers(t)
	b.locksFor(10, -9)
	talk()
	old := b.Disk.Clone()
	b.setsPolicy([]byte(`{"hosts": ["*"], "keep_last": 100}`), -5)
	talk()
	id := a.commit("web")
	talk()
	b.setsPolicy([]byte(`{"hosts": ["*"], "keep_last": 200}`), 2)
	talk()
	b.StartOn(old)
	b.setsPolicy([]byte(`{"hosts": ["*"], "keep_last": 200}`), 5)
	talk()
	for _, site := range []locker{a, b, third} {
		if until := site.entry(id).LockedUntil; !until.IsZero() {
			t.Errorf("at %s it is locked until %s", site.Catalog.Site, until)
		}
	}
}

func TestAReplayLocksNothingByALockThatALostRecordHadTakenBack(t *testing.T) {
	a, b, third, talk := lockers(t)
	b.locksFor(10, -9)
	old := b.Disk.Clone()
	b.locksFor(0, -5)
	id := a.commit("web")
	talk()
	b.StartOn(old)
	talk()
	for _, site := range []locker{a, b, third} {
		if until := site.entry(id).LockedUntil; !until.IsZero() {
			t.Errorf("at %s it is locked until %s", site.Catalog.Site, until)
		}
	}
}

func TestAReplayLocksNothingThatTheSiteHadJudgedBeforeItsRollback(t *testing.T) {
	a, b, third, talk := lockers(t)
	b.locksFor(10, -9)
	old := b.Disk.Clone()
	b.locksFor(0, -5)
	fetched, own := a.commit("web"), b.commit("db")
	talk()
	b.Listings.List(b.Disk, fetched)
	talk()
	b.StartOn(old)
	b.locksFor(0, 5)
	talk()
	for _, site := range []locker{a, b, third} {
		for _, id := range []record.ID{fetched, own} {
			if e := site.entry(id); !e.LockedUntil.IsZero() {
				t.Errorf("at %s the backup of %s is locked until %s", site.Catalog.Site, e.Snapshot.Host, e.LockedUntil)
			}
		}
	}
}

func TestAPolicyCountsForTheCommitsBehindItInOneBatch(t *testing.T) {
	a, b, maker, _ := lockers(t)
	maker.commit("before")
	b.Hear(b.Disk, maker.Site)
	b.locksFor(10, -5)
	id := maker.commit("behind")
	b.Hear(b.Disk, maker.Site)

	have := ledger.Vector(a.Disk)
	batch, _ := ledger.Missing(b.Disk, ledger.Peer{Log: ledger.Now(a.Disk).Log, Confirmed: have, Expected: have})
	batch.Steps = batch.Steps[:len(batch.Steps)-1] // The last is b's own lock.
	if err := a.Log.Receive(a.Disk, batch); err != nil {
		t.Fatal(err)
	}
	if until := a.entry(id).LockedUntil; !until.Equal(atHour(10)) {
		t.Errorf("it is locked until %s", until)
	}
}
