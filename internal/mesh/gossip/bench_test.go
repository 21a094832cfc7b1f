package gossip_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/mesh/gossip"
	"meshvault/internal/mesh/gossip/gossiptest"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/consensus/consensustest"
	"meshvault/internal/site/kv"
)

// BenchmarkCatchUp times how long a site that was cut off takes to receive a
// night of 12,000 commits, and the longest that one of its own commits waits meanwhile.
func BenchmarkCatchUp(b *testing.B) {
	const night, batch = 12_000, 500
	commits := func(c *catalog.Catalog) consensus.Command[int, int] {
		return consensus.Command[int, int]{Kind: "commits", Apply: func(tx kv.Tx, at consensus.Position, first *int) (*int, error) {
			for i := range batch {
				s := record.Snapshot{Host: fmt.Sprint("host-", *first+i), Dataset: "default", Files: at, Paths: [][]byte{[]byte("/srv")}}
				if _, err := c.Commit(tx, s); err != nil {
					return nil, err
				}
			}
			return first, nil
		}}
	}
	m := gossiptest.Start(b, gossiptest.Options{
		Sites: []string{"a", "b", "c"}, Nodes: 1,
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{commits(c)} },
	})
	origin, relay, late := m.Sites[0], m.Sites[1], m.Sites[2]
	var longest time.Duration
	for b.Loop() {
		b.StopTimer()
		m.Cut(late, origin, relay)
		for first := 0; first < night; first += batch {
			if _, err := commits(origin.Catalog).Propose(b.Context(), origin.Leader().Group, &first); err != nil {
				b.Fatal(err)
			}
		}
		last := origin.Commit("last", time.Now())
		relay.Copy(last)
		m.Heal()
		b.StartTimer()
		for known := false; !known; _, known = late.Lookup(last) {
			began := time.Now()
			late.Commit("local", began)
			longest = max(longest, time.Since(began))
			time.Sleep(10 * time.Millisecond)
		}
	}
	b.ReportMetric(float64(longest.Milliseconds()), "ms/longest-commit")
}

// BenchmarkInterleavedHistory times how long a site of three nodes, 250 ms from
// the others, takes to receive 18,000 commits that three sites made side by
// side, and counts how often each is sent to it.
func BenchmarkInterleavedHistory(b *testing.B) {
	const commits, way = 6000, 125 * time.Millisecond
	var sent atomic.Int64
	m := gossiptest.Start(b, gossiptest.Options{
		Sites: []string{"a", "b", "c", "late"},
		Setup: func(s *gossiptest.Site, n *consensustest.Node, _ *gossip.Gossip) {
			n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if request, ok := call.Body.(*gossip.Request); ok && s.Catalog.Site == "late" {
					sent.Add(int64(len(request.Batch.Steps)))
					time.Sleep(way)
					defer time.Sleep(way)
				}
				return handle()
			})
		},
	})
	others, late := m.Sites[:3], m.Sites[3]
	for b.Loop() {
		b.StopTimer()
		m.Cut(late, others...)
		last := make([]record.ID, len(others))
		var sites sync.WaitGroup
		for i, s := range others {
			sites.Go(func() {
				for host := range commits {
					last[i] = s.Commit(fmt.Sprint("host-", host), time.Now())
				}
			})
		}
		sites.Wait()
		m.Heal()
		b.StartTimer()
		for _, id := range last {
			for _, known := late.Lookup(id); !known; _, known = late.Lookup(id) {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	b.ReportMetric(float64(sent.Load())/float64(b.N*commits*len(others)), "sendings/record")
}
