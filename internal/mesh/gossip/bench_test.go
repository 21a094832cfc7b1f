package gossip_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// BenchmarkCatchUp times how long a site that was cut off takes to receive a
// night of 12,000 commits, and the longest that one of its own commits waits meanwhile.
func BenchmarkCatchUp(b *testing.B) {
	const night, batch = 12_000, 500
	commits := func(c *catalog.Catalog) consensus.Command[int, int] {
		return consensus.Command[int, int]{Kind: "commits", Apply: func(tx kv.Tx, at consensus.Position, first *int) (*int, error) {
			for i := range batch {
				s := record.Snapshot{Host: fmt.Sprint("host-", *first+i), Dataset: "default", Files: at, Paths: [][]byte{[]byte("/srv")}}
				if _, err := c.Listings.Commit(tx, s); err != nil {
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

// BenchmarkRebuild times how long a destroyed site, 250 ms from the others, takes
// to get back a history in which all four committed, forgot and released side by
// side. It counts how often each record is sent, and the records that the rebuild adds.
func BenchmarkRebuild(b *testing.B) {
	const commits, way = 2400, 125 * time.Millisecond
	var sent atomic.Int64
	var far atomic.Bool
	m := gossiptest.Start(b, gossiptest.Options{
		Sites: []string{"a", "b", "c", "late"}, Nodes: 1, Commands: expiry.Commands,
		Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
			n.Go(expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux}).Run)
			n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if request, ok := call.Body.(*gossip.Request); ok && s.Catalog.Site == "late" && far.Load() {
					sent.Add(int64(len(request.Batch.Steps)))
					time.Sleep(way)
					defer time.Sleep(way)
				}
				return handle()
			})
		},
	})
	var sites sync.WaitGroup
	for _, s := range m.Sites {
		admin := m.Client(m.Admin(), rpc.Options{})
		sites.Go(func() {
			for host := range commits {
				ids := &api.IDs{IDs: []record.ID{s.Commit(fmt.Sprint("host-", host), time.Now())}}
				if _, err := api.Forget.Call(b.Context(), admin, s.Leader().Addr, ids); err != nil {
					b.Error(err)
				}
			}
		})
	}
	sites.Wait()
	first, late := m.Sites[0], m.Sites[3]
	records := func() (n int64) {
		first.View(func(r kv.Reader) { n = first.Catalog.Snapshots.Counts(r).Records })
		return n
	}
	m.Spread(late.Commit("last", time.Now()))
	before := records()
	far.Store(true)
	for b.Loop() {
		late.Wipe(0)
		late.Restart(0)
		last := first.Commit("last", time.Now())
		for _, known := late.Lookup(last); !known; _, known = late.Lookup(last) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	b.ReportMetric(float64(before), "records")
	b.ReportMetric(float64(records()-before)/float64(b.N), "added/op")
	b.ReportMetric(float64(sent.Load())/float64(before)/float64(b.N), "sendings/record")
}
