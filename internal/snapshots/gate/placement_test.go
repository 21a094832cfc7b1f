package gate_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOnlyAKeepersCopyExcusesTheCheckForRot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"replicate", "surplus"}})
		a, tree := sites[0], adding(nil, 1)
		base := a.Save(meshtest.Build(tree))
		sites[1].Copy(base.ID)
		a.AwaitListed(base, 2)
		for want, keepers := range [][]string{{"a", "b"}, {"a"}} {
			m.KeepAt(keepers...)
			a.Eventually("site b to count", func() bool { return a.Follower().Gossip.Counted(t.Context())["b"] })
			if _, got := commitReads(t, a, tree, base.ID, nil); got != int64(want) {
				t.Errorf("with the keepers %v the commit checks %d MiB, and must check %d", keepers, got, want)
			}
		}
	})
}
