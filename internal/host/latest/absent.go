package latest

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
