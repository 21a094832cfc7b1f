package report

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestASiteThatIsAwayOrFullIsSaidOnce(t *testing.T) {
	for _, sites := range []Conditions{{Away: []string{"b"}}, {Full: []string{"b"}}} {
		s := newSite(t, "a", "b", "c")
		s.sites = sites
		s.commit("fresh", time.Hour, record.Snapshot{})
		s.commit("fresh", time.Hour, record.Snapshot{Dataset: "second"})
		s.commit("partial", time.Hour, record.Snapshot{Omitted: 1})
		s.commit("stuck-at-c", 20*time.Hour, record.Snapshot{})
		hosts := s.kept.judge(s.tx, morning, s.sites)
		if want := []api.Absence{{Site: "b", Full: sites.Full != nil, Hosts: 3, OneSite: 3}}; !slices.Equal(hosts.Absences, want) {
			t.Errorf("the absences are %+v", hosts.Absences)
		}
		if rows, more := Gravest(hosts, 10); more != 0 || len(rows) != 2 || rows[0].Host != "partial" || rows[1].Host != "stuck-at-c" {
			t.Errorf("the rows are %+v, and %d more", rows, more)
		}
	}
}

func TestWritesToBucketsAreNoSnapshotsToGo(t *testing.T) {
	for seals, want := range []string{"2 snapshots to go", "1 snapshot and some writes to buckets to go", "some writes to buckets to go"} {
		if got := DescribeNight(api.SiteNight{Replication: &api.Replication{Fresh: 2, Seals: seals}}, morning); got != want+", no estimate of the end" {
			t.Errorf("with %d seals it says %q", seals, got)
		}
	}
}
