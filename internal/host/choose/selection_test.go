package choose

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestLatestCountsTheUndecidedBothWays(t *testing.T) {
	// Each letter is a snapshot, oldest first: y is a sure one, ? an undecided one, and - one that is left out.
	for _, c := range []struct {
		all  string
		n    uint
		want string
	}{{"y?y", 0, "y?y"}, {"y?y", 1, "--y"}, {"y?y", 2, "??y"}, {"yy?", 1, "-??"}, {"yy?", 2, "?y?"}, {"?yy", 2, "-yy"}} {
		var all Selection
		for i, letter := range c.all {
			match := map[rune]api.Match{'y': api.Yes, '?': api.CantTell}[letter]
			all.add(match, api.SnapshotInfo{Snapshot: record.Snapshot{Order: uint64(i)}}, api.ErrSourcesUnknown)
		}
		kept, got := all.Newest(c.n), []byte("---")
		for _, s := range kept.Sure {
			got[s.Snapshot.Order] = 'y'
		}
		for _, s := range kept.Undecided {
			got[s.Snapshot.Order] = '?'
		}
		if string(got) != c.want {
			t.Errorf("the last %d of %s are %s, and not %s", c.n, c.all, got, c.want)
		}
	}
}

func TestLatestCountsEachMachineOfAClonedDataset(t *testing.T) {
	for machines, want := range map[string]int{"aab": 1, "aba": 2, "-aba": 2} {
		var all Selection
		var parents []*record.Snapshot
		for i, letter := range machines {
			s := record.Snapshot{Order: uint64(i + 1)}
			s.Follow(map[rune]record.Machine{'a': 1<<32 | 1, 'b': 2<<32 | 2}[letter], parents)
			parents = []*record.Snapshot{&s}
			all.add(api.Yes, api.SnapshotInfo{Snapshot: s}, nil)
		}
		if got := len(all.Newest(1).Sure); got != want {
			t.Errorf("of the machines %s, --latest 1 takes %d", machines, got)
		}
	}
}
