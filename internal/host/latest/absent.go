package latest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/glob"
)

// Absence is a host or a dataset that should have a snapshot, and has none.
type Absence struct{ Host, Dataset, Reason string }

// Absent returns what a report misses of the hosts that match some patterns, and also their buckets.
func (f *Fleet) Absent(report []api.DatasetReport, hosts []string) (absent []Absence, buckets []api.DatasetReport) {
	if len(f.among.Tags)+len(f.among.Paths) > 0 || f.among.Machine != 0 {
		return nil, nil
	}
	for _, row := range report {
		switch matches := slices.ContainsFunc(hosts, func(pattern string) bool { return glob.Match(pattern, row.Host) }); {
		case !matches || !f.among.Covers(row.Host, row.Dataset):
		case row.Bucket:
			buckets = append(buckets, row)
		case f.Has(row.Host, row.Dataset):
		case slices.Contains(row.Findings, api.InTrash):
			absent = append(absent, Absence{row.Host, row.Dataset, "all of its snapshots are in the trash, from where undelete may bring one back"})
		case slices.Contains(row.Findings, api.NeverSeen):
			absent = append(absent, Absence{row.Host, row.Dataset, "it is enrolled or expected, but no reachable site knows of a backup"})
		}
	}
	return absent, buckets
}

// Report returns all datasets and buckets with their findings, from the first site in reach that can judge them. It warns if none can.
func (f *Fleet) Report(ctx context.Context) []api.DatasetReport {
	var failure error
	for _, site := range f.reachable() {
		report, err := client.Call(ctx, site, api.Report, &api.ReportRequest{All: true})
		if failure = err; err == nil && report.Incomplete == "" {
			return report.Datasets
		} else if err == nil {
			failure = errors.New(report.Incomplete)
		}
	}
	f.warn(fmt.Errorf("hosts that have no snapshot may go unnamed: %w", failure))
	return nil
}

// noteUndecided sets f.Undecided from the snapshots that no site in reach has ruled in or out. One that its job has since followed with a match does not count.
func (f *Fleet) noteUndecided(snapshots []api.SnapshotInfo) {
	noted := map[[2]string]bool{}
	for _, open := range snapshots {
		s := &open.Snapshot
		patterns := slices.DeleteFunc(slices.Clone(f.hosts), func(pattern string) bool { return !glob.Match(pattern, s.Host) })
		followed := slices.ContainsFunc(ofDataset(f.Jobs, s.Host, s.Dataset), func(job api.SnapshotInfo) bool {
			return job.Snapshot.Job() == s.Job() && job.Compare(&open) >= 0
		})
		if name := [2]string{s.Host, s.Dataset}; len(patterns) > 0 && !followed && !noted[name] {
			noted[name] = true
			f.Undecided = append(f.Undecided, Absence{s.Host, s.Dataset, api.Undecided(&open, f.whyUndecided(&open)).Error()})
			f.Unmatched = slices.DeleteFunc(f.Unmatched, func(pattern string) bool { return slices.Contains(patterns, pattern) })
		}
	}
}

func (f *Fleet) whyUndecided(open *api.SnapshotInfo) error {
	switch {
	case len(open.Sites) == 0:
		return errors.New("its sources can't be read")
	case slices.ContainsFunc(f.reachable(), func(site *client.Site) bool { return slices.Contains(open.Sites, site.Name) }):
		return api.ErrSourcesUnknown
	}
	return fmt.Errorf("it is whole only at %s", strings.Join(open.Sites, ", "))
}
