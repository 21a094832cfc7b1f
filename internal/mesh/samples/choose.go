package samples

import (
	"cmp"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Candidate is a match, with what the searcher knows of it.
type Candidate struct {
	Match
	// Node tells apart the indexes that were asked.
	Node int
	// Sure says that the other site is known to have the chunk.
	Sure bool
}

// Choice is the bases for a query.
type Choice struct {
	Bases []chunk.Name
	// Covered is about how many of the query's bytes they have, and Seeks how many reading them takes.
	Covered, Seeks int
}

// neighbours is how many chunks in a row share a seek.
const neighbours = 16

type place struct {
	node int
	run  uint64
}

func (c *Candidate) place() place { return place{c.Node, c.Serial / neighbours} }

// Choose returns at most so many bases that have most of the query between them. Those that are Sure come first.
// It spends a seek only on at least perSeek cells.
func (q *Query) Choose(candidates []Candidate, most, perSeek int) (choice Choice) {
	covered := make([]bool, q.size/cellSize+1)
	cells := func(c *Candidate) (fresh []int32) {
		for _, probe := range c.Probes {
			if probe >= 0 && int(probe) < len(q.cells) && !covered[q.cells[probe]] {
				fresh = append(fresh, q.cells[probe])
			}
		}
		return slices.Compact(fresh)
	}
	candidates = slices.Clone(candidates)
	slices.SortFunc(candidates, func(a, b Candidate) int {
		if a.Sure != b.Sure {
			if a.Sure {
				return -1
			}
			return 1
		}
		return cmp.Or(len(b.Probes)-len(a.Probes), a.Name.Compare(b.Name))
	})
	var chosen []Candidate
	gains := map[place]int{}
	for _, c := range candidates {
		fresh := cells(&c)
		// One that mostly repeats an earlier one is another version of it.
		if len(fresh) == 0 || 4*len(fresh) < len(c.Probes) || len(chosen) >= most {
			continue
		}
		for _, cell := range fresh {
			covered[cell] = true
		}
		chosen, gains[c.place()] = append(chosen, c), gains[c.place()]+len(fresh)
	}
	chosen = slices.DeleteFunc(chosen, func(c Candidate) bool { return gains[c.place()] < perSeek })
	// In their stored order, a copy can run on from one into the next.
	slices.SortFunc(chosen, func(a, b Candidate) int { return cmp.Or(a.Node-b.Node, cmp.Compare(a.Serial, b.Serial)) })
	for _, c := range chosen {
		choice.Bases = append(choice.Bases, c.Name)
	}
	for _, gain := range gains {
		if gain >= perSeek {
			choice.Covered, choice.Seeks = choice.Covered+gain*cellSize, choice.Seeks+1
		}
	}
	return choice
}
