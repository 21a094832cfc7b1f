package gate_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// spoil records a node's shard of a pack as bad.
func spoil(t *testing.T, s *meshtest.Site, p *packtable.Pack, n *consensustest.Node) {
	t.Helper()
	i := slices.IndexFunc(p.Shards, func(s packtable.Shard) bool { return s.Node == n.Group.Self().ID })
	_, err := packtable.MarkBad.Propose(t.Context(), s.Leader().Group, &[]shard.Name{p.Name(i)})
	meshtest.Must(t, err)
}

// others returns the packs of so many other hosts.
func others(s *meshtest.Site, count int) (packs []*packtable.Pack) {
	for i := range count {
		_, p := save(s, "other"+strconv.Itoa(i))
		packs = append(packs, p)
	}
	return packs
}

// commitOvertaken commits a snapshot again, and calls overtake while each claim is on its way to the log.
func commitOvertaken(t *testing.T, s *meshtest.Site, snap *meshtest.Snapshot, base record.ID, overtake func(try int)) (tries int, err error) {
	g := s.Lead().Gate
	err = g.Present(t.Context(), snap.Host, s.Prove(snap, base), func(c gate.Claim) error {
		overtake(tries)
		tries++
		_, err := g.Commit(t.Context(), record.Snapshot{Host: snap.Host, Dataset: "d", Key: record.NewKey()}, c, record.Added{})
		return err
	})
	return tries, err
}

// startHeld starts a site, and returns the means to delay a node's reviews from then on.
func startHeld(t *testing.T) (_ *meshtest.Site, hold func(node int, delay time.Duration)) {
	s := start(t)
	return s, func(node int, delay time.Duration) {
		s.Nodes[node].Mux.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if call.Path == keeper.Review.Path && !wait.Sleep(ctx, delay) {
				return ctx.Err()
			}
			return handle()
		})
	}
}

func TestBadShardsOvertakeOnlyTheClaimsThatRelyOnTheirNode(t *testing.T) {
	for _, onBase := range []bool{false, true} {
		for name, c := range map[string]struct {
			// silent says that node 0 makes no review, as while it records a lost disk.
			silent bool
			// spoiled has, for each try, the nodes that find the snapshot's shard bad. Node 0 also finds another's bad at every try.
			spoiled map[int][]int
			// tries is zero if the commit must be refused.
			tries int
		}{
			"a silent node":                        {silent: true, tries: 1},
			"a node that answers":                  {tries: 2},
			"the snapshot's shard at that node":    {silent: true, spoiled: map[int][]int{0: {0}}, tries: 1},
			"that shard, and one that was vouched": {silent: true, spoiled: map[int][]int{0: {1, 0}}},
			"those two at a later try":             {spoiled: map[int][]int{1: {1, 0}}},
			"the node is needed":                   {spoiled: map[int][]int{0: {1}, 1: {0}}},
		} {
			virtual.Run(t, name+"/"+strconv.FormatBool(onBase), func(t *testing.T) {
				s, hold := startHeld(t)
				snap, own := save(s, "web")
				lost, base := others(s, 4), record.ID{}
				if onBase {
					base = snap.ID
				}
				if c.silent {
					hold(0, time.Hour)
				}
				tries, err := commitOvertaken(t, s, snap, base, func(try int) {
					for _, node := range c.spoiled[try] {
						spoil(t, s, own, s.Nodes[node])
					}
					spoil(t, s, lost[min(try, len(lost)-1)], s.Nodes[0])
				})
				if c.tries == 0 && rpc.CodeOf(err) != rpc.Busy || c.tries > 0 && (err != nil || tries != c.tries) {
					t.Errorf("after %d tries: %v", tries, err)
				}
			})
		}
	}
}

func TestACondemnationBetweenBadShardsStillOvertakes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, hold := startHeld(t)
		snap, own := save(s, "web")
		lost := others(s, 2)
		hold(0, time.Hour)
		_, err := commitOvertaken(t, s, snap, record.ID{}, func(int) {
			spoil(t, s, lost[0], s.Nodes[0])
			_, err := s.Lead().Store.Reclaimer.Condemn(t.Context(), []packtable.Number{own.Number})
			meshtest.Must(t, err)
			spoil(t, s, lost[1], s.Nodes[0])
		})
		if rpc.CodeOf(err) != rpc.Busy {
			t.Errorf("a commit on a condemned pack: %v", err)
		}
	})
}

func TestACommitWaitsForASlowNodeAndNotForALostDisk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, hold := startHeld(t)
		snap, _ := save(s, "web")
		hold(0, time.Hour)
		hold(1, 2*roster.Patience)
		began := time.Now()
		meshtest.Must(t, s.Present(snap, s.Prove(snap, snap.ID)))
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("the commit took %v of virtual time", took)
		}
	})
}
