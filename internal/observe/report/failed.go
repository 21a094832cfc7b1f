package report

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// sortFailures returns each dataset's failures that stand, and the hosts with one that does not. It needs an update.
func (f *figures) sortFailures() (standing map[catalog.DatasetName][]api.Failure, ended []string) {
	newest := map[catalog.DatasetName][]failures.Success{}
	for name, d := range f.datasets.Values {
		if host := (catalog.DatasetName{Host: name.Host}); f.failures.Values[name.Host] != nil {
			newest[name], newest[host] = d.newest, append(newest[host], d.newest...)
		}
	}
	standing = map[catalog.DatasetName][]api.Failure{}
	for host, records := range f.failures.Values {
		for _, failure := range records {
			if name := (catalog.DatasetName{Host: host, Dataset: failure.Dataset}); failure.Stands(slices.Values(newest[name])) {
				standing[name] = append(standing[name], failure.Failure)
			} else {
				ended = append(ended, host)
			}
		}
	}
	return standing, slices.Compact(ended)
}

// withFailures adds the finding to the rows, and a row for each failure that has none.
func (j *judge) withFailures(rows []api.DatasetReport, standing map[catalog.DatasetName][]api.Failure) []api.DatasetReport {
	for name := range standing {
		if j.revoked(name.Host) || j.writtenOff(name) {
			delete(standing, name)
		}
	}
	for i := range rows {
		row := &rows[i]
		if name := (catalog.DatasetName{Host: row.Host, Dataset: row.Dataset}); standing[name] != nil && !row.Bucket {
			row.Failures, row.Findings = standing[name], gravestFirst(append(row.Findings, api.Failed))
			delete(standing, name)
		}
	}
	for name, all := range standing {
		rows = append(rows, api.DatasetReport{Host: name.Host, Dataset: name.Dataset, Findings: []api.Finding{api.Failed}, Failures: all})
	}
	for i := range rows {
		if all := rows[i].Failures; len(all) > 0 {
			rows[i].Failure = &all[len(all)-1]
		}
	}
	return rows
}

// byCause groups the rows' failures, the cause with the most hosts first.
func byCause(rows []api.DatasetReport) []api.FailureGroup {
	groups := []api.FailureGroup{}
	for _, cause := range api.Causes() {
		group, hosts, messages := api.FailureGroup{Cause: cause}, map[string]bool{}, map[redact.Text]int{}
		for i := range rows {
			failed := rows[i].FailuresBy(cause)
			group.Datasets += min(len(failed), 1)
			for _, f := range failed {
				hosts[rows[i].Host] = true
				if messages[f.Message]++; messages[f.Message] > messages[group.Message] {
					group.Message = f.Message
				}
			}
		}
		if group.Hosts = len(hosts); group.Hosts > 0 {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b api.FailureGroup) int { return cmp.Compare(b.Hosts, a.Hosts) })
	return groups
}

// endedFailures returns the hosts that have backed up since they reported a failure.
func (f *figures) endedFailures(r kv.Reader, now time.Time) (hosts []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failures.Update(r, 0, failures.Book{Catalog: f.cat}.Records(r))
	if len(f.failures.Values) > 0 && !rebuild.IsReplaying(r) {
		f.update(r, now, 0)
		_, hosts = f.sortFailures()
	}
	return hosts
}

// tidyFailures removes those that have ended whenever this node leads, until ctx ends.
func (s *Service) tidyFailures(ctx context.Context) {
	s.Group.WhileLeader(ctx, func(ctx context.Context) {
		for wait.Sleep(ctx, time.Minute) {
			var hosts []string
			s.Group.Look(func(r kv.Reader) { hosts = s.figures.endedFailures(r, clock.Now().UTC()) })
			_ = failures.Book{Catalog: s.Catalog}.ProposeTidy(ctx, s.Group, hosts) // They are still there in a minute.
		}
	})
}
