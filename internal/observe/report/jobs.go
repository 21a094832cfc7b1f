package report

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// central judges datasets by the central jobs, which say what is due unless an expectation does.
type central struct {
	*judge
	snapshots *catalog.Snapshots
	// hosts are enrolled and not revoked, in order.
	hosts []string
}

func (f *figures) central(j *judge, r kv.Reader) *central {
	if jobs.Changes.Moved(r, &f.jobsMark) || f.jobs == nil {
		f.jobs = jobs.Load(f.cat, r)
	}
	j.book, j.dues = f.jobs, loadDues(r, j.expected, f.jobs)
	c := &central{judge: j, snapshots: f.cat.Snapshots}
	for host, active := range j.enrolled {
		if active && c.book.InUse() {
			c.hosts = append(c.hosts, host)
		}
	}
	slices.Sort(c.hosts)
	return c
}

// writtenOff reports whether nothing is expected of a dataset.
func (j *judge) writtenOff(name catalog.DatasetName) bool {
	return j.dues.of(j.r, name, j.expected.of(name.Host, name.Dataset)).Never
}

func madeCentrally(e *catalog.Entry) bool { return e.Snapshot.Job().Central() }

// findings returns those that a dataset has for its central job.
func (c *central) findings(name catalog.DatasetName, d *digest) []api.Finding {
	expected := c.dues.of(c.r, name, d.expected)
	switch job := c.book.Job(name.Host, name.Dataset); {
	case expected.Never:
	case job == nil && len(d.snapshots) > 0 && madeCentrally(d.snapshots[0]):
		return []api.Finding{api.JobRemoved}
	case job == nil:
	case job.Paused:
		return []api.Finding{api.JobPaused}
	case expected.Within > 0 && !c.ranWithin(name, d, expected.Within):
		return []api.Finding{api.Late}
	}
	return nil
}

// ranWithin reports whether the central job has a snapshot that is young enough. No other backup of the dataset stands in for it.
func (c *central) ranWithin(name catalog.DatasetName, d *digest, within time.Duration) bool {
	if slices.ContainsFunc(d.snapshots, madeCentrally) {
		return slices.ContainsFunc(d.snapshots, func(e *catalog.Entry) bool { return madeCentrally(e) && c.age(e) <= within })
	}
	for e := range c.snapshots.Dataset(c.r, name.Host, name.Dataset) { // It may run more seldom than the digest looks back.
		if old := c.age(&e) > within; old || madeCentrally(&e) && !e.Expired() {
			return !old
		}
	}
	return false
}

// neverRan returns a row for each job that has a schedule and no snapshot of a host, and adds those to seen.
func (c *central) neverRan(seen map[catalog.DatasetName]bool) (rows []api.DatasetReport) {
	for _, host := range c.hosts {
		for _, name := range c.book.Names() {
			dataset := catalog.DatasetName{Host: host, Dataset: name}
			if job := c.book.Job(host, name); job != nil && job.Period() > 0 && !seen[dataset] && !c.writtenOff(dataset) {
				row := api.DatasetReport{Host: host, Dataset: name, Findings: []api.Finding{api.NeverSeen}}
				if job.Paused {
					row.Findings = gravestFirst(append(row.Findings, api.JobPaused))
				}
				rows, seen[dataset], seen[catalog.DatasetName{Host: host}] = append(rows, row), true, true
			}
		}
	}
	return rows
}

// uncovered returns the hosts that no job covers, unless none is expected of them, and marks the rows of those that have no snapshot either.
func (c *central) uncovered(rows []api.DatasetReport) []string {
	hosts := append([]string{}, c.hosts...)
	hosts = slices.DeleteFunc(hosts, func(host string) bool { return c.book.Covers(host) || c.expected.of(host, "").Never })
	for i := range rows {
		if row := &rows[i]; row.Dataset == "" && slices.Contains(row.Findings, api.NeverSeen) {
			if _, found := slices.BinarySearch(hosts, row.Host); found {
				row.Findings = gravestFirst(append(row.Findings, api.NoJob))
			}
		}
	}
	return hosts
}
