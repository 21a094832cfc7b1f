package report

import (
	"slices"

	"github.com/meshvault/meshvault/internal/api"
)

func aboutCopies(f api.Finding) bool { return f == api.OneSite || f == api.MissingCopies }

// absences counts the hosts that each site leaves short of copies by being away or full, and marks the rows that have no other trouble.
func (j *judge) absences(rows []api.DatasetReport) []api.Absence {
	all := []api.Absence{}
	for _, site := range slices.Concat(j.Away, j.Full) {
		short, alone := map[string]bool{}, map[string]bool{}
		for i := range rows {
			row := &rows[i]
			if !slices.ContainsFunc(row.Findings, aboutCopies) || slices.Contains(row.Sites, site) || !slices.Contains(j.placed.Keepers(row.Host), site) {
				continue
			}
			if short[row.Host] = true; slices.Contains(row.Findings, api.OneSite) {
				alone[row.Host] = true
			}
			row.ByAbsence = !slices.ContainsFunc(row.Findings, func(f api.Finding) bool { return !aboutCopies(f) }) && !j.overdue(row)
		}
		if len(short) > 0 {
			all = append(all, api.Absence{Site: site, Full: slices.Contains(j.Full, site), Hosts: len(short), OneSite: len(alone)})
		}
	}
	return all
}

// overdue reports whether a site that is neither away nor full is hours late with a row's copy.
func (j *judge) overdue(row *api.DatasetReport) bool {
	return j.now.Sub(row.Time) > copyPatience && slices.ContainsFunc(j.placed.Keepers(row.Host), func(site string) bool {
		return !slices.Contains(row.Sites, site) && !slices.Contains(j.Away, site) && !slices.Contains(j.Full, site)
	})
}
