// Package report is the morning check: which hosts need a look, and how every
// site is. The command line, the console and the metrics all show what it finds.
package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/mesh/access"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/site/kv"
	"meshvault/internal/trust"
)

// surveyor judges the datasets of one state of the catalog.
type surveyor struct {
	cat      *catalog.Catalog
	r        kv.Reader
	now      time.Time
	sites    int
	expected expectations
	// enrolled holds the hosts that have had a credential: true if one is valid
	// or has merely run out, and false if all were revoked.
	enrolled map[string]bool
}

// Survey judges every host. It reads only the newest snapshots of each dataset,
// so its cost does not grow with the history.
func Survey(cat *catalog.Catalog, r kv.Reader, now time.Time) *api.HostSurvey {
	s := surveyor{
		cat: cat, r: r, now: now, sites: len(cat.Members(r)),
		expected: loadExpectations(cat, r), enrolled: map[string]bool{},
	}
	register := access.Register{Catalog: cat}
	for c := range register.Credentials(r, trust.Host, "", "") {
		s.enrolled[c.Name] = s.enrolled[c.Name] || register.State(r, c, now) != api.CredentialRevoked
	}

	rows, seen := []api.DatasetReport{}, map[string]bool{}
	for newest, heads := range cat.Newest(r) {
		rows, seen[newest.Snapshot.Host] = append(rows, s.judge(newest, heads)), true
	}
	for host, active := range s.enrolled {
		if active && !seen[host] && !s.expected.of(host, "").Never {
			rows = append(rows, api.DatasetReport{Host: host, Findings: []api.Finding{api.NeverSeen}})
		}
	}
	return summarize(rows, now)
}

func (s *surveyor) judge(e catalog.Entry, heads []catalog.Entry) api.DatasetReport {
	alone := func(e catalog.Entry) bool { return len(e.Sites) == 1 && s.sites > 1 }
	holds := map[api.Finding]bool{
		api.Nowhere:   e.Lost(),
		api.Late:      s.late(&e),
		api.Shrunken:  e.Snapshot.Shrunken,
		api.Rewritten: e.Snapshot.Rewritten,
		api.Partial:   e.Snapshot.Omitted > 0,
		api.OneSite:   alone(e) || slices.ContainsFunc(heads, alone),
		api.Siblings:  len(heads) > 1,
	}
	return api.DatasetReport{
		Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset, Snapshot: e.ID, Time: e.Snapshot.Time, Sites: e.Sites,
		Files: e.Snapshot.Files, Bytes: e.Snapshot.Bytes, Omitted: e.Snapshot.Omitted,
		Findings: slices.DeleteFunc(api.Findings(), func(f api.Finding) bool { return !holds[f] }),
	}
}

func (s *surveyor) late(newest *catalog.Entry) bool {
	expected := s.expected.of(newest.Snapshot.Host, newest.Snapshot.Dataset)
	if active, known := s.enrolled[newest.Snapshot.Host]; expected.Never || known && !active {
		return false
	}
	age := s.now.Sub(newest.Snapshot.Time)
	if age < 0 {
		// A wrong clock dated it, and must not excuse the host until that date.
		age = s.cat.Elapsed(s.r) - newest.Arrived
	}
	return age > expected.Within
}

func summarize(rows []api.DatasetReport, now time.Time) *api.HostSurvey {
	survey := &api.HostSurvey{Time: now, Counts: map[api.Finding]int{}, Datasets: rows}
	findings := api.Findings()
	for _, f := range findings {
		survey.Counts[f] = 0
	}
	byHost := map[string][]api.Finding{}
	for _, row := range rows {
		byHost[row.Host] = append(byHost[row.Host], row.Findings...)
	}
	for _, found := range byHost {
		survey.Hosts++
		survey.Troubled += min(len(found), 1)
		slices.Sort(found)
		for _, f := range slices.Compact(found) {
			survey.Counts[f]++
		}
	}

	rank := func(row *api.DatasetReport) int {
		if len(row.Findings) == 0 {
			return len(findings)
		}
		return slices.Index(findings, row.Findings[0])
	}
	slices.SortFunc(rows, func(a, b api.DatasetReport) int {
		return cmp.Or(cmp.Compare(rank(&a), rank(&b)), strings.Compare(a.Host, b.Host), strings.Compare(a.Dataset, b.Dataset))
	})
	return survey
}

// Troubled returns the datasets of a survey that have a finding.
func Troubled(survey *api.HostSurvey) []api.DatasetReport {
	rows := survey.Datasets
	if fine := slices.IndexFunc(rows, func(row api.DatasetReport) bool { return len(row.Findings) == 0 }); fine >= 0 {
		return rows[:fine]
	}
	return rows
}
