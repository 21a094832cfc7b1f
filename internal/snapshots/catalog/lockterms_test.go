package catalog_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/version"
)

// removal is a length of lock that stands for the removal of the policy.
const removal = -1

// assigns sets a policy that locks for so many hours, at an hour by the site's clock, as sites do from format 6 on.
func (l locker) assigns(name string, hours, clock int) {
	a := settings.Assignment{
		Topic: catalog.PolicyTopic, Name: name, Retains: true, Causal: true, CausalOnly: !l.upgrading,
		Try: settings.Try{Key: record.NewKey()}, Date: atHour(clock).UnixMilli(),
	}
	if hours != removal {
		a.Value = fmt.Appendf(nil, `{"hosts": ["w*"], "lock_s": %d}`, 3600*hours)
	}
	if err := settings.Assign(l.Log, l.Disk, a); err != nil {
		l.t.Fatal(err)
	}
}

func (l locker) sets(hours, clock int) { l.assigns("p", hours, clock) }

// converge has the sites talk, and do their background work, until nothing is left to do.
// They can prove no snapshot to be older than a policy.
func converge(sites ...locker) {
	convergeKnowing(func(record.ID, record.Dot) bool { return false }, sites...)
}

// convergeKnowing is converge among sites whose running times show which snapshots are older than the start of a policy.
func convergeKnowing(older func(record.ID, record.Dot) bool, sites ...locker) {
	var all []*catalogtest.Site
	for _, l := range sites {
		all = append(all, l.Site)
	}
	for busy := true; busy; {
		catalogtest.Talk(all...)
		busy = false
		for _, l := range sites {
			for ; l.Log.Untidy(l.Disk); busy = true {
				l.Log.Tidy(l.Disk)
			}
			busy = l.answersAges(older) || busy
		}
	}
}

// answersAges answers the site's open questions, and reports whether it had any.
func (l locker) answersAges(older func(record.ID, record.Dot) bool) bool {
	questions := l.Lives.AgeQuestions(l.Disk)
	for _, q := range questions {
		a := &catalog.AgeAnswer{Start: q.Start}
		for _, id := range q.Snapshots {
			if older(id, q.Start) {
				a.Older = append(a.Older, id)
			} else {
				a.Others = append(a.Others, id)
			}
		}
		l.Lives.AnswerAges(l.Disk, a)
	}
	return len(questions) > 0
}

// expectLock demands that the sites list a snapshot with a lock until an hour, or with none if that is zero.
func expectLock(id record.ID, hour int, sites ...locker) {
	for _, l := range sites {
		l.t.Helper()
		if e := l.entry(id); e.Expired() || e.LockedUntil.IsZero() != (hour == 0) || hour > 0 && !e.LockedUntil.Equal(atHour(hour)) {
			l.t.Errorf("at %s it is locked until %s, not hour %d, and has expired: %t", l.Catalog.Site, e.LockedUntil, hour, e.Expired())
		}
	}
}

func stayAtFormat6(sites ...locker) {
	for _, l := range sites {
		kv.Store(l.Disk, []byte(kv.FormatKey), version.Format(6))
	}
}

func TestAPolicyCoversWhatIsNeitherBeforeItsStartNorAfterItsEnd(t *testing.T) {
	longest := string(kv.Encode(2 * time.Hour))
	for name, c := range map[string]struct {
		// Site a commits a snapshot between the two, just before hour 0. No site hears of another unless they say so.
		before, after func(a, b locker)
		// hours is the snapshot's lock, and forgotten the one that it has if site a tries to forget it. Without a lock it stays forgotten.
		hours, forgotten int
	}{
		"set later at its site, by a slow clock":   {after: func(a, _ locker) { a.sets(10, -5) }},
		"set by a slow clock that had heard of it": {after: func(a, b locker) { b.Hear(b.Disk, a.Site); b.sets(10, -5) }},
		"set apart, and dated later":               {after: func(_, b locker) { b.sets(10, 5) }, hours: 10, forgotten: 10},
		"set apart, and dated earlier":             {before: func(_, b locker) { b.sets(10, -5) }, hours: 10, forgotten: 10},
		"and lengthened":                           {after: func(_, b locker) { b.sets(10, -5); b.sets(99, 5) }, hours: 99, forgotten: 99},
		"and shortened":                            {after: func(_, b locker) { b.sets(10, -5); b.sets(1, -4) }, hours: 10, forgotten: 10},
		"and removed":                              {after: func(_, b locker) { b.sets(10, -5); b.sets(removal, -4) }, hours: 10, forgotten: 10},
		"and changed many times": {hours: 50, forgotten: 50, after: func(_, b locker) {
			for n := range 40 {
				b.sets(50-n, n-5)
			}
		}},
		"and taken off, beside an edit that knew only an earlier lock of the same length": {
			before: func(a, b locker) { b.sets(10, -20); b.sets(0, -19); converge(a, b); a.sets(0, -9); b.sets(10, -5) },
			after:  func(_, b locker) { b.sets(0, 5) }, hours: 10, forgotten: 10,
		},
		"removed, unknown to its site":         {before: func(a, b locker) { b.sets(10, -5); converge(a, b); b.sets(removal, -4) }, hours: 10, forgotten: 10},
		"removed on both sides":                {before: func(a, b locker) { b.sets(10, -5); converge(a, b); a.sets(removal, 1); b.sets(removal, 5) }},
		"known to be removed, by a fast clock": {before: func(a, b locker) { b.sets(10, -5); b.sets(removal, 5); a.Hear(a.Disk, b.Site) }},
		"removed at its site, by a fast clock": {before: func(a, _ locker) { a.sets(10, -5); a.sets(removal, 5) }},
		"too long":                             {before: func(_, b locker) { b.Set(catalog.LongestLockTopic, "", longest); b.sets(10, -5) }, hours: 2, forgotten: 2},
		"set in release 0.5, and replaced":     {before: func(a, b locker) { b.locksFor(10, -5); converge(a, b); b.sets(0, -4); converge(a, b) }},
	} {
		for variant := range 8 {
			forget, upgrading, format6 := variant&1 != 0, variant&2 != 0, variant&4 != 0
			t.Run(fmt.Sprintf("%s, forgotten: %t, upgrading: %t, format 6: %t", name, forget, upgrading, format6), func(t *testing.T) {
				a, b, third, _ := lockers(t)
				c := c
				if format6 {
					stayAtFormat6(a, b, third)
					if name == "set apart, and dated later" { // Only a policy that is dated before a forgotten snapshot brings that back.
						c.forgotten = 0
					}
				}
				a.upgrading, b.upgrading = upgrading, upgrading
				if c.before != nil {
					c.before(a, b)
				}
				id, uncovered, want := a.commit("web"), a.commit("db"), c.hours
				if forget {
					_, want = a.Lives.Forget(a.Disk, id), c.forgotten
				}
				if c.after != nil {
					c.after(a, b)
				}
				converge(a, b, third)
				if !forget || want > 0 {
					expectLock(id, want, a, b, third)
				} else if slices.ContainsFunc([]locker{a, b, third}, func(l locker) bool { return !l.entry(id).Expired() || !l.entry(id).LockedUntil.IsZero() }) {
					t.Error("it has come back, or is locked in the trash")
				}
				expectLock(uncovered, 0, a, b, third)
			})
		}
	}
}

func TestAPolicyCoversTheBackupsOfASiteThatIsLostBeforeItHearsOfIt(t *testing.T) {
	for _, clock := range []int{-5, 5} {
		a, b, c, _ := lockers(t)
		b.sets(10, clock)
		id := a.commit("web")
		b.Hear(b.Disk, a.Site)
		converge(b, c)
		expectLock(id, 10, b, c)
		a.StartOn(kv.NewMemory())
		converge(a, b, c)
		expectLock(id, 10, a, b, c)
	}
}

func TestAPolicyCoversTheBackupsOfARebuiltSiteUntilAllHaveAcknowledgedItsEnd(t *testing.T) {
	for removed, hours := range map[bool]int{false: 10, true: 0} {
		a, b, c, _ := lockers(t)
		if b.sets(10, 5); removed {
			b.sets(removal, 6)
		}
		converge(a, b, c)
		a.StartOn(kv.NewMemory())
		id := a.commit("web")
		converge(a, b, c)
		expectLock(id, hours, a, b, c)
	}
}

func TestAPolicyThatIsSetAfterARollbackCoversOnlyWhatTheSiteHadNotListed(t *testing.T) {
	for _, clock := range []int{-5, 5} {
		a, b, c, _ := lockers(t)
		old := b.Disk.Clone()
		fetched, own := a.commit("web"), b.commit("www")
		converge(a, b, c)
		b.Listings.List(b.Disk, fetched)
		converge(a, b, c)
		b.StartOn(old)
		b.sets(10, clock)
		apart := a.commit("web")
		converge(a, b, c)
		expectLock(fetched, 0, a, b, c)
		expectLock(own, 0, a, b, c)
		expectLock(apart, 10, a, b, c)
	}
}

func TestAPolicyThatIsSetAfterARollbackLengthensNoOldLock(t *testing.T) {
	a, b, c, _ := lockers(t)
	old := b.Disk.Clone()
	a.sets(2, -9)
	id := a.commit("web")
	converge(a, b, c)
	b.Listings.List(b.Disk, id)
	converge(a, b, c)
	b.StartOn(old)
	b.sets(99, 5)
	converge(a, b, c)
	expectLock(id, 2, a, b, c)
	b.reads(0, 0)
	b.reads(2, 2)
	b.forgets(id, true)
}

func TestALockThatAwaitsItsRecordOutlastsAShorterOne(t *testing.T) {
	a, b, c, _ := lockers(t)
	b.sets(10, 5)
	id := a.commit("web")
	a.lock(id, 0, 2)
	converge(a, b)
	for _, l := range []locker{a, b} {
		l.reads(0, 0)
		l.reads(3, 3)
		l.forgets(id, false)
	}
	converge(a, b, c)
	expectLock(id, 10, a, b, c)
	a.reads(3, 3)
	a.reads(13, 13)
	a.forgets(id, true)
}

func TestARolledBackSiteCoversWhatArrivesInItsReplay(t *testing.T) {
	a, b, c, _ := lockers(t)
	old := b.Disk.Clone()
	b.commit("db")
	converge(a, b, c)
	b.StartOn(old)
	b.sets(10, -5)
	id := a.commit("web")
	c.Hear(c.Disk, a.Site)
	converge(b, c)
	expectLock(id, 10, b, c)
}

func TestSitesThatHaveNeverMetCoverEachOthersBackups(t *testing.T) {
	a, b, c, _ := lockers(t)
	for _, l := range []locker{a, b, c} {
		l.StartOn(kv.NewMemory())
	}
	b.sets(10, 5)
	id := a.commit("web")
	converge(a, b, c)
	expectLock(id, 10, a, b, c)
}

func TestAReplayLocksNoBackupThatCameAfterThePolicyOrHadItsLockCut(t *testing.T) {
	a, b, c, _ := lockers(t)
	allows := func(longest time.Duration) { a.Set(catalog.LongestLockTopic, "", string(kv.Encode(longest))) }
	allows(2 * time.Hour)
	b.sets(10, -9)
	converge(a, b, c)
	old := b.Disk.Clone()
	cut := a.commit("web")
	b.sets(0, 5)
	converge(a, b, c)
	later := a.commit("web")
	allows(99 * time.Hour)
	converge(a, b, c)
	b.StartOn(old)
	b.sets(0, 6)
	converge(a, b, c)
	expectLock(cut, 2, a, b, c)
	expectLock(later, 0, a, b, c)
}

func TestAPolicyCoversTheBackupsOfASiteThatHasYetToBeUpgraded(t *testing.T) {
	for _, clock := range []int{-5, 5} {
		a, b, c, _ := lockers(t)
		kv.Store(a.Disk, []byte(kv.FormatKey), version.Format(5))
		b.upgrading = true
		apart := a.commit("web")
		b.sets(10, clock)
		b.sets(removal, 6)
		a.Hear(a.Disk, b.Site)
		later := a.commit("web")
		converge(a, b, c)
		expectLock(apart, 10, a, b, c)
		if expectLock(later, 0, a, b, c); catalog.LockRows(a.Disk) > 0 {
			t.Error("a site in format 5 has rows of format 6")
		}
	}
}

// upgraded turns on format 6 between the sites.
func upgraded(sites ...locker) {
	for _, l := range sites {
		if err := formats.Use(l.Log, l.Disk, version.Latest); err != nil {
			l.t.Fatal(err)
		}
	}
	converge(sites...)
}

func TestAPolicyOfRelease5GoesByNoDatesOnceAllSitesAreUpgraded(t *testing.T) {
	for removed, hours := range map[bool]int{false: 10, true: 0} {
		a, b, c, _ := lockers(t)
		old := a.Disk.Clone()
		before := a.commit("web") // The dates put it before the policy, as they do every backup here.
		b.locksFor(10, 5)
		converge(a, b, c)
		upgraded(a, b, c)
		c.StartOn(kv.NewMemory())
		converge(a, b, c)
		if upgraded(c); removed {
			c.Log.Continue(c.Disk, 1)
			converge(a, b, c)
			b.sets(removal, 6)
		}
		for _, disk := range []*kv.Memory{old, kv.NewMemory()} {
			converge(a, b, c)
			a.StartOn(disk)
			id := a.commit("web")
			converge(a, c) // A site that was rebuilt since the upgrade can do it alone.
			converge(a, b, c)
			expectLock(id, hours, a, b, c)
		}
		if expectLock(before, 0, a, b, c); removed && catalog.LockRows(b.Disk)+catalog.LockRows(c.Disk) > 0 {
			t.Error("rows of the policy are left")
		}
	}
}

func TestALockThatAwaitsItsRecordWinsOverAForgetAtARebuiltSite(t *testing.T) {
	a, b, c, _ := lockers(t)
	b.sets(10, 5)
	id := a.commit("web")
	converge(a, b)
	b.StartOn(kv.NewMemory())
	converge(a, b)
	_ = b.Lives.Forget(b.Disk, id) // It may as well refuse.
	converge(a, b)
	expectLock(id, 10, a, b)
	converge(a, b, c)
	expectLock(id, 10, a, b, c)
}

// useFormat6 has the sites use that format between them.
func useFormat6(sites ...locker) {
	for _, l := range sites {
		if err := formats.Use(l.Log, l.Disk, 6); err != nil {
			l.t.Fatal(err)
		}
	}
	converge(sites...)
}

func TestARebuiltSiteEnforcesALockThatAwaitsItsRecord(t *testing.T) {
	a, b, c, _ := lockers(t)
	useFormat6(a, b, c)
	b.sets(10, 5)
	id := a.commit("web")
	converge(a, b)
	for _, l := range []locker{a, b} { // In the end no site is left that has judged the commit.
		l.StartOn(kv.NewMemory())
		converge(a, b)
		expectLock(id, 10, a, b)
		if err := l.Lives.Forget(l.Disk, id); err == nil {
			t.Errorf("site %s forgets the snapshot", l.Catalog.Site)
		}
	}
	converge(a, b, c)
	expectLock(id, 10, a, b, c)
}

func TestAReplayRevivesNoCoverThatWasDropped(t *testing.T) {
	a, b, c, _ := lockers(t)
	for _, l := range []locker{a, b, c} { // From format 7 on, no cover is dropped.
		kv.Store(l.Disk, []byte(kv.FormatKey), version.Format(6))
	}
	useFormat6(a, b, c)
	id := a.commit("web")
	converge(a, c)
	b.sets(10, 5)
	converge(a, b)
	if err := c.Lives.Forget(c.Disk, id); err != nil {
		t.Fatal(err)
	}
	converge(a, b, c)
	if err := a.Lives.Undelete(a.Disk, id); err != nil {
		t.Fatal(err)
	}
	converge(a, b, c)
	b.StartOn(kv.NewMemory())
	converge(a, b, c)
	expectLock(id, 0, a, b, c)
}

func TestAPolicyOfFormat6DropsTheValuesThatAnEarlierOneRemembered(t *testing.T) {
	a, _, _, _ := lockers(t)
	for hour := range 5 {
		a.locksFor(hour, hour)
	}
	a.sets(10, 5)
	if kept := slices.Collect(settings.All(a.Disk, "catalog/1/earlier")); len(kept) != 0 {
		t.Errorf("it keeps %d", len(kept))
	}
}

// BenchmarkAPolicyAfterACut times the entry that brings a locking policy to a site with a night of backups that its author lacked.
func BenchmarkAPolicyAfterACut(b *testing.B) {
	x, y, _ := catalogtest.Found(b)
	for host := range 12_000 {
		if _, err := x.Listings.Commit(x.Disk, record.Snapshot{Host: fmt.Sprint("web", host), Dataset: "d", Key: record.NewKey(), Time: atHour(0)}); err != nil {
			b.Fatal(err)
		}
	}
	locker{Site: y}.sets(10, -5)
	for b.Loop() {
		b.StopTimer()
		disk := x.Disk.Clone()
		b.StartTimer()
		x.Hear(disk, y)
	}
}
