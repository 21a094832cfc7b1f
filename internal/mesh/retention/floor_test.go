package retention

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

var floorSeeds = flag.Uint64("floor-seeds", 120, "how many histories the floor is tested on")

// brokenPromise is the manual's table, stated on true times and on every snapshot that there has ever been. Any of them may
// be the last good one, since an attack may be too slow or too well disguised to show. Time stops when the job does.
func (w *world) brokenPromise(among func(*truth) bool) error {
	const never, notYet = time.Duration(math.MinInt64 / 2), time.Duration(math.MaxInt64 / 2)
	replaced := slices.Repeat([]time.Duration{never}, len(w.all)) // when the next came, on the branch where that was latest
	for i, s := range slices.Backward(w.all) {
		next := replaced[i]
		if among(s) {
			next = s.made
		}
		for _, parent := range s.previous {
			replaced[parent] = max(replaced[parent], next)
		}
	}
	left := slices.Repeat([]time.Duration{never}, len(w.all)) // when the latest was made that is left of it and its ancestors
	for i, s := range w.all {
		for _, parent := range s.previous {
			left[i] = max(left[i], left[parent])
		}
		if !among(s) {
			continue
		}
		if !s.Expired() {
			left[i] = s.made
		}
		if replaced[i] == never {
			replaced[i] = notYet
		}
		noticed, older := w.lastHeard[s.job]-replaced[i], s.made-left[i]
		if noticed <= 35*day && older > 7*day || noticed <= 366*day && older > 89*day {
			return fmt.Errorf("on day %d, snapshot %d was replaced %d days ago, and the best that is left is %d days older", w.now/day, i, max(0, noticed/day), older/day)
		}
	}
	return nil
}

func (w *world) checkPromise(t *testing.T) {
	t.Helper()
	for job := range w.lastHeard {
		if err := w.brokenPromise(func(s *truth) bool { return s.job == job }); err != nil {
			t.Fatal(err)
		}
		if err := w.brokenPromise(func(s *truth) bool { return s.job == job && !s.flawed }); err != nil {
			t.Fatalf("among those with no flaw, %v", err)
		}
	}
}

var (
	lastOne      = api.Policy{Keep: counts{api.Last: 1}}
	somePolicies = []api.Policy{
		lastOne, lastOne, {Keep: counts{api.Last: 3}}, {Keep: counts{api.Daily: 14, api.Monthly: 12}}, {Keep: counts{api.Daily: 7, api.Weekly: 4, api.Monthly: 6}},
		{Keep: counts{api.Weekly: 2}}, {Keep: counts{api.Yearly: 2}}, {Within: spans{api.Last: "10d"}},
	}
)

func draw[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

// mishap changes a clock, a link or the policy. The floor needs one of its two measures of time to be right, or to be plainly
// wrong. So where sites miss time, clocks are wrong by decades, and elsewhere by anything.
func (w *world) mishap(sitesMissTime bool) {
	site := w.IntN(2)
	switch n := w.IntN(10); {
	case n < 3:
		w.lagging, w.cut = false, false
	case n == 3:
		w.lagging = true
	case n == 4:
		w.policy = draw(w, somePolicies...)
	case n == 5 && w.oneIn(4): // The host stops.
		w.now += w.upTo(draw(w, 20*day, 100*day, 500*day))
	case !sitesMissTime:
		by := w.upTo(draw(w, day, 10*day, 100*day, 3*year))
		w.sites[site].ahead = draw(w, -by, 0, by)
	case n == 6:
		w.sites[site].ahead = draw(w, -20*year, 0, 0, 20*year)
	case n == 7:
		w.cut = true
	case n == 8: // The site is down for a while.
		down := w.upTo(20 * day)
		w.now, w.sites[site].missed = w.now+down, w.sites[site].missed+down
	case w.oneIn(3):
		w.rebuild(site)
	}
	w.deliver()
}

func TestTheFloorHoldsForYears(t *testing.T) {
	for seed := range *floorSeeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, somePolicies[seed%uint64(len(somePolicies))])
			w.trash = draw(w, 0, week)
			interval, jobs, calm, sitesMissTime := draw(w, day, day, 3*day, week, 30*day), draw(w, 1, 1, 2), draw(w, 4, 20, 1000), w.oneIn(2)
			flaw, fickle, lazy := 0, draw(w, 3, 30, 1000), draw(w, 1, 2, 20)
			spoil := func(s *truth) {
				if w.oneIn(fickle) {
					flaw = draw(w, 0, w.IntN(8))
				}
				s.spoil(flaw)
			}
			if w.oneIn(3) {
				for ago, end := w.upTo(2*year), draw(w, 0, 0, 100*day); ago > end; ago -= interval + w.upTo(interval) {
					spoil(w.importOne(ago))
					if w.oneIn(50) {
						w.apply(w.IntN(2))
					}
				}
			}
			for w.now < 2*year+20*interval {
				if w.oneIn(calm) {
					w.mishap(sitesMissTime)
				}
				w.now += interval - time.Hour + w.upTo(2*time.Hour)
				backups := 1
				if w.oneIn(100) { // a flood
					backups = w.IntN(100)
				}
				for range backups {
					w.now += time.Second
					spoil(w.backup(w.IntN(2), w.IntN(jobs)))
				}
				if len(w.all) == 0 || !w.oneIn(lazy) {
					continue
				}
				// A site has lost one snapshot for now, and the newest may not be judged yet.
				lost, newest := w.all[len(w.all)-1-w.IntN(min(len(w.all), 40))], w.all[len(w.all)-1]
				listed, verdict := lost.listed, newest.Verdict
				lost.listed[w.IntN(2)], newest.Verdict = false, draw(w, verdict, verdict, record.Verdict{})
				w.apply(w.IntN(2))
				lost.listed, newest.Verdict = listed, verdict
				w.checkPromise(t)
			}
		})
	}
}

func TestWhatTheFloorAdds(t *testing.T) {
	for name, c := range map[string]struct {
		keep     counts
		interval time.Duration
		// A young job also keeps its first snapshot.
		most, whileYoung int
	}{
		"nightly, last 3":                      {counts{api.Last: 3}, day, 11, 12},
		"nightly, last 1":                      {counts{api.Last: 1}, day, 11, 12},
		"four a day, last 3":                   {counts{api.Last: 3}, day / 4, 12, 13},
		"weekly, last 3":                       {counts{api.Last: 3}, week, 10, 10},
		"monthly, last 3":                      {counts{api.Last: 3}, 30 * day, 7, 8},
		"nightly, daily 14 monthly 12":         {counts{api.Daily: 14, api.Monthly: 12}, day, 6, 7},
		"nightly, daily 7 weekly 4 monthly 12": {counts{api.Daily: 7, api.Weekly: 4, api.Monthly: 12}, day, 5, 6},
		"nightly, daily 7 weekly 8 monthly 15": {counts{api.Daily: 7, api.Weekly: 8, api.Monthly: 15}, day, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, most, sum, n := newWorld(1, api.Policy{Keep: c.keep}), 0, 0, 0
			for due := time.Duration(0); due < 5*year/2; due += c.interval {
				w.now = due + w.upTo(2*time.Hour)
				w.backup(0, 0)
				added := w.apply(0)
				if w.now > 460*day {
					most, sum, n = max(most, added), sum+added, n+1
				} else if added > c.whileYoung {
					t.Fatalf("the floor adds %d snapshots on day %d", added, w.now/day)
				}
			}
			t.Logf("the floor adds %.1f snapshots on average, and at most %d", float64(sum)/float64(n), most)
			if w.checkPromise(t); most > c.most {
				t.Errorf("that is over %d", c.most)
			}
		})
	}
}

func TestTheFloorKeepsNothingThatWasReplacedOverFifteenMonthsAgo(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, somePolicies[seed%uint64(len(somePolicies))])
		for ago := 3 * year; ago > 0 && seed%2 == 0; ago -= w.upTo(30 * day) {
			w.importOne(ago)
		}
		for w.now < 6*year {
			w.now += w.upTo(draw(w, time.Minute, day, day, day, week, week, draw(w, 30*day, 30*day, year)))
			w.backup(0, 0)
			if added := w.apply(w.IntN(2)); added > 20 {
				t.Fatalf("seed %d: the floor adds %d snapshots", seed, added)
			}
			for i, s := range w.all {
				if s.byFloor && monday.Add(w.all[i+1].made).AddDate(0, 15, 0).Before(w.date(0)) {
					t.Fatalf("seed %d: the floor keeps a snapshot that was replaced %d days ago", seed, (w.now-w.all[i+1].made)/day)
				}
			}
		}
	}
}

func TestAFloodAddsNothingToTheFloor(t *testing.T) {
	w := newWorld(1, lastOne)
	for range 3000 {
		w.now += time.Second
		w.backup(0, 0)
	}
	if added := w.apply(0); added != 1 || w.all[0].Expired() {
		t.Errorf("the floor adds %d snapshots, and the first has expired: %v", added, w.all[0].Expired())
	}
}

func TestAClockThatJumpsAfterAnImportDoesNotAgeIt(t *testing.T) {
	w := newWorld(1, lastOne)
	for ago := 400 * day; ago > 0; ago -= day {
		w.importOne(ago)
	}
	w.sites[0].ahead = 2 * year
	w.backup(0, 0)
	w.apply(0)
	w.checkPromise(t)
}

func TestAnImportStandsInForNoBackup(t *testing.T) {
	w := newWorld(1, lastOne)
	w.importOne(time.Hour) // It may have come later, with any content.
	first := w.backup(0, 0)
	w.backup(0, 0)
	if w.apply(0); first.Expired() {
		t.Error("the first backup has expired")
	}
}

func TestAHostThatIsAlwaysPartialHasAFloorWithoutItsEmptyNights(t *testing.T) {
	w := newWorld(1, lastOne)
	for ; w.now < 500*day; w.now += day {
		s := w.backup(0, 0)
		s.spoil(draw(w, 0, 2))
		s.Snapshot.Omitted = 1
		w.apply(0)
		w.checkPromise(t)
	}
}

func TestTheLastMatchingPatternDecidesOnTheFloor(t *testing.T) {
	floor := api.Floor{{Hosts: "*", On: true}, {Hosts: "db-*"}, {Hosts: "db-1", On: true}}
	for host, want := range map[string]bool{"web": true, "db-2": false, "db-1": true} {
		if floorIsOn(floor, host) != want {
			t.Errorf("the floor is on for %s: %v", host, !want)
		}
	}
}

func TestABranchThatIsAllPartialKeepsItsLastGoodSnapshot(t *testing.T) {
	w := newWorld(1, lastOne)
	for ; w.now < 100*day; w.now += day {
		w.lagging = w.now > 20*day
		if w.backup(0, 0); w.lagging {
			w.backup(1, 0).spoil(1)
		}
	}
	w.lagging = false
	w.deliver()
	w.apply(0)
	w.backup(1, 0)
	w.checkPromise(t)
}

func TestABranchKeepsItsFloorWhileASiteLacksItsNewestSnapshot(t *testing.T) {
	w := newWorld(1, lastOne)
	on := func(days, site int) *truth {
		w.now = time.Duration(days) * day
		return w.backup(site, 0)
	}
	on(0, 0)
	fork := on(5, 0)
	fork.Held, w.lagging = true, true
	on(6, 0)
	on(11, 1) // It gives way to the fork.
	newest := on(12, 1)
	w.lagging = false
	w.deliver()
	w.apply(0)
	fork.Held, newest.listed[0] = false, false
	w.apply(0)
	w.checkPromise(t)
}

func TestALastBackupThatArrivesLateAgesNoOther(t *testing.T) {
	w := newWorld(1, lastOne)
	for night := range 31 {
		w.now, w.cut = time.Duration(night)*day, night == 30
		w.backup(1, 0)
		w.apply(0)
	}
	stopped := w.now
	w.now, w.cut = w.now+5*week, false
	w.deliver()
	w.lastHeard[0] = stopped
	w.apply(0)
	w.checkPromise(t)
}

// The next backup builds on none of the forgotten ones, and they leave the trash while the one before them is listed.
func TestForgettingTheNewestSnapshotsWidensNoGap(t *testing.T) {
	for last := 7; last < 21; last++ {
		for forgotten := 1; forgotten < 7; forgotten++ {
			w := newWorld(1, api.Policy{Keep: counts{api.Last: 10}})
			for night := range last + 30 {
				w.now = time.Duration(night) * (day - time.Minute)
				w.backup(0, 0)
				if night == last {
					for _, s := range w.all[last+1-forgotten:] {
						s.State, s.expired = s.WithExpired(true), w.now
					}
				}
				w.apply(0)
			}
			if !slices.ContainsFunc(w.all[last-7:last+1], func(s *truth) bool { return !s.Expired() }) {
				t.Errorf("with %d forgotten, nothing is left of the week up to night %d", forgotten, last)
			}
		}
	}
}

func TestForgettingTheNewestOfAFrequentJobWidensNoGap(t *testing.T) {
	const interval, last = day / 4, 31
	w := newWorld(1, api.Policy{Keep: counts{api.Last: 40}})
	for n := range last + 60 {
		w.now = time.Duration(n) * interval
		w.backup(0, 0)
		if n == last {
			for _, s := range w.all[last-3:] {
				s.State, s.expired = s.WithExpired(true), w.now
			}
		}
		w.apply(0)
	}
	if !slices.ContainsFunc(w.all[last-week/interval:last+1], func(s *truth) bool { return !s.Expired() }) {
		t.Error("nothing is left of the week up to the last forgotten snapshot")
	}
}

// No record tells of snapshots that were freed before the next backup, so the step to that backup looks empty.
func TestFreeingTheNewestSnapshotsBeforeTheNextBackupWidensAGapByTheOverrunAtMost(t *testing.T) {
	for last := 7; last < 21; last++ {
		for freed := 1; freed < 7; freed++ {
			w := newWorld(1, api.Policy{Keep: counts{api.Last: 10}})
			w.trash = 0
			for night := range last + 30 {
				w.now = time.Duration(night) * (day - time.Minute)
				w.backup(0, 0)
				if night == last {
					for _, s := range w.all[last+1-freed:] {
						s.State, s.expired = s.WithExpired(true), w.now
					}
				}
				w.apply(0)
			}
			if !slices.ContainsFunc(w.all[last-7:last+1], func(s *truth) bool { return !s.Expired() }) {
				t.Errorf("with %d freed, nothing is left of the week up to night %d", freed, last)
			}
		}
	}
}
