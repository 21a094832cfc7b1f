package repair_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

const removedNode, rowsPerEntry = 1 << 40, 1024

// litter adds rows of garbage for a node that is no member.
var litter = consensus.Command[int, int]{Kind: "test.litter", Apply: func(tx kv.Tx, at consensus.Position, rows *int) (*int, error) {
	for i := range *rows {
		key, _ := binary.Append([]byte("p1x"), binary.BigEndian, []uint64{removedNode, at, uint64(i) * 0x9e3779b97f4a7c15})
		kv.Store(tx, key, shard.Name{})
	}
	return rows, nil
}}

// littered returns a site with that much garbage of a removed node.
func littered(tb testing.TB, entries int) *storetest.Site {
	s := storetest.Start(tb, storetest.Options{Options: consensustest.Options{Commands: []consensus.AnyCommand{litter}}})
	for range entries {
		if _, err := litter.Propose(tb.Context(), s.Nodes[0].Group, new(rowsPerEntry)); err != nil {
			tb.Fatal(err)
		}
	}
	if !hasGarbage(s) {
		tb.Fatal("the rows do not count as garbage")
	}
	return s
}

func hasGarbage(s *storetest.Site) (has bool) {
	s.Nodes[0].Group.Look(func(r kv.Reader) { has = len(packtable.Littered(r)) > 0 })
	return has
}

// clears starts the repairs, and reports whether the garbage goes within so many seconds.
func clears(s *storetest.Site, seconds int) bool {
	for i, n := range s.Nodes {
		n.Go(repair.New(s.Store(i)).Run)
	}
	for ; seconds > 0 && hasGarbage(s); seconds-- {
		time.Sleep(time.Second)
	}
	return !hasGarbage(s)
}

func TestARemovedNodesGarbageGoesInSmallEntriesWithoutLongRests(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const entries = 50
		s := littered(t, entries)
		before := s.Nodes[0].Group.Applied()
		if !clears(s, 10) {
			t.Fatal("garbage is left")
		}
		if used := s.Nodes[0].Group.Applied() - before; used < entries {
			t.Errorf("%d entries cleared %d rows", used, entries*rowsPerEntry)
		}
	})
}

func BenchmarkClearingARemovedNodesGarbage(b *testing.B) {
	s := littered(b, b.N)
	b.ResetTimer()
	if !clears(s, 600) {
		b.Fatal("garbage is left")
	}
	b.ReportMetric(float64(b.N*rowsPerEntry)/b.Elapsed().Seconds(), "rows/s")
}
