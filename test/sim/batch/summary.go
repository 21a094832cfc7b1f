package batch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/sim/point"
)

// Summary adds up outcomes.
type Summary struct {
	Seeds, Backups, Restores, Faults int
	Failed                           []uint64
	CPU, Virtual                     time.Duration

	faults map[string]int
	// reached counts, for each point, the seeds that passed it.
	reached map[point.Point]int
}

// Add counts an outcome.
func (s *Summary) Add(o *Outcome) {
	if s.Seeds == 0 {
		s.faults, s.reached = map[string]int{}, map[point.Point]int{}
	}
	s.Seeds++
	s.Backups += o.Result.Backups
	s.Restores += o.Result.Restores
	s.Faults += o.Result.Faults
	s.CPU += o.CPU
	s.Virtual += o.Virtual
	if o.Failed() {
		s.Failed = append(s.Failed, o.Seed)
	}
	for kind, n := range o.Result.FaultKinds {
		s.faults[kind] += n
	}
	for _, p := range o.Points {
		place := *p
		place.Passes = 0
		s.reached[place] += min(p.Passes, 1)
	}
}

// rare is the share of the seeds below which a branch counts as rarely reached.
const rare = 0.05

// branches returns the branches that so many seeds reached, from least up to but not including most.
func (s *Summary) branches(least, most float64) []point.Point {
	found := slices.DeleteFunc(slices.Collect(maps.Keys(s.reached)), func(p point.Point) bool {
		return p.Effect != "" || float64(s.reached[p]) < least || float64(s.reached[p]) >= most
	})
	slices.SortFunc(found, func(a, b point.Point) int { return cmp.Or(cmp.Compare(a.File, b.File), a.Line-b.Line) })
	return found
}

func (s *Summary) String() string {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(s.faults)) {
		kinds = append(kinds, fmt.Sprint(kind, " ", s.faults[kind]))
	}
	seeds := float64(s.Seeds)
	slices.Sort(s.Failed)
	return fmt.Sprintf("faults: %s\nbranches: %d in the nodes' code, %d reached by under %g%% of the seeds, %d by none\n"+
		"%d seeds, %v of virtual time in %v of CPU: %d backups, %d restores, %d faults; %d seeds failed %v\n",
		strings.Join(kinds, ", "), len(s.branches(0, seeds+1)), len(s.branches(1, rare*seeds)), 100*rare, len(s.branches(0, 1)),
		s.Seeds, s.Virtual.Round(time.Second), s.CPU.Round(time.Second), s.Backups, s.Restores, s.Faults, len(s.Failed), s.Failed)
}

// Branches lists every branch, after the number of seeds that reached it.
func (s *Summary) Branches() (list []byte) {
	for _, p := range s.branches(0, float64(s.Seeds+1)) {
		list = fmt.Appendf(list, "%d\t%v\n", s.reached[p], &p)
	}
	return list
}
