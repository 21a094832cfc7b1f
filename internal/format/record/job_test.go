package record_test

import (
	"fmt"
	"reflect"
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
		if len(s.Paths) != 1 || string(s.Paths[0]) != c.want || !s.Abridged() || s.JobInDoubt() || jobs[s.Job()] {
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

// These hashes are the format. The first was computed by the release that wrote version 2.
func TestLaterVersionsAreStable(t *testing.T) {
	second := snapshot
	second.Rewritten, second.Turnover = true, 0b101
	third := second
	third.MadeBy, third.Unproven, third.Churn, third.Spoiling, third.Follows = record.Job{8}, true, 9, 4, 1e9
	third.Passed = []record.ID{{5}}
	renewing := third
	renewing.Renewal = record.Renewal{Unusual: 1, Usual: record.Volume{MilliFiles: 2, Bytes: 3}, Excess: record.Volume{MilliFiles: 4, Bytes: 5}}
	begun := third
	begun.Began = 6
	sparing := third
	sparing.Spares = []record.Spared{{ID: record.ID{7}, Order: 8, Seconds: 9, Doubted: 10, Returned: true}}
	private := third
	private.Private = true
	for want, s := range map[string]record.Snapshot{
		"9437692c909863453122806800035f8540ef5d214f3f80692ca264ef98957ab6": private,
		"b737d6f84bf90b1201c8b925d617f12173652a1c251ff2c5fb482fd30f816afd": sparing,
		"f2eb54891c9fa345fcab2f5e6c3e993c670028c0e0c9ccc221fc3e2e439d91c4": begun,
		"738a6549b36e8f439b6583d8b767599fb9963696d99b58c8a9a2b9d45069dca0": second,
		"56b1cfe1d4ae3aacbfecf83b0e56f8e12ddd0427191cd1a788d756a3cd4e7f68": third,
		"12698df5e7b59e4dbc7b20f24aa9ddc253c50306171415f75d3316611b6849b8": renewing,
	} {
		if decoded, err := record.DecodeSnapshot(s.Encode()); err != nil || !reflect.DeepEqual(decoded, s) || decoded.ID().String() != want {
			t.Errorf("decoded %+v with ID %s, %v", decoded, decoded.ID(), err)
		}
	}
}
