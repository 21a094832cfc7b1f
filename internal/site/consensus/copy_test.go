package consensus

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/site/statefile"
)

func TestNoColdStartGoesOnFromBehindACopy(t *testing.T) {
	members := membership{Lineage: 7, Seats: seatsSettled, Members: []Member{{Name: "a", ID: 1, Voter: true}, {Name: "b", ID: 2, Voter: true}, {Name: "c", ID: 3, Voter: true}}}
	last := entryID{Term: epoch(5).firstTerm() + 1, Index: 20}
	holding := func(lineage, index uint64, epochs ...epoch) hello {
		return hello{Copy: &statefile.Stamp{Lineage: lineage, Term: epochs[len(epochs)-1].firstTerm() + 1, Index: index}, CopyEpochs: epochs}
	}
	for name, test := range map[string]struct {
		b hello
		// recovered says that b and c are empty, and that an operator has excused them.
		recovered bool
		want      string
	}{
		"a copy at the log's end":         {holding(7, 20, 5), true, ""},
		"a later copy":                    {holding(7, 21, 5), false, "start a, b, c on empty ones"},
		"a later copy, and a recovery":    {holding(7, 21, 5), true, "start a on empty ones"},
		"a copy of a later epoch":         {holding(7, 19, 5, 6), false, "on empty ones"},
		"a copy of another history":       {holding(7, 99, 4, 6), true, ""},
		"a copy of another lineage":       {holding(8, 99, 5), true, ""},
		"a disk that hangs":               {hello{Seeking: true}, false, ""},
		"a disk that hangs in a recovery": {hello{Seeking: true}, true, "waiting for b to look"},
	} {
		heard := map[string]hello{"a": {Excused: []string{"b", "c"}}, "b": test.b}
		for _, m := range members.Members {
			h := heard[m.Name]
			if h.Name = m.Name; m.Name == "a" || !test.recovered {
				h.Disk, h.Lineage, h.Last, h.Applied = m.ID, members.Lineage, last, last
			}
			heard[m.Name] = h
		}
		_, why := planEpoch(coldStartState{self: "a", memberships: []membership{members}, heard: heard})
		if !strings.Contains(why, test.want) || test.want == "" && why != "" {
			t.Errorf("%s: the site waits for %q, not %q", name, why, test.want)
		}
	}
}
