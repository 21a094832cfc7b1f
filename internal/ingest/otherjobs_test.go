package ingest_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestABackupHearsOfTheOtherJobsThatHaveNotExpired(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
		s, n := sites[0], sites[0].Lead()
		in := ingest.New(ingest.Config{
			Group: n.Group, Store: n.Store.Chunks, Catalog: s.Catalog.Snapshots, Gate: n.Gate, Replicator: n.Replicator, Meter: unmetered{}, Credentials: n.Creds, Trees: new(nameset.Cache),
		})
		save := func(path string) record.ID {
			snap := meshtest.Build(nil)
			snap.Paths = [][]byte{[]byte(path)}
			return s.Save(snap).ID
		}
		expect := func(own string, want ...string) {
			t.Helper()
			begun, err := in.Begin(t.Context(), &api.BeginRequest{Host: "h", Dataset: "d", Key: record.NewKey(), Job: record.JobOf([][]byte{[]byte(own)})})
			meshtest.Must(t, err)
			var got []string
			for _, job := range begun.OtherJobs {
				got = append(got, string(job.Sources[0]))
			}
			if !slices.Equal(got, want) {
				t.Errorf("a backup of %s heard of %q, want %q", own, got, want)
			}
		}
		save("/etc")
		save("/home")
		forgotten := []record.ID{save("/var"), save("/etc")}
		save("/home")
		expect("/home", "/etc", "/var")
		expect("/etc", "/home", "/var") // The node now remembers the jobs of them all.
		meshtest.Ask(s, api.Forget, api.IDs{IDs: forgotten})
		expect("/home", "/etc")
	})
}
