package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

// byMachines returns a night for each letter, which names the machine that backs up. A capital one has been forgotten.
func byMachines(letters string) history {
	h := nights(len(letters))
	var parents []*record.Snapshot
	for i, letter := range letters {
		h[i].Snapshot.Follow(record.NewMachine(uint32(letter|' '), 1), parents)
		h[i].Snapshot.Previous = h[i].Snapshot.Time.Add(-day)
		h[i].State, parents = h[i].WithExpired(letter < 'a'), []*record.Snapshot{&h[i].Snapshot}
	}
	return h
}

func TestEachCloneHasItsOwnHistory(t *testing.T) {
	for letters, want := range map[string][]int{
		"aaab":           {1, 2, 3},          // cloned or reinstalled
		"aaabbbbbbbbb":   {1, 2, 10, 11},     // the original may only be away
		"aaabbbbbbbbbb":  {11, 12},           // reinstalled
		"aaabbbbbbbbbbc": {11, 12, 13},       // and then cloned
		"aaabc":          {1, 2, 3, 4},       // two clones have run before the original
		"ababab":         {2, 3, 4, 5},       // cloned
		"aabaaaaa":       {2, 6, 7},          // the clone ran once
		"ababbbbb":       {0, 2, 6, 7},       // the original has stopped
		"abcabcab":       {2, 3, 4, 5, 6, 7}, // two clones
		"aBaBaaa":        {5, 6},             // the clone's snapshots are forgotten
	} {
		got := kept(byMachines(letters).judged(time.UTC, 0, api.Policy{Keep: counts{api.Last: 2}}))
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s: kept %v, want %v", letters, got, want)
		}
	}
}

func TestEachCloneHasItsOwnFloor(t *testing.T) {
	h := byMachines(string(slices.Repeat([]byte("ab"), 15)))
	p := h.planner(time.UTC, 0, api.Policy{Keep: counts{api.Last: 1}})
	p.floor = nil
	last := map[int]int{0: -2, 1: -1}
	stay := kept(h.judgedBy(p))
	for _, night := range stay {
		if night-last[night%2] > 7 || last[night%2] < 0 && night > 1 {
			t.Errorf("machine %d has nothing between nights %d and %d: %v", night%2, last[night%2], night, stay)
		}
		last[night%2] = night
	}
	if last[0] != 28 || last[1] != 29 || len(stay) > 14 {
		t.Errorf("kept %v", stay)
	}
}

func TestAForkOfACacheExpiresNothingOfTheOriginal(t *testing.T) {
	h := byMachines("aaaaaa")
	for i := range h {
		if h[i].Snapshot.Stamp.Line = 1; i >= 3 {
			h[i].Snapshot.Stamp = record.Stamp{Line: 2, From: 1}
		}
	}
	got := kept(h.judged(time.UTC, 0, api.Policy{Keep: counts{api.Last: 2}}))
	if slices.Sort(got); !slices.Equal(got, []int{1, 2, 4, 5}) {
		t.Errorf("kept %v", got)
	}
}

func TestNoClockHurriesTheEndOfAnEarlierMachinesHistory(t *testing.T) {
	h := byMachines("aaabbb")
	for i := 4; i < len(h); i++ {
		s := &h[i].Snapshot
		s.Time, s.Previous = s.Time.Add(year), s.Previous.Add(year)
	}
	if got := kept(h.judged(time.UTC, year, api.Policy{Keep: counts{api.Last: 2}})); !slices.Contains(got, 1) || !slices.Contains(got, 2) {
		t.Errorf("kept %v", got)
	}
}

func TestAMonthlyMachineHasAMonthToBackUpAgain(t *testing.T) {
	h := byMachines("aabbbbbbbbbbbbbbbbbbbb")
	h[1].Snapshot.Previous = h[1].Snapshot.Time.Add(-30 * day)
	if got := kept(h.judged(time.UTC, 0, api.Policy{Keep: counts{api.Last: 1}})); !slices.Contains(got, 1) {
		t.Errorf("kept %v", got)
	}
}
