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
		h[i].State, parents = h[i].WithExpired(letter < 'a'), []*record.Snapshot{&h[i].Snapshot}
	}
	return h
}

func TestEachCloneHasItsOwnHistory(t *testing.T) {
	for letters, want := range map[string][]int{
		"aaabbb":   {4, 5},             // reinstalled
		"ababab":   {2, 3, 4, 5},       // cloned
		"aabaaaaa": {2, 6, 7},          // the clone ran once
		"ababbbbb": {0, 2, 6, 7},       // the original has stopped
		"abcabcab": {2, 3, 4, 5, 6, 7}, // two clones
		"aBaBaaa":  {5, 6},             // the clone's snapshots are forgotten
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
