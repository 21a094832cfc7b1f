package replicate_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/virtual"
)

// occupy takes each applier that long.
var occupy = consensus.Change("test.occupy", func(_ kv.Tx, cost *time.Duration) error {
	time.Sleep(*cost)
	return nil
})

func TestAPlanOfAListedSnapshotDoesNotWaitForTheApplier(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Nodes: 12, Commands: func(*catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{occupy} }})
		a := sites[0]
		snap := a.Save(ofHost("h", noise(0, 30)))
		for _, n := range a.Nodes {
			meshtest.Must(t, n.Group.CatchUp(t.Context()))
		}
		const backlog = 400 * time.Millisecond
		leader := a.Leader()
		leader.Go(func(life context.Context) { _, _ = occupy.Propose(life, leader.Group, new(backlog)) })
		time.Sleep(backlog / 8)
		began := time.Now()
		for _, n := range a.Nodes {
			meshtest.Must(t, a.Parts(n).Replicator.ServePlan(t.Context(), snap.ID, snap.Root))
		}
		if took := time.Since(began); took > backlog/8 {
			t.Errorf("twelve plans took %v", took)
		}
	})
}

// The stale node has neither the rule nor the snapshot. Whether it answers or not, it must neither serve nor deny the manifest.
func TestAStaleNodeServesNoPlanOfALaterBackupAcrossAFence(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		misses := logCount{text: "has missed a chunk"}
		_, sites := meshtest.Start(t, meshtest.Options{Sites: 3, DataLog: slog.New(slog.NewTextHandler(&misses, nil))})
		a := sites[0]
		leader, stale := a.Lead(), a.Follower()
		a.Eventually("format 6", func() bool { return leader.Group.Format() >= 6 })
		same := a.Save(ofHost("hr", noise(1, 4))) // So the stale node can read the later backup's manifest.
		meshtest.Must(t, stale.Group.CatchUp(t.Context()))
		a.Sever(leader.Index, stale.Index)
		fence := []string{a.Catalog.Site, sites[1].Catalog.Site}
		meshtest.Must(t, leader.Gossip.Assign(t.Context(), members.Rule{Name: "hr", Hosts: []string{"hr"}, Sites: fence, Only: fence, Copies: 2, Recent: 1}.Assignment()))
		later := a.Save(ofHost("hr", noise(1, 4)))
		if later.ID == same.ID || later.Root != same.Root || !stale.Group.KeepsUp() {
			t.Fatal("the test needs two snapshots of one tree, and a stale node that still takes calls")
		}
		ctx := rpc.WithCaller(t.Context(), trust.Identity{Role: trust.Node, Site: sites[2].Catalog.Site})
		err := stale.Replicator.ServePlan(ctx, later.ID, later.Root)
		if code := rpc.CodeOf(err); err == nil || code != rpc.Unavailable && code != rpc.Elsewhere || misses.Load() > 0 {
			t.Errorf("it says %v, and %d misses were reported", err, misses.Load())
		}
	})
}

// The stale node lists the snapshot, but can't tell whether the site has since stored a node that it finds absent.
func TestAStaleNodeCallsNoPartOfAPlanAbsent(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{})
		a := sites[0]
		stale, listed := a.Follower(), a.Save(ofHost("h", noise(1, 4)))
		meshtest.Must(t, stale.Group.CatchUp(t.Context()))
		a.Sever(a.Leader().Index, stale.Index)
		later := a.Save(ofHost("h", noise(2, 4)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := stale.Replicator.ServePlan(ctx, listed.ID, later.Root); err != nil && rpc.CodeOf(err) != rpc.Unavailable || ctx.Err() != nil {
			t.Errorf("it says %v", err)
		}
	})
}
