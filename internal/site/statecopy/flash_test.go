package statecopy_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/openbug"
	"github.com/meshvault/meshvault/test/virtual"
)

// track has the table tell the packs that are in use from the others, as the first listing does.
var track = consensus.Change("test.track", func(tx kv.Tx, _ *rpc.Empty) error {
	packtable.StartTracking(tx, false)
	return nil
})

// faults are the ways in which the first nodes' disks stop taking shards.
var faults = map[string]func(*site) *atomic.Int64{
	"read-only": func(s *site) *atomic.Int64 { return &s.readOnly },
	"missing":   func(s *site) *atomic.Int64 { return &s.missing },
}

func (s *site) must(_ any, err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// startTracking returns a site that has settled once, and a node whose disks will work.
func startTracking(t *testing.T, nodes int) (*site, *store.Store) {
	s := start(t, nodes)
	s.must(track.Propose(t.Context(), s.Store(0).Group, &rpc.Empty{}))
	s.settle(nodes-1, "row", "")
	return s, s.Store(nodes - 1)
}

// write stores a pack with a shard on every node, which is then on flash.
func (s *site) write(seed uint64) (packtable.Number, []chunk.Chunk) {
	last := len(s.Nodes) - 1
	chunks := s.Write(last, storetest.Chunks(seed, 8, 64<<10))
	return s.Store(last).Table.Summary().Last, chunks
}

func (s *site) use(st *store.Store, n packtable.Number) {
	s.must(packtable.AddUse.Propose(s.t.Context(), st.Group, &packtable.Use{Host: 1, Packs: []packtable.Number{n}}))
}

func (s *site) runRepair() {
	for _, n := range s.Nodes {
		n.Go(repair.New(s.Store(n.Index)).Run)
	}
}

func TestAPackInUseIsSettledOnlyIfTheDisksCouldBringItBack(t *testing.T) {
	for name, fault := range faults {
		for _, c := range []struct {
			nodes, stuck  int
			used, settles bool
		}{{6, 2, true, true}, {6, 3, true, false}, {6, 3, false, true}, {9, 3, true, true}, {9, 4, true, false}} {
			virtual.Run(t, fmt.Sprint(name, c), func(t *testing.T) {
				s, st := startTracking(t, c.nodes)
				n, _ := s.write(1)
				fault(s).Store(int64(c.stuck))
				if c.used {
					s.use(st, n)
				}
				s.set(c.nodes-1, "row", "x")
				if err := st.Copies.Settle(t.Context()); (err == nil) != c.settles {
					t.Fatalf("settling gave %v", err)
				}
				time.Sleep(3 * time.Second)
				problems := strings.Join(statecopy.Problems(st.Roster.View()), "\n")
				if strings.Count(problems, "can't move") != c.stuck || strings.Contains(problems, "no backup or change is confirmed") == c.settles {
					t.Errorf("the problems are %q", problems)
				}
				if saved := s.holders("row", "x") > 0; saved != c.settles {
					t.Errorf("a copy has the change: %v", saved)
				}
			})
		}
	}
}

func TestShardsThatCannotLeaveFlashGoToOtherNodesDisks(t *testing.T) {
	for name, fault := range faults {
		for _, c := range []struct{ nodes, stuck, spares int }{{5, 3, 1}, {6, 3, 2}, {9, 3, 2}, {12, 1, 3}, {12, 5, 2}} {
			virtual.Run(t, fmt.Sprint(name, c), func(t *testing.T) {
				s, st := startTracking(t, c.nodes)
				s.runRepair()
				n, chunks := s.write(1)
				fault(s).Store(int64(c.stuck))
				s.use(st, n)
				s.settle(c.nodes-1, "row", "x")
				s.Eventually("spares on the disks", func() bool { return st.Copies.TakeCensus(t.Context()).Spares(st.Table.Pack(n)) >= c.spares })
				for node := range c.stuck {
					s.Eventually("flash to be empty", func() bool {
						left, err := s.Store(node).Keeper.Shards.OnFlash(t.Context())
						return err == nil && len(left) == 0
					})
				}
				s.Expect(c.nodes-1, store.Durable, chunks)
			})
		}
	}
}

func TestNoPackIsDroppedForOneThatIsOnlyOnFlash(t *testing.T) {
	for name, fault := range faults {
		virtual.Run(t, name, func(t *testing.T) {
			s, st := startTracking(t, 6)
			old, _ := s.write(1)
			s.use(st, old)
			s.settle(5, "row", "x")
			replacement, _ := s.write(2)
			condemned, err := st.Reclaimer.Condemn(t.Context(), []packtable.Number{old})
			s.must(nil, err)
			drop := func() error {
				_, err := st.Reclaimer.DropBy(t.Context(), []store.Emptied{{Pack: old, Replacements: []packtable.Number{replacement}}}, condemned, 0,
					func(ctx context.Context, req *packtable.Dropping) (*uint64, error) {
						return packtable.Drop.Propose(ctx, st.Group, req)
					})
				return err
			}
			fault(s).Store(3)
			if err := drop(); rpc.CodeOf(err) != rpc.NodesDown || st.Table.Pack(old) == nil {
				t.Fatalf("the drop gave %v", err)
			}
			s.settle(5, "row", "y")
			fault(s).Store(0)
			s.Eventually("the drop", func() bool { return drop() == nil && st.Table.Pack(old) == nil })
		})
	}
}

func TestNodesThatCannotNameTheirStuckShardsCountAmongTheTwo(t *testing.T) {
	for stuck, settles := range map[int]bool{2: true, 3: false} {
		virtual.Run(t, fmt.Sprint(stuck), func(t *testing.T) {
			s, st := startTracking(t, 6)
			s.namesNoShards.Store(true)
			s.write(1)
			s.readOnly.Store(int64(stuck))
			s.set(5, "row", "x")
			if err := st.Copies.Settle(t.Context()); (err == nil) != settles {
				t.Errorf("settling gave %v", err)
			}
		})
	}
}

func TestKnownBugAPackThatOnlyOneNodesDisksTakeStopsAllChanges(t *testing.T) {
	for name, working := range map[string]int64{"one node takes shards": 1, "two do": 2} {
		virtual.Run(t, name, func(t *testing.T) {
			s, st := startTracking(t, 5)
			s.runRepair()
			n, _ := s.write(1)
			s.readOnly.Store(5 - working)
			s.use(st, n)
			time.Sleep(time.Minute)
			s.set(4, "row", "another host's change")
			err := st.Copies.Settle(t.Context())
			openbug.Report(t, working == 1, err != nil, "settling gave %v", err)
			s.readOnly.Store(3)
			s.Eventually("a change to settle", func() bool { return st.Copies.Settle(t.Context()) == nil })
		})
	}
}
