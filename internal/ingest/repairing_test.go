package ingest_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAHostLearnsOfALongRepairOfItsOwnData(t *testing.T) {
	for files, long := range map[int]bool{10: false, 1100: true} {
		virtual.Run(t, strconv.Itoa(files), func(t *testing.T) {
			_, sites := meshtest.Start(t, meshtest.Options{Sites: 1, Nodes: 6, Idle: []string{"repair"}})
			s, tree := sites[0], manifesttest.Tree{}
			for i := range files {
				tree["/"+strconv.Itoa(i)] = manifesttest.File(string(sample.Noise(i, 64<<10)))
			}
			snap := s.Save(meshtest.Build(tree))
			time.Sleep(10 * time.Second) // The site chooses its voters.
			n := s.Lead()
			in := ingest.New(ingest.Config{Group: n.Group, Store: n.Store.Chunks, Catalog: s.Catalog.Snapshots, Gate: n.Gate, Replicator: n.Replicator, Meter: unmetered{}, Credentials: n.Creds})
			warns := func(host string) bool {
				begun, err := in.Begin(t.Context(), &api.BeginRequest{Host: host, Dataset: "d", Key: record.NewKey()})
				meshtest.Must(t, err)
				return begun.Repairing
			}
			saved, _ := s.Lookup(snap.ID)
			for down := 1; down <= 2; down++ {
				s.Kill(s.Follower().Index)
				time.Sleep(10 * time.Second)
				if own, other := warns(saved.Snapshot.Host), warns("other"); own != (long && down == 2) || other {
					t.Errorf("with %d down, the data's host is warned: %v, and another: %v", down, own, other)
				}
			}
		})
	}
}
