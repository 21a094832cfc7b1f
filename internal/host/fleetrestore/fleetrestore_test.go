package fleetrestore

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/host/restore"
)

func located(order uint64, sources ...string) *locatedJob {
	s := record.Snapshot{Order: order}
	for _, source := range sources {
		s.Paths = append(s.Paths, []byte(source))
	}
	info := &api.SnapshotInfo{ID: s.ID(), Snapshot: s, Verdict: record.Verdict{Judged: true}}
	return &locatedJob{info: info, layer: restore.NewLayer(&s, sources, nil), out: &Outcome{State: Failed}}
}

func TestAJobGetsTheGravestStateThatApplies(t *testing.T) {
	const within = 48 * time.Hour
	for name, c := range map[string]struct {
		age           time.Duration
		flaws         record.Flaws
		omitted       uint64
		pending       bool
		missed        *api.SnapshotInfo
		newer         []*heldSnapshot
		err           error
		state, reason string
	}{
		"just in time":        {age: within, state: Restored},
		"old":                 {age: within + 1, state: Stale, reason: "2.0 days old"},
		"not compared":        {pending: true, state: Doubtful, reason: "not yet been compared"},
		"rewritten":           {flaws: record.Rewritten, state: Doubtful, reason: "rewritten"},
		"partial":             {omitted: 2, state: Doubtful, reason: "could not read 2 items"},
		"old and shrunken":    {age: 2 * within, flaws: record.Shrunken, state: Stale, reason: "old; besides, it is empty"},
		"newer elsewhere":     {missed: &api.SnapshotInfo{}, state: Stale, reason: "no reachable site has it"},
		"newer in the target": {newer: []*heldSnapshot{{}}, state: Stale, reason: "the target keeps the files"},
		"failed and flawed":   {err: errors.New("no space"), flaws: record.Rewritten, state: Failed, reason: "no space"},
	} {
		d, job := datasetRestore{Restore: &Restore{Within: config.Duration(within), asOf: time.Now()}}, located(1, "/srv")
		job.info.Snapshot.Time, job.info.Snapshot.Omitted = d.asOf.Add(-c.age), c.omitted
		job.info.Verdict, job.missed = record.Verdict{Judged: !c.pending, Flaws: c.flaws}, c.missed
		d.judge(job, c.newer, c.err)
		if job.out.State != c.state || !strings.Contains(job.out.Reason, c.reason) || d.MissedNewer() != (c.missed != nil || c.newer != nil) {
			t.Errorf("%s: %+v, and missed a newer one: %v", name, job.out, d.MissedNewer())
		}
	}
}

func TestAJobIsReplacedOnlyIfNewerOnesNameAllOfItsSources(t *testing.T) {
	old := located(5, "/etc", "/srv")
	for name, c := range map[string]struct {
		plan []*locatedJob
		// want has the order of each source's successor.
		want map[string]uint64
	}{
		"the next that names all": {[]*locatedJob{located(7, "/etc", "/srv", "/var"), located(6, "/etc", "/home", "/srv")}, map[string]uint64{"/": 6}},
		"it was split":            {[]*locatedJob{located(6, "/etc"), located(7, "/srv")}, map[string]uint64{"/etc": 6, "/srv": 7}},
		"one source is unnamed":   {[]*locatedJob{located(6, "/etc")}, nil},
		"one part is older":       {[]*locatedJob{located(6, "/etc"), located(4, "/srv")}, nil},
	} {
		d := datasetRestore{plan: c.plan}
		successors, found := d.successorsOf(old.info)
		if found != (c.want != nil) || !maps.EqualFunc(successors, c.want, func(successor *locatedJob, order uint64) bool { return successor.info.Snapshot.Order == order }) {
			t.Errorf("%s: the successors are %v", name, successors)
		}
		if !found && !d.needs(t.Context(), old.info) {
			t.Errorf("%s: the old job is not restored", name)
		}
	}
}

func TestEveryHostThatWasAskedForAndHasNoSnapshotFailsOnce(t *testing.T) {
	of := func(host string) api.SnapshotInfo {
		return api.SnapshotInfo{Snapshot: record.Snapshot{Host: host, Dataset: "d"}}
	}
	warnings := 0
	r := Restore{
		Hosts: []string{"web-*", "web-new", "typo"}, Notify: func(string, ...any) { warnings++ },
		Fleet: &latest.Fleet{
			Jobs: []api.SnapshotInfo{of("web-1")}, Idle: []api.SnapshotInfo{of("web-1")},
			Later: []api.SnapshotInfo{of("web-1"), of("web-late"), of("web-late")}, Unmatched: []string{"web-new", "typo"},
		},
	}
	never, trashed := []api.Finding{api.NeverSeen}, []api.Finding{api.InTrash}
	var failed []string
	for _, out := range r.unrestorable([]api.DatasetReport{
		{Host: "db-new", Findings: never}, {Host: "web-1", Dataset: "d", Findings: trashed},
		{Host: "web-gone", Dataset: "d", Findings: trashed}, {Host: "web-new", Findings: never},
	}) {
		if out.State == Failed {
			failed = append(failed, out.Host)
		}
	}
	if !slices.Equal(failed, []string{"web-late", "web-gone", "web-new", "typo"}) || warnings != 2 {
		t.Errorf("%q failed, with %d warnings", failed, warnings)
	}
}
