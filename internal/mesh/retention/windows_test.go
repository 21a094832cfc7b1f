package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

// applyWindows is world.apply with the other design of the floor: the first snapshot of each
// fixed window stays, on each branch and in each grade, until the next that is left is older than the period.
func (w *world) applyWindows(site int) (added int) {
	p := history{}.planner(time.UTC, 0, w.policy)
	p.now, p.elapsed = w.date(site), w.elapsed(site)
	for _, series := range p.planJobs(p.policies, p.byJob(w.catalogAt(site))...) {
		age := floorAges(series, p.now)
		for _, grade := range grades {
			steps := map[*candidate][]step{}
			for _, c := range slices.Backward(series) {
				if steps[c] = stepsBack(c, grade, steps); c.Expired || !c.flaws.within(grade) {
					continue
				}
				for _, s := range steps[c] {
					for _, t := range tiers {
						same := func(b step) bool { return b.to.Snapshot.Time.Truncate(t.gap).Equal(s.to.Snapshot.Time.Truncate(t.gap)) }
						if age(c) <= t.period+skew && !slices.ContainsFunc(steps[s.to], same) {
							s.to.keepForFloor(t.reason)
						}
					}
				}
			}
		}
		for _, c := range series {
			if s := w.all[night(c.ID)]; c.floor {
				added++
			} else if !c.kept() && !s.Expired {
				s.Expired, s.expired = true, w.now
			}
		}
	}
	return added
}

func TestWindowsKeepMoreThanGapsBesideAnOrdinaryPolicy(t *testing.T) {
	for _, keep := range []counts{
		{api.Last: 3}, {api.Daily: 14, api.Monthly: 12}, {api.Daily: 7, api.Weekly: 4, api.Monthly: 12}, {api.Daily: 7, api.Weekly: 8, api.Monthly: 15},
	} {
		var mean [2]float64
		var most [2]int
		for i, apply := range []func(*world, int) int{(*world).apply, (*world).applyWindows} {
			w := newWorld(1, api.Policy{Keep: keep})
			for night := range time.Duration(915) {
				w.now = night*day + w.upTo(2*time.Hour)
				w.backup(0, 0)
				if added := apply(w, 0); night >= 460 {
					mean[i], most[i] = mean[i]+float64(added)/455, max(most[i], added)
				}
				w.checkPromise(t)
			}
		}
		if t.Logf("%v: gaps and windows add %.1f, at most %v", keep, mean, most); len(keep) > 1 && mean[0] >= mean[1] {
			t.Error("gaps add no fewer")
		}
	}
}

func TestOnlyWindowsBreakUnderWrongClocks(t *testing.T) {
	var broken [2]int
	for i, apply := range []func(*world, int) int{(*world).apply, (*world).applyWindows} {
		for seed := range uint64(100) {
			for w := newWorld(seed, lastOne); w.now < year; w.now += day {
				if w.oneIn(60) {
					w.sites[0].ahead = w.upTo(20*day) - 10*day
				}
				w.backup(0, 0)
				if apply(w, 0); w.brokenPromise(func(*truth) bool { return true }) != nil {
					broken[i]++
					break
				}
			}
		}
	}
	if t.Logf("gaps and windows break the promise in %v of 100 histories", broken); broken[0] > 0 || broken[1] == 0 {
		t.Fail()
	}
}
