package gate_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAListingGoesOnAtOnceWhenNoDiskTakesTheCopy(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t)
		s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("content")}))
		s.Intercept(meshtest.Refuse("/store/state/save"))
		for _, n := range s.Running() {
			meshtest.Must(t, n.FS.MkdirAll("/disk", 0o700))
			meshtest.Must(t, s.Parts(n).Store.Copies.Shards.Registry.AddDisk("/disk"))
		}
		if err := s.Lead().Store.Copies.Settle(t.Context()); rpc.CodeOf(err) != rpc.NodesDown {
			t.Fatalf("settling a change gave %v", err)
		}
		for _, n := range s.Running() {
			began := time.Now()
			if _, err := s.Parts(n).Gate.SettleShown(t.Context()); err != nil || time.Since(began) > 3*time.Second {
				t.Errorf("a listing at %s took %v and gave %v", n.Name, time.Since(began), err)
			}
		}
	})
}
