package gossip_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/test/virtual"
)

// distantMesh has a site "far", whose exchanges with the others take 250 ms.
type distantMesh struct {
	*gossiptest.Mesh
	near []*gossiptest.Site
	far  *gossiptest.Site
	// sentFar counts the steps that far has been sent, and sentNear those that the others have sent each other.
	sentFar, sentNear atomic.Int64
}

// startDistant starts three near sites and the far one. costs has the time that each takes for a record.
func startDistant(t *testing.T, farNodes int, costs map[string]time.Duration) *distantMesh {
	const way = 125 * time.Millisecond
	m := &distantMesh{}
	m.Mesh = gossiptest.Start(t, gossiptest.Options{
		Sites: []string{"a", "b", "c", "far"}, Nodes: 1, NodesAt: map[string]int{"far": farNodes},
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{commits(c), toil} },
		Configure: func(_ int, cfg *consensus.Config) {
			site, _, _ := strings.Cut(cfg.Self.Name, "-")
			cfg.Commands = slices.Clone(cfg.Commands)
			for i, command := range cfg.Commands {
				cfg.Commands[i] = gossip.SlowReceive(command, costs[site])
			}
		},
		Setup: func(s *gossiptest.Site, n *consensustest.Node, _ *gossip.Gossip) {
			n.Mux.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
				request, isExchange := call.Body.(*gossip.Request)
				switch {
				case !isExchange:
					return handle()
				case s.Catalog.Site == "far":
					m.sentFar.Add(int64(len(request.Batch.Steps)))
				case rpc.Caller(ctx).Site != "far":
					m.sentNear.Add(int64(len(request.Batch.Steps)))
					return handle()
				}
				time.Sleep(way)
				defer time.Sleep(way)
				return handle()
			})
		},
	})
	m.near, m.far = m.Sites[:3], m.Sites[3]
	m.Spread(m.far.Commit("first", time.Now()))
	m.Cut(m.far, m.near...)
	return m
}

// writeBacklog has a site write so many records, and returns the snapshot that follows them.
func writeBacklog(t *testing.T, s *gossiptest.Site, records int) record.ID {
	t.Helper()
	if _, err := commits(s.Catalog).Propose(t.Context(), s.Leader().Group, &records); err != nil {
		t.Fatal(err)
	}
	return s.Commit("last", time.Now())
}

func knows(s *gossiptest.Site, id record.ID) bool {
	_, known := s.Lookup(id)
	return known
}

// timeUntilKnown returns how long a site takes to hear of a snapshot, or ten minutes.
func timeUntilKnown(s *gossiptest.Site, id record.ID) time.Duration {
	began := time.Now()
	for !knows(s, id) && time.Since(began) < 10*time.Minute {
		time.Sleep(5 * time.Millisecond)
	}
	return time.Since(began)
}

const longBacklog = 3 * gossip.FarBehind

func TestAFreshRecordDoesNotWaitForAReturnedSitesBacklog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const quick, slow = 40 * time.Microsecond, 200 * time.Microsecond
		m := startDistant(t, 1, map[string]time.Duration{"a": quick, "b": slow, "c": quick})
		a, b := m.near[0], m.near[1]
		last := writeBacklog(t, m.far, longBacklog)
		m.Heal()
		healed, longest := time.Now(), time.Duration(0)
		for ; !knows(b, last); time.Sleep(50 * time.Millisecond) {
			longest = max(longest, timeUntilKnown(b, a.Commit("fresh", time.Now())))
		}
		took := time.Since(healed)
		t.Logf("the backlog took %v, and a fresh record up to %v; the near sites sent each other %d steps", took, longest, m.sentNear.Load())
		// The first window leaves before the pace of any site is known, and takes the slow one 0.9 s.
		if longest > 1300*time.Millisecond || took > time.Second+2*longBacklog*slow || m.sentNear.Load() > longBacklog/5 {
			t.Fail()
		}
	})
}

func TestASlowSiteHoldsBackTheOthersBacklogOnlySoFar(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m := startDistant(t, 1, map[string]time.Duration{"b": 3 * time.Millisecond})
		last := writeBacklog(t, m.far, longBacklog)
		m.Heal()
		if took := timeUntilKnown(m.near[0], last); took > time.Second+longBacklog*time.Millisecond {
			t.Errorf("a quick site took %v", took)
		}
	})
}

// Each turn of bulk work then takes as long for a few records as for many, and a window of batches takes longer than one is given.
func TestABusySiteReadsALongBacklogOnceAndInFewEntries(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const cost = 60 * time.Microsecond
		m := startDistant(t, 3, map[string]time.Duration{"far": cost})
		last := writeBacklog(t, m.near[0], longBacklog)
		m.near[1].Copy(last)
		m.near[2].Copy(last)
		busy := m.far.Leader()
		for range 10 { // The applier is always behind.
			busy.Go(func(ctx context.Context) {
				for ctx.Err() == nil {
					_, _ = toil.Propose(ctx, busy.Group, new(15*time.Millisecond))
				}
			})
		}
		m.sentFar.Store(0)
		m.Heal()
		took, sendings := timeUntilKnown(m.far, last), float64(m.sentFar.Load())/longBacklog
		t.Logf("it took %v, and each record was sent %.2f times", took, sendings)
		if took > 15*time.Second || sendings > 3.5 {
			t.Fail()
		}
	})
}

func TestAGreetingTellsHowFarAheadASiteIs(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const records = 1000
		m := startDistant(t, 1, map[string]time.Duration{"a": 100 * time.Millisecond, "far": 100 * time.Millisecond})
		writeBacklog(t, m.near[0], records)
		writeBacklog(t, m.far, records) // The first reply waits for those.
		time.Sleep(time.Minute)
		m.Heal()
		time.Sleep(time.Second)
		ahead := m.far.Gossip(m.far.Leader()).Contacts()[0].Ahead
		m.far.View(func(r kv.Reader) {
			if unread := ledger.Short(r, ahead); unread < records/2 {
				t.Errorf("it knows of %d unread records", unread)
			}
		})
	})
}

// Its sender would otherwise relay the third site's records, to a node that is behind already.
func TestABatchIsNotRefusedWhileWhatItNeedsWaitsForTheApplier(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		site := gossiptest.Start(t, gossiptest.Options{
			Sites: []string{"a"}, Nodes: 1,
			Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{commits(c), toil} },
		}).Sites[0]
		node, batch := site.Leader(), ledger.Batch{}
		time.Sleep(5 * time.Second)
		site.View(func(r kv.Reader) {
			batch.To = ledger.Now(r).Log
			batch.Steps = []ledger.Step{{After: record.Vector{batch.To: ledger.HeadOf(r, batch.To).Seq + 1}}}
		})
		node.Go(func(ctx context.Context) { _, _ = toil.Propose(ctx, node.Group, new(700*time.Millisecond)) })
		time.Sleep(10 * time.Millisecond)
		node.Go(func(ctx context.Context) { _, _ = commits(site.Catalog).Propose(ctx, node.Group, new(1)) })
		if reply, err := site.Gossip(node).Take(t.Context(), "b", batch); err != nil || !reply.Taken {
			t.Errorf("got %+v and %v", reply, err)
		}
	})
}
