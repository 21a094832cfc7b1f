package expiry_test

import (
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func forgetMany(c *catalog.Catalog) consensus.Command[int, int] {
	return consensus.Command[int, int]{Kind: "test.forget-many", Apply: func(tx kv.Tx, _ consensus.Position, count *int) (*int, error) {
		for i := range *count {
			id, err := c.Listings.Commit(tx, record.Snapshot{Host: "web", Dataset: "d", Key: record.Key{1, byte(i), byte(i >> 8)}})
			if err == nil {
				err = c.Lives.Forget(tx, id)
			}
			if err != nil {
				return nil, err
			}
		}
		return count, nil
	}}
}

// A checkpoint, its trim and a review each pass over all records, and free nothing.
func TestAnOperatorsReleaseLeavesTheUpkeepOfTheLogsToTheLeader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var expiries sync.Map
		site := gossiptest.Start(t, gossiptest.Options{
			Sites: []string{"a"}, Nodes: 1,
			Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return append(expiry.Commands(c), forgetMany(c)) },
			Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
				expiries.Store(n, expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux}))
			},
		}).Sites[0]
		time.Sleep(time.Second)
		leader := site.Leader()
		if _, err := forgetMany(site.Catalog).Propose(t.Context(), leader.Group, new(1100)); err != nil { // enough for a checkpoint
			t.Fatal(err)
		}
		stored, _ := expiries.Load(leader)
		e := stored.(*expiry.Expiry)
		if _, err := e.ReleaseNow(t.Context(), true); err != nil {
			t.Fatal(err)
		}
		untidy := func() (is bool) {
			site.View(func(r kv.Reader) { is = site.Catalog.Log.Untidy(r) })
			return is
		}
		site.View(func(r kv.Reader) {
			if left := site.Catalog.Snapshots.Counts(r).Trashed; left > 0 {
				t.Errorf("%d snapshots have not been freed", left)
			}
		})
		if !untidy() {
			t.Error("the operator has waited for the checkpoint")
		}
		leader.Go(e.Run)
		site.Eventually("the leader has tidied", func() bool { return !untidy() })
	})
}
