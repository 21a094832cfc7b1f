package gate_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestListingsThatShareAnEntryAreJudgedApart(t *testing.T) {
	virtual.Test(t, testListingsThatShareAnEntryAreJudgedApart)
}

func testListingsThatShareAnEntryAreJudgedApart(t *testing.T) {
	s := start(t)
	s.Intercept(meshtest.Refuse("/v1/replicate/settle")) // Or the site would list them itself.
	var snapshots []*meshtest.Snapshot
	for i := range 12 {
		snap := s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(fmt.Sprint(i))}))
		_, err := unlist(s.Catalog).Propose(t.Context(), s.Leader().Group, &snap.ID)
		meshtest.Must(t, err)
		snapshots = append(snapshots, snap)
	}
	var calls sync.WaitGroup
	together := make(chan struct{})
	for i, snap := range snapshots {
		proof, want := s.Prove(snap, record.ID{}), rpc.Code("")
		switch i % 3 {
		case 1:
			proof.Root, want = snapshots[0].Root, rpc.NotFound
		case 2:
			proof.Base, want = record.ID{1}, rpc.Busy
		}
		calls.Go(func() {
			<-together
			err := s.Lead().Gate.List(t.Context(), snap.ID, proof)
			s.Leader().Group.View(func(r kv.Reader, _ consensus.Position) {
				if _, listed := s.Catalog.Snapshots.Tree(r, snap.ID); rpc.CodeOf(err) != want || listed != (want == "") {
					t.Errorf("snapshot %d: listed %t, error %v, want %q", i, listed, err, want)
				}
			})
		})
	}
	close(together)
	calls.Wait()
}
