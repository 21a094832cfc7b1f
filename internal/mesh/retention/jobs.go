package retention

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// member is a snapshot in the series of its job. Its Ancestors are the nearest ones of that series.
type member struct{ catalog.Entry }

// seriesKey is what the snapshots of one series share.
type seriesKey struct {
	job record.Job
	// machine is zero unless the dataset is cloned, and maker is as in byMaker.
	machine record.Machine
	maker   int
}

// byJob splits a dataset's snapshots into one series for each job, in the given order.
// Clones have a series each, and so have machines that may yet turn out to be clones.
func (p *planner) byJob(entries []catalog.Entry) [][]member {
	keys, places := p.seriesKeys(entries), map[seriesKey][]int{}
	for i, key := range keys {
		places[key] = append(places[key], i)
	}
	for _, group := range places {
		job := make([]*catalog.Entry, len(group))
		for n, i := range group {
			job[n] = &entries[i]
		}
		for n, maker := range byMaker(job) {
			keys[group[n]].maker = maker
		}
	}
	return split(entries, keys)
}

// seriesKeys tells apart jobs, and the machines that are known to be clones.
func (p *planner) seriesKeys(entries []catalog.Entry) []seriesKey {
	keys, cloned := make([]seriesKey, len(entries)), catalog.Cloned(entries)
	for i, job := range p.jobsOf(entries) {
		if keys[i].job = job; cloned {
			keys[i].machine = entries[i].Snapshot.Machine
		}
	}
	return keys
}

// split returns a series for each key.
func split(entries []catalog.Entry, keys []seriesKey) (all [][]member) {
	seriesOf, places, byHistory := map[record.ID]int{}, map[record.ID]int{}, map[seriesKey]int{}
	for i, h := range keys {
		e := entries[i]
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
