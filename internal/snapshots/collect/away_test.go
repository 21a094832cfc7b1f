package collect

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestADrainingNodeDoesNotLetCollectionPastAPin(t *testing.T) {
	virtual.Test(t, testADrainingNodeDoesNotLetCollectionPastAPin)
}

func testADrainingNodeDoesNotLetCollectionPastAPin(t *testing.T) {
	s := startSite(t, options{nodes: 4})
	file := fresh(8)
	s.forget(s.backup(file))
	draining := s.Follower().Group.Self()
	meshtest.Must(t, s.Leader().Group.Drain(t.Context(), draining.Name, true))
	s.Eventually("the leader to see the drain", func() bool {
		return len(s.leader().Store.Roster.View().Where(func(n *roster.Node) bool { return n.Draining })) > 0
	})
	defer s.pin(record.ID{})()
	if report := s.gc(); s.stored(file) < len(file) || report.DeferredBytes == 0 {
		t.Errorf("%d chunks are left for the running backup: %+v", s.stored(file), report)
	}
}

// addDisks gives each node a second disk, which takes what is written until it has as much as the first.
func (s *site) addDisks() {
	s.tb.Helper()
	for _, n := range s.Nodes {
		meshtest.Must(s.tb, vfsutil.MakeDir(n.FS, "/second"))
		meshtest.Must(s.tb, s.node(n).Store.Keeper.Shards.Registry.AddDisk("/second"))
	}
}

// crashAndRename restarts all nodes with a folder renamed, and without what their indexes had in memory.
func (s *site) crashAndRename(from, to string) {
	s.tb.Helper()
	s.Kill(0, 1, 2)
	for i := range s.Nodes {
		disk := s.CopyDisk(i)
		meshtest.Must(s.tb, renameDurably(disk, from, to))
		s.SetDisk(i, disk)
	}
	s.Restart(0, 1, 2)
}

func renameDurably(disk vfs.FS, from, to string) error {
	if err := disk.Rename(from, to); err != nil {
		return err
	}
	return vfsutil.SyncDir(disk, "/")
}

func (s *site) unmountSecondDisks() {
	s.tb.Helper()
	s.awaitHealth()
	s.crashAndRename("/second", "/away")
	s.Eventually("repair to halt", func() bool {
		h := s.leader().Repair.Health(s.tb.Context())
		return h.Halted && h.Nodes[0].Counted && h.Nodes[1].Counted && h.Nodes[2].Counted
	})
}

func (s *site) mountSecondDisks() {
	s.tb.Helper()
	for _, n := range s.Nodes {
		meshtest.Must(s.tb, renameDurably(n.FS, "/away", "/second"))
	}
	s.awaitHealth()
}

func namesTheDisks(err error) bool {
	return err != nil && strings.Contains(err.Error(), "disk /second of a-1 is missing")
}

// splitBackup saves a snapshot whose data is on the first disks, and whose manifest is on the second.
func (s *site) splitBackup() *snapshot {
	s.tb.Helper()
	file := fresh(40)
	s.write(file)
	s.awaitHealth()
	s.addDisks()
	return s.backup(file)
}

func TestNothingIsFreedOrHiddenWhileTheManifestOfTheTrashIsAway(t *testing.T) {
	virtual.Test(t, testNothingIsFreedOrHiddenWhileTheManifestOfTheTrashIsAway)
}

func testNothingIsFreedOrHiddenWhileTheManifestOfTheTrashIsAway(t *testing.T) {
	s := startSite(t, options{})
	snap := s.splitBackup()
	defer s.pin(snap.ID)() // It stays in the trash.
	s.forget(snap)
	s.unmountSecondDisks()
	if _, err := api.Collect.Call(t.Context(), s.Admin, s.Leader().Addr, nil); !namesTheDisks(err) {
		t.Errorf("gc: %v", err)
	}
	s.mountSecondDisks()
	if !s.listed(snap) {
		t.Error("the snapshot was hidden")
	}
	s.Restore(snap)
}

func TestAChunkThatIsAwayIsAbsentOnlyToThoseWhoCanDoWithoutIt(t *testing.T) {
	virtual.Test(t, testAChunkThatIsAwayIsAbsentOnlyToThoseWhoCanDoWithoutIt)
}

func testAChunkThatIsAwayIsAbsentOnlyToThoseWhoCanDoWithoutIt(t *testing.T) {
	s := startSite(t, options{})
	s.splitBackup()
	file := fresh(4)
	snap := s.backup(file)
	s.awaitHealth()
	s.Eventually("the index", func() bool { return s.stored(file) == len(file) })
	for _, n := range s.Nodes {
		meshtest.Must(t, renameDurably(n.FS, "/second", "/away"))
	}
	// Nothing waits for the nodes to notice.
	chunks, names := s.leader().Store, storetest.Names(file)
	if _, err := chunks.Conclusive.Get(t.Context(), names); rpc.CodeOf(err) != rpc.DisksAway {
		t.Errorf("a read that needs proof: %v", err)
	}
	nodes, _ := s.leader().Collector.Store.nodes(nil)
	if _, err := nodes.Get(t.Context(), names); rpc.CodeOf(err) != rpc.DisksAway {
		t.Errorf("collection's read: %v", err)
	}
	if found, err := chunks.Lenient.Get(store.Expecting(t.Context(), snap.Root), names); err != nil || found[0] != nil {
		t.Errorf("a read that needs none: %v", err)
	}
	if _, err := api.Check.Call(t.Context(), s.Admin, s.Leader().Addr, &api.CheckRequest{}); !namesTheDisks(err) || !s.listed(snap) {
		t.Errorf("check: %v; listed: %t", err, s.listed(snap))
	}
	s.mountSecondDisks()
	s.Restore(snap)
}

func TestTheIndexGoesOnPastAPackThatIsAway(t *testing.T) {
	virtual.Test(t, testTheIndexGoesOnPastAPackThatIsAway)
}

func testTheIndexGoesOnPastAPackThatIsAway(t *testing.T) {
	s := startSite(t, options{})
	s.awaitHealth()
	s.AddDisks(meshtest.RoomyDisk)
	here, away := s.backup(fresh(40)), fresh(2)
	s.awaitHealth()
	s.addDisks()
	other := treeOf(away)
	other.Host = "other"
	s.Save(other)
	s.unmountSecondDisks()
	s.Restore(here, s.backup(fresh(1)))

	n := s.leader()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if presence, err := n.Store.Conclusive.Have(ctx, storetest.Names(away), n.Group.Applied()); err == nil {
		t.Errorf("the site is sure of chunks that it could not index: %v", presence)
	}
	vouch := func(hosts ...string) (err error) {
		nodes := n.Store.Roster.Refresh(t.Context())
		n.Group.Look(func(r kv.Reader) { err = store.Vouch(r, nodes, hosts) })
		return err
	}
	if sound, all := vouch(here.Host), vouch(here.Host, other.Host); sound != nil || rpc.CodeOf(all) != rpc.DisksAway {
		t.Errorf("a listing of the host whose data is here: %v; of both: %v", sound, all)
	}

	s.mountSecondDisks()
	s.Eventually("the index to have the pack", func() bool {
		presence, err := n.Store.Conclusive.Have(t.Context(), storetest.Names(away), n.Group.Applied())
		return err == nil && !slices.ContainsFunc(presence, func(p store.Presence) bool { return p.State != store.Durable })
	})
	meshtest.Must(t, vouch(here.Host, other.Host))
}
