package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

// beforeMidnight returns the nights of a job that starts at 23:30, and takes an hour on those that are slow.
func beforeMidnight(n int, slow func(night int) bool) history {
	h := nights(n)
	for i := range h {
		s := &h[i].Snapshot
		s.Started = s.Time.Add(-150 * time.Minute)
		if s.Time = s.Started.Add(time.Minute); slow(i) {
			s.Time = s.Started.Add(time.Hour)
		}
	}
	return h
}

func TestAJobThatStartsAtTheSameTimeEachNightKeepsEveryNight(t *testing.T) {
	const n = 9
	for name, policy := range map[string]api.Policy{
		"daily":        {Keep: counts{api.Daily: 5}},
		"within daily": {Within: map[api.Period]string{api.Daily: "5d"}},
	} {
		for slow := range 1 << n {
			all := beforeMidnight(n, func(night int) bool { return slow>>night&1 == 1 })
			var left history
			for _, e := range all { // The policy runs after each backup.
				if len(left) > 0 {
					e.Ancestors[0] = left[len(left)-1].ID
				}
				left = append(left, e)
				p := all[:night(e.ID)+1].planner(time.UTC, 0, policy)
				stay := kept(left.judgedBy(p))
				for i := len(left) - 2; i >= 0; i-- {
					if !slices.Contains(stay, night(left[i].ID)) {
						left[i+1].Ancestors = left[i].Ancestors
						left = slices.Delete(left, i, i+1)
					}
				}
			}
			if len(left) < 5 || night(left[len(left)-5].ID) != n-5 {
				t.Fatalf("%s: with the slow nights %09b, %v are left", name, slow, kept(left.judged(time.UTC, week, policy)))
			}
		}
	}
}

func TestAJobThatAlwaysEndsAfterMidnightKeepsAtMostOneMoreForEachRule(t *testing.T) {
	policy := api.Policy{Keep: counts{api.Daily: 14, api.Weekly: 4, api.Monthly: 12}}
	h := beforeMidnight(400, func(int) bool { return true })
	got := kept(h.judged(time.UTC, 0, policy))
	for i := range h {
		h[i].Snapshot.Started = time.Time{}
	}
	if want := kept(h.judged(time.UTC, 0, policy)); len(got) > len(want)+len(policy.Keep) {
		t.Errorf("it keeps %v, and without the starts %v", got, want)
	}
}

func TestAFalseStartPushesOutNoOtherSnapshot(t *testing.T) {
	policy := api.Policy{Keep: counts{api.Daily: 5, api.Monthly: 3}}
	h := nights(100)
	want := kept(h.judged(time.UTC, 0, policy))
	for i := range 10 {
		h[99-i].Snapshot.Started = h[99-10*i].Snapshot.Time
	}
	got := kept(h.judged(time.UTC, 0, policy))
	if slices.ContainsFunc(want, func(night int) bool { return !slices.Contains(got, night) }) || len(got) > 2*len(want) {
		t.Errorf("it keeps %v, and without the starts %v", got, want)
	}
}
