package retention

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// bySources splits a dataset's snapshots into one series for each set of sources, in the
// given order. In a series, each snapshot's ancestors are its nearest ones of that series.
func bySources(entries []catalog.Entry) (all [][]catalog.Entry) {
	seriesOf, places, bySource := map[record.ID]int{}, map[record.ID]int{}, map[record.Job]int{}
	for i, e := range entries {
		sources := e.Snapshot.Job()
		n, ok := bySource[sources]
		if !ok {
			n, bySource[sources] = len(all), len(all)
			all = append(all, nil)
		}
		all[n] = append(all[n], e)
		seriesOf[e.ID] = n
		places[e.ID] = i
	}
	for n, series := range all {
		oldest := places[series[len(series)-1].ID]
		for i := range series {
			var nearest []record.ID
			seen := map[record.ID]bool{}
			for todo := slices.Clone(series[i].Ancestors); len(todo) > 0; todo = todo[1:] {
				place, known := places[todo[0]]
				if !known || seen[todo[0]] || place > oldest {
					continue
				}
				seen[todo[0]] = true
				if seriesOf[todo[0]] == n {
					nearest = append(nearest, todo[0])
				} else {
					todo = append(todo, entries[place].Ancestors...)
				}
			}
			series[i].Ancestors = nearest
		}
	}
	return all
}

// markFlaws finds the snapshots of a series, newest first, that must not displace a good one.
func markFlaws(series []*candidate) {
	// While the only replacement of everything is the second backup's, it may have been ransomware's.
	unexplained := series[0].Snapshot.Turnover.OnlyAtFirst()
	var good *record.Snapshot
	for _, c := range slices.Backward(series) {
		s := &c.Snapshot
		// Snapshots of version 1 may have been compared with another job's.
		if s.Turnover == 0 && !s.Imported && good != nil && s.FarSmaller(good) {
			s.Shrunken = true
		}
		c.flawed = s.Omitted > 0 || s.Suspect() || unexplained && s.Turnover.OnlyAtFirst()
		if !c.Expired && !s.Suspect() && !s.Imported {
			good = s
		}
	}
}
