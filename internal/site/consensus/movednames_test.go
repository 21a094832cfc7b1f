package consensus_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOldMachinesKeepTheirDataIfTheirAddressesLeadToTheNewOnes(t *testing.T) {
	for name, rebuild := range map[string]int64{"with new folders": 1, "with the same folders": 0} {
		t.Run(name, func(t *testing.T) { virtual.Test(t, func(t *testing.T) { testMovedNames(t, rebuild) }) })
	}
}

func testMovedNames(t *testing.T, rebuild int64) {
	var installation int64
	var old []consensus.Config
	o := options(t, 3)
	o.Configure = func(_ int, cfg *consensus.Config) {
		if cfg.Installation = installation; len(old) < 3 {
			old = append(old, *cfg)
		}
	}
	s := consensustest.Start(t, o)
	for i := range 9 { // Each sync makes the state before it durable.
		write(t, s.Nodes[i%3], "k", "old")
	}
	for i := range old {
		old[i].FS = s.CopyDisk(i)
		s.Wipe(i)
	}
	installation = rebuild
	s.Restart(0, 1, 2)

	for _, cfg := range old {
		elsewhere := s.Mesh.Serve("site", cfg.Self.Name)
		cfg.Mux, cfg.Client = elsewhere.Mux, elsewhere.Client
		g, err := consensus.Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = g.Close() })
		s.Eventually("the verdict", func() bool {
			return g.Err() != nil || strings.Contains(g.Blocked(), "keeps its data") || rebuild == 0 && strings.Contains(g.Blocked(), "another run") ||
				s.Leader().Name == cfg.Self.Name // A node never calls its own address.
		})
		if g.Err() != nil {
			t.Errorf("the old %s has stopped: %v", cfg.Self.Name, g.Err())
		}
	}
	for _, n := range s.Nodes {
		s.Eventually("the new machines to name the old ones", func() bool { return len(n.Group.OldMachines()) >= 2 })
	}
}
