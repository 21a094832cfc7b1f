package console

import (
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/text"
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
		"dataset":  {datasetPage{Rows: []historyRow{{Entry: &catalog.Entry{State: catalog.StateAbsent, Released: true}}}}, "too late to undelete here", "in the trash"},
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

func TestEveryHostIsBackedUpOnlyIfEverySiteHasTheBackups(t *testing.T) {
	for heading, c := range map[string]struct {
		b          api.SiteStatus
		incomplete string
	}{
		"Every host is backed up":           {},
		"Backups are still on the way to b": {b: api.SiteStatus{Snapshots: api.SnapshotCounts{Pending: 3}}},
		"still on the way to b":             {b: api.SiteStatus{Peers: []api.PeerStatus{{Site: "a", Unread: 3}}}},
		"be judged yet":                     {incomplete: "the site is rebuilding"},
	} {
		page := overviewPage{ReportResponse: &api.ReportResponse{
			HostReport: api.HostReport{Hosts: 3, Incomplete: c.incomplete},
			Sites:      []api.SiteReport{{Name: "a", Status: &api.SiteStatus{}}, {Name: "b", Status: &c.b}},
		}}
		var html strings.Builder
		if err := parseTemplates()["overview"].Execute(&html, frame{Data: page}); err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(html.String(), heading+"</h1>") {
			t.Errorf("the heading must end in %q:\n%s", heading, &html)
		}
	}
}

func TestASearchFindsARowAsTheListWritesIt(t *testing.T) {
	for query, want := range map[string][2]bool{"s3://Logs": {false, true}, "web/logs": {true, true}, "db": {}} {
		for i, bucket := range []bool{false, true} {
			if got := matches(&api.DatasetReport{Host: "web", Dataset: "logs", Bucket: bucket}, query); got != want[i] {
				t.Errorf("%q finds it: %v, where bucket is %v", query, got, bucket)
			}
		}
	}
}

func TestASitesBacklogIsShownOnce(t *testing.T) {
	const backlog = 777 << 20
	sites := []api.SiteReport{{Name: "a"}, {Name: "b"}, {Name: "c", Status: &api.SiteStatus{
		Site: "c", Leader: "c-1", Peers: []api.PeerStatus{{Site: "a"}, {Site: "b"}},
		Replication: &api.Replication{QueuedBytes: backlog, Links: []api.InboundLink{{Site: "a", BacklogBytes: backlog}, {Site: "b", BacklogBytes: backlog}}},
	}}}
	links := report.Links(sites)
	var html strings.Builder
	page := overviewPage{ReportResponse: &api.ReportResponse{}, Links: links, Map: drawMap(sites, links)}
	if err := parseTemplates()["overview"].Execute(&html, frame{Data: page}); err != nil {
		t.Fatal(err)
	}
	if n := strings.Count(html.String(), text.Bytes(backlog)); n != 1 {
		t.Errorf("the backlog is shown %d times:\n%s", n, &html)
	}
}

func TestPagesSayWhatIsSo(t *testing.T) {
	pending := historyRow{Entry: &catalog.Entry{State: catalog.StatePending, Sites: []string{"b"}, Snapshot: record.Snapshot{
		Time: time.Date(2027, 1, 2, 3, 4, 56, 0, time.UTC), Paths: [][]byte{[]byte("/srv/<a>"), []byte("/etc")},
	}}}
	missing := folderPage{place: place{entry: &manifest.Entry{}}, Rows: []item{{Entry: &manifest.Entry{Name: "gone", Omitted: "no such file"}}}}
	for _, c := range []struct {
		page        string
		data        any
		says, never string
	}{
		{"dataset", datasetPage{Rows: []historyRow{pending}, Away: []string{"b"}}, "out of reach", "on its way"},
		{"dataset", datasetPage{Rows: []historyRow{pending}}, "on its way", "out of reach"},
		{"dataset", datasetPage{Rows: []historyRow{pending}}, "03:04:56", "ends before"},
		{"dataset", datasetPage{Rows: []historyRow{pending}}, "/srv/&lt;a&gt;, /etc", "<a>"},
		{"dataset", redact.Names(datasetPage{Rows: []historyRow{pending}}), "03:04:56", "/srv"},
		{"browse", missing, "not read", "1970"},
		{"hosts", hostsPage{pager: pager{Page: 9}, Hosts: &api.HostReport{}, Matches: 3}, "ends before page 9", "No host matches"},
	} {
		var html strings.Builder
		if err := parseTemplates()[c.page].Execute(&html, frame{Data: c.data}); err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(html.String(), c.says) || strings.Contains(html.String(), c.never) {
			t.Errorf("the %s page must say %q, and not %q:\n%s", c.page, c.says, c.never, &html)
		}
	}
}
