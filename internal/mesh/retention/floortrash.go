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
	if all, err := stored(r); err == nil {
		for _, source := range all.Policies {
			p.policies = append(p.policies, &policy{Policy: source})
		}
		p.removed, p.stalls, p.elapsed = all.AlsoRemoved, storedStalls(r), c.Trash.Elapsed(r)
	}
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
		if datasets[name][e.ID] && !p.endedByKit(r, name, &e) {
			needed = append(needed, born)
		}
	}
	return needed
}

// endedByKit reports whether a snapshot is past a limit that the floor yields to.
func (p *planner) endedByKit(r kv.Reader, name catalog.DatasetName, e *catalog.Entry) bool {
	left, last := new(p.limitsOf(r, name)).left(e, p.now, p.elapsed, false)
	return last != nil && left <= 0 && last.kit
}

// floorWithForgotten returns the forgotten snapshots of a dataset that the floor needs, besides all that have not expired.
// It counts those that only other members have, since this site's trash period may be the only long one.
func (p *planner) floorWithForgotten(entries []catalog.Entry) map[record.ID]bool {
	for i, e := range entries {
		if e.Forgotten && !e.Released && (e.Listed() || len(e.Sites) > 0) || e.State == catalog.StateElsewhere && !e.Lost() {
			entries[i].State = catalog.StateVisible
		}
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
		keepLastOfBranches(series)
		for _, c := range series {
			needed[c.ID] = c.floor
		}
	}
	return needed
}

// keepLastOfBranches keeps the forgotten snapshots that end a branch, unless an earlier one can stand in for them.
//
// A freed snapshot leaves no trace, so only a later one that is left stops its stand-in from going for an earlier one in turn.
// That is why a job's newest always stays, and why an ancestor stands in only if the job has gone on from it.
func keepLastOfBranches(series []*candidate) {
	followed := ancestorsOf(series, func(c *candidate) bool { return c.counts })
	newest := map[bool]time.Time{}       // by whether they are imports
	wentOn := map[*candidate]time.Time{} // the date of each one's latest listed descendant
	for _, c := range series {
		latest := wentOn[c]
		if date := c.Snapshot.Time; c.counts && !c.future {
			if date.After(newest[c.Snapshot.Imported]) {
				newest[c.Snapshot.Imported] = date
			}
			if !c.Forgotten && date.After(latest) {
				latest = date
			}
		}
		for _, a := range c.ancestors {
			if latest.After(wentOn[a]) {
				wentOn[a] = latest
			}
		}
	}
	for i, c := range slices.Backward(series) {
		if !c.counts || followed[c] {
			continue
		}
		suffices := func(earlier *candidate) bool {
			lasts := !followed[earlier] || !earlier.Forgotten && wentOn[earlier].After(c.Snapshot.Time)
			return earlier.kept() && lasts && earlier.flaws.within(c.flaws) && near(earlier, c, week)
		}
		if !newest[c.Snapshot.Imported].After(c.Snapshot.Time) || !slices.ContainsFunc(series[i+1:], suffices) {
			c.keepForFloor("floor: the last of its branch")
		}
	}
}
