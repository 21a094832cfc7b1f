package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

func TestImportedHistoryIsKeptByItsDates(t *testing.T) {
	for _, policy := range []api.Policy{
		{Keep: counts{api.Last: 2}},
		{Keep: counts{api.Daily: 3, api.Weekly: 3, api.Monthly: 6}},
		{Within: spans{api.Last: "5d"}},
	} {
		want := kept(nights(70).judged(time.UTC, 0, policy))
		for _, imported := range []int{1, 40, 69, 70} {
			h := nights(70)
			for i := range h[:imported] { // They arrived just before the last night.
				h[i].Snapshot.Imported, h[i].Snapshot.Order, h[i].Ancestors, h[i].Arrived = true, 0, nil, 69*day-time.Hour
			}
			if imported < len(h) {
				h[69].Verdict.Follows = h[imported-1].Snapshot.Time.Unix()
				h[imported].Ancestors = nil
			}
			if got := kept(h.judged(time.UTC, 0, policy)); !slices.Equal(got, want) {
				t.Errorf("with %d nights imported, %+v keeps %v, want %v", imported, policy, got, want)
			}
		}
	}
}

func TestAnImportGivesWayToNoBackupThatCameBeforeIt(t *testing.T) {
	for _, arrived := range []time.Duration{day, 2 * day, 3 * day} { // A rebuilt site hears of them in any order.
		for known, want := range [][]int{{1, 2}, {1, 2}, {2}} {
			h := nights(3)
			for i := range h[:2] {
				h[i].Snapshot.Imported, h[i].Snapshot.Order, h[i].Arrived, h[i+1].Ancestors = true, 0, arrived, nil
			}
			if known > 0 {
				h[2].Verdict.Follows = h[known-1].Snapshot.Time.Unix()
			}
			if got := kept(h.judged(time.UTC, 0, api.Policy{Keep: counts{api.Last: 1}})); !slices.Equal(got, want) {
				t.Errorf("with %d imports known to the backup, which arrived after %s, kept %v, want %v", known, arrived, got, want)
			}
		}
	}
}

func TestALateImportAgesNoBackupOfAJobThatHasStopped(t *testing.T) {
	var want []int
	for _, arrived := range []time.Duration{0, 2 * year} {
		h := nights(30)
		h[0].Snapshot.Imported, h[0].Snapshot.Order, h[0].Arrived, h[1].Ancestors = true, 0, arrived, nil
		p := h.planner(time.UTC, 2*year, api.Policy{Keep: counts{api.Last: 1}})
		p.floor, p.elapsed = nil, 2*year
		if got := kept(h.judgedBy(p)); want == nil {
			want = got
		} else if !slices.Equal(got, want) {
			t.Errorf("the floor keeps %v, want %v", got, want)
		}
	}
}
