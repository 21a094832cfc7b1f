package console

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestPagesShowBadNews(t *testing.T) {
	tested := api.DatasetReport{Host: "web", Dataset: "default", TestRestore: api.TestRecord{Passed: &api.TestRestore{}, Failed: &api.TestRestore{}}}
	silent := []api.SiteReport{{Name: "a"}, {Name: "b"}}
	links := report.Links(silent)
	for page, c := range map[string]struct {
		data        any
		says, never string
	}{
		"hosts":    {hostsPage{Hosts: &api.HostReport{}, Rows: []api.DatasetReport{tested}}, ">failed<", "passed"},
		"browse":   {folderPage{place: place{entry: &manifest.Entry{Carried: &manifest.Carry{Why: "<denied>"}}}}, "an old copy", "<denied>"},
		"dataset":  {datasetPage{Rows: []historyRow{{Entry: &catalog.Entry{Expired: true, Released: true}}}}, "too late to undelete here", "in the trash"},
		"overview": {overviewPage{ReportResponse: &api.ReportResponse{}, Links: links, Map: drawMap(silent, links)}, ">unknown<", "to go"},
	} {
		var html strings.Builder
		if err := parseTemplates()[page].Execute(&html, frame{Data: c.data}); err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(html.String(), c.says) || strings.Contains(html.String(), c.never) {
			t.Errorf("the %s page must say %q, and not %q:\n%s", page, c.says, c.never, &html)
		}
	}
}
