package gate_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAHostIsAskedAgainForWhatThreeDeadNodesHold(t *testing.T) {
	virtual.Test(t, testAHostIsAskedAgainForWhatThreeDeadNodesHold)
}

func testAHostIsAskedAgainForWhatThreeDeadNodesHold(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Nodes: 6})
	s, tree := sites[0], manifesttest.Tree{}
	for i := range 200 {
		tree["/"+strconv.Itoa(i)] = manifesttest.File(string(sample.Noise(uint64(i), 16<<10)))
	}
	snap := s.Upload(meshtest.Build(tree))
	time.Sleep(10 * time.Second) // The site chooses its voters.
	n := s.Lead()
	var victims []int
	voters := 0
	for _, other := range s.Running() {
		switch node := n.Store.Roster.View().Node(other.Group.Self().ID); {
		case !node.Voter:
			victims = append(victims, other.Index)
		case voters < 2 && other != s.Leader():
			victims, voters = append(victims, other.Index), voters+1
		}
	}
	s.Kill(victims...)
	time.Sleep(10 * time.Second)

	for range 6 {
		var missing []chunk.Chunk
		proof, err := n.Gate.Check(t.Context(), gate.Check{Root: snap.Root, FromHost: true, Found: func(item manifest.Item, held bool) error {
			if !held {
				missing = append(missing, chunk.New(snap.Chunks[item.Name]))
			}
			return nil
		}})
		meshtest.Must(t, err)
		if proof != nil {
			meshtest.Must(t, s.Present(snap, proof))
			s.Restore(snap)
			return
		}
		meshtest.Must(t, n.Store.Writer.Write(t.Context(), block.Build(missing)))
	}
	t.Error("the gate keeps asking for chunks")
}
