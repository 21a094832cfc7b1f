package packtable

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
)

func TestAReturnedShardCountsOnlyOnANodeThatHoldsNoOther(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, repaired := range []bool{false, true} {
		s := &site{table: kv.NewMemory()}
		// Only a running group has a command for this, so it is stored as the group does.
		kv.Store(s.table, []byte("mr"), struct{ Members []consensus.Member }{[]consensus.Member{{ID: 1}, {ID: 2}, {ID: 3}}})
		p := Pack{ID: pack.NewID(), Size: 100, Shards: []Shard{{Node: 1, Nonce: 1}, {Node: 2, Nonce: 2}, {Node: 3, Nonce: 3}}}
		must(apply(s, Add, p))
		must(apply(s, MarkBad, []shard.Name{p.Name(0), p.Name(1)}))
		if repaired { // Node 2 fills the gap that node 1 has left.
			now := ByID(s.table, p.ID)
			now.Shards[0] = Shard{Node: 2, Stamp: s.at, Nonce: 4}
			must(apply(s, Relay, Relaying{Number: now.Number, Layout: now.Layout, Shards: now.Shards}))
		}
		must(apply(s, Claim, Claiming{Node: 2, Shards: []shard.Name{p.Name(1)}, Verified: true}))
		if holders := ByID(s.table, p.ID).Shape().Holders; !slices.Equal(holders, []uint64{2, 3}) {
			t.Errorf("with repaired=%v, the holders are %v", repaired, holders)
		}
	}
}
