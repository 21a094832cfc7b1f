package record_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
)

func many(format string) (paths []string) {
	for i := range 500 {
		paths = append(paths, fmt.Sprintf(format, i))
	}
	return paths
}

func TestLongListsAreAbridgedAndStillToldApart(t *testing.T) {
	deep, jobs := strings.Repeat("/"+strings.Repeat("n", 999), 1000), map[record.Job]bool{}
	for _, c := range []struct {
		paths []string
		want  string
	}{
		{many("/data/invoices-%d"), "/data"},
		{many("/data/payroll-%d"), "/data"},
		{append(many("/data/payroll-%d"), "/data"), "/data"},
		{append(many("/data/payroll-%d"), "/database"), "/"},
		{append(many("/data/payroll-%d"), "/"), "/"},
		{[]string{deep}, deep[:4000]},
	} {
		s := record.Snapshot{Paths: record.Abridge(c.paths), MadeBy: record.JobOf(c.paths)}
		if len(s.Paths) != 1 || string(s.Paths[0]) != c.want || !s.Abridged() || s.MaybeAbridged() || jobs[s.Job()] {
			t.Errorf("%.40q and others are recorded as %.40q, of job %x", c.paths[0], s.Paths, s.Job())
		}
		jobs[s.Job()] = true
	}
}

func TestAJobOutlastsTheRecordsVersion(t *testing.T) {
	old := record.Snapshot{Paths: [][]byte{[]byte("/srv"), []byte("/etc")}}
	paths := []string{"/etc", "/srv"}
	if s := (record.Snapshot{Paths: record.Abridge(paths), MadeBy: record.JobOf(paths)}); s.Job() != old.Job() || s.Abridged() || old.Abridged() {
		t.Error("the same paths make two jobs")
	}
}
