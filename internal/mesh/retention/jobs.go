package retention

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// member is a snapshot in the series of its job. Its Ancestors are the nearest ones of that series.
type member struct{ catalog.Entry }

// byJob splits a dataset's snapshots into one series for each job, in the given order. Clones have a series each.
func (p *planner) byJob(entries []catalog.Entry) (all [][]member) {
	type history struct {
		job     record.Job
		machine record.Machine
	}
	seriesOf, places, byHistory, cloned := map[record.ID]int{}, map[record.ID]int{}, map[history]int{}, catalog.Cloned(entries)
	for i, job := range p.jobsOf(entries) {
		e, h := entries[i], history{job: job}
		if cloned {
			h.machine = e.Snapshot.Machine
		}
		n, ok := byHistory[h]
		if !ok {
			n, byHistory[h] = len(all), len(all)
			all = append(all, nil)
		}
		all[n] = append(all[n], member{Entry: e})
		seriesOf[e.ID] = n
		places[e.ID] = i
	}
	for n, series := range all {
		oldest := places[series[len(series)-1].ID]
		for i := range series {
			var nearest []record.ID
			m, seen := &series[i], map[record.ID]bool{}
			for todo := m.Ancestry(); len(todo) > 0; todo = todo[1:] {
				place, known := places[todo[0]]
				if !known || seen[todo[0]] || place > oldest {
					continue
				}
				seen[todo[0]] = true
				if seriesOf[todo[0]] == n {
					nearest = append(nearest, todo[0])
				} else {
					todo = append(todo, entries[place].Ancestry()...)
				}
			}
			m.Ancestors = nearest
		}
	}
	return all
}
