package retention

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// byJob splits a dataset's snapshots into one series for each job, in the
// given order. In a series, each snapshot's ancestors are its nearest ones of that series.
func (p *planner) byJob(entries []catalog.Entry) (all [][]catalog.Entry) {
	seriesOf, places, byJob := map[record.ID]int{}, map[record.ID]int{}, map[record.Job]int{}
	for i, job := range p.jobsOf(entries) {
		e := entries[i]
		n, ok := byJob[job]
		if !ok {
			n, byJob[job] = len(all), len(all)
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
			for todo := series[i].Lineage(); len(todo) > 0; todo = todo[1:] {
				place, known := places[todo[0]]
				if !known || seen[todo[0]] || place > oldest {
					continue
				}
				seen[todo[0]] = true
				if seriesOf[todo[0]] == n {
					nearest = append(nearest, todo[0])
				} else {
					todo = append(todo, entries[place].Lineage()...)
				}
			}
			series[i].Ancestors = nearest
		}
	}
	return all
}
