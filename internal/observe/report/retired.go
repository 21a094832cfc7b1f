package report

import (
	"slices"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// ofLivingHosts are the findings that ask for another backup.
var ofLivingHosts = []api.Finding{
	api.Failed, api.Late, api.JobRemoved, api.JobPaused, api.NeverSeen, api.NoJob, api.InTrash, api.Partial, api.Torn, api.Grown, api.PilingUp, api.Siblings,
}

// excuseRetired expects nothing more of retired hosts. What they have saved must still be safe.
func (f *figures) excuseRetired(r kv.Reader, rows []api.DatasetReport) []api.DatasetReport {
	retired := retention.Retired(r, access.Register{Catalog: f.cat}.Enrolment)
	left := rows[:0]
	for _, row := range rows {
		if _, is := retired[row.Host]; is {
			if !row.Seen() {
				continue
			}
			row.Findings = slices.DeleteFunc(row.Findings, func(f api.Finding) bool { return slices.Contains(ofLivingHosts, f) })
			row.Failures, row.Failure = nil, nil
		}
		left = append(left, row)
	}
	return left
}
