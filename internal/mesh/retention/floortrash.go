package retention

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Any administrator can forget a snapshot, but only the recovery kit can lower the floor. So a forgotten snapshot that
// the floor needs stays in the trash, for up to a year. A site whose trash period is under a day has no such defence.

// FloorNeeds returns those of the lives that are due for release whose snapshots must stay in the trash.
func FloorNeeds(c *catalog.Catalog, r kv.Reader, due []record.Dot, trash time.Duration) (needed []record.Dot) {
	if len(due) == 0 || trash < day {
		return nil
	}
	floor, p := storedFloor(r), &planner{now: clock.Now(), jobs: &oldJobs{}}
	datasets := map[catalog.DatasetName]map[record.ID]bool{}
	for _, born := range due {
		e, stay := c.Trash.Stay(r, born)
		if !e.Forgotten || e.Snapshot.Kind == record.KindSeal || stay >= year || !floorIsOn(floor, e.Snapshot.Host) {
			continue
		}
		name := catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset}
		if datasets[name] == nil {
			datasets[name] = p.floorWithForgotten(slices.Collect(c.Snapshots.Dataset(r, name.Host, name.Dataset)))
		}
		if datasets[name][e.ID] {
			needed = append(needed, born)
		}
	}
	return needed
}

// floorWithForgotten returns the forgotten snapshots of a dataset that the floor needs, besides all that have not expired.
func (p *planner) floorWithForgotten(entries []catalog.Entry) map[record.ID]bool {
	for i, e := range entries {
		entries[i].Expired = e.Expired && (!e.Forgotten || e.Released || !e.Listed)
	}
	needed := map[record.ID]bool{}
	for _, members := range p.byJob(entries) {
		series := p.examine(members)
		for _, c := range series {
			if c.counts = c.Visible(); c.counts && !c.Forgotten {
				c.keep("listed")
			}
		}
		keepFloor(series, p.now)
		followed := ancestorsOf(series, func(c *candidate) bool { return c.counts })
		for i, c := range slices.Backward(series) {
			// A forgotten ancestor would be the last in its turn, and go for the one before it.
			suffices := func(earlier *candidate) bool {
				return earlier.kept() && (!earlier.Forgotten || !followed[earlier]) && earlier.flaws.within(c.flaws) && near(earlier, c, week)
			}
			if c.counts && !followed[c] && !slices.ContainsFunc(series[i+1:], suffices) {
				c.keepForFloor("floor: the last of its branch")
			}
			needed[c.ID] = c.floor
		}
	}
	return needed
}
