package surplus_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/detect"
	"github.com/meshvault/meshvault/test/virtual"
)

const questionPath = "/v1/mesh/shown"

func save(s *meshtest.Site, content string) *meshtest.Snapshot {
	return s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(content)}))
}

// stays fails the test unless the site still shows the snapshot after the leader has had many turns.
func stays(t *testing.T, s *meshtest.Site, snap *meshtest.Snapshot, why string) {
	t.Helper()
	time.Sleep(12 * time.Second)
	if e, _ := s.Lookup(snap.ID); !e.Visible() {
		t.Fatalf("site %s has dropped a snapshot %s", s.Catalog.Site, why)
	}
}

func TestABranchKeepsOnlyItsRecentSnapshotsOnceTheKeepersAnswer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 3})
		a, b, branch := sites[0], sites[1], sites[2]
		m.KeepAt("a", "b")
		b.Intercept(meshtest.Refuse(questionPath))
		old, recent := save(branch, "old"), save(branch, "recent")
		branch.AwaitListed(old, 3)
		stays(t, branch, old, "for which one keeper has not answered")

		b.Intercept(nil)
		branch.AwaitState(old.ID, catalog.StateElsewhere)
		stays(t, branch, recent, "that is its job's newest")
		later := save(a, "later")
		branch.AwaitState(recent.ID, catalog.StateElsewhere)
		branch.AwaitState(later.ID, catalog.StateElsewhere)
		for _, keeper := range sites[:2] {
			keeper.AwaitListed(later, 2)
			keeper.Restore(old, recent, later)
		}

		m.KeepAt("c")
		a.AwaitState(old.ID, catalog.StateElsewhere)
		b.AwaitState(later.ID, catalog.StateElsewhere)
		branch.AwaitListed(recent, 1)
		branch.Restore(old, recent, later)
	})
}

func TestACopyInUseIsNotDropped(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Trash: 20 * time.Second})
		a, b := sites[0], sites[1]
		snap := save(a, "data")
		b.AwaitListed(snap, 2)
		restore := pin.Pin{Key: record.NewKey(), Snapshot: snap.ID}
		_, err := pin.Renew.Propose(t.Context(), b.Leader().Group, &restore)
		meshtest.Must(t, err)
		m.KeepAt("a")
		stays(t, b, snap, "that a restore has pinned")

		_, err = expiry.NoteGuest(b.Catalog).Propose(t.Context(), b.Leader().Group, &snap.ID)
		meshtest.Must(t, err)
		_, err = pin.End.Propose(t.Context(), b.Leader().Group, &[]pin.Pin{restore})
		meshtest.Must(t, err)
		stays(t, b, snap, "whose disk was served within the trash period")
		time.Sleep(time.Minute)
		b.AwaitState(snap.ID, catalog.StateElsewhere)
	})
}

func TestAKeeperThatMayHaveLostDataAnswersForNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2}) // No node audits damage.
		a, b := sites[0], sites[1]
		snap := save(a, "data")
		b.AwaitListed(snap, 2)
		meshtest.Must(t, a.Lead().Store.Table.ReportMiss(t.Context(), chunk.Name{}))
		var asked atomic.Bool
		a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			asked.CompareAndSwap(false, call.Path == questionPath)
			return handle()
		})
		m.KeepAt("a")
		b.Eventually("the question", asked.Load)
		stays(t, b, snap, "whose keeper has yet to audit a loss")
		meshtest.Must(t, a.Lead().Store.Table.Audited(t.Context(), a.Lead().Group.Applied()))
		b.AwaitState(snap.ID, catalog.StateElsewhere)
	})
}

func TestABranchTellsOfALossAtTheKeeper(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2})
		a, branch := sites[0], sites[1]
		m.KeepAt("a")
		snap := save(a, "data")
		branch.AwaitState(snap.ID, catalog.StateElsewhere)
		a.Kill(0, 1, 2)
		branch.Eventually("site a to be retired", func() bool {
			_, err := api.RetireSites.Call(t.Context(), branch.Admin, branch.Leader().Addr, &api.RetireRequest{Sites: []string{"a"}, Force: true})
			return err == nil
		})
		if lost := meshtest.Ask(branch, api.Lost, api.LostRequest{}); len(lost.Snapshots) != 1 || lost.Snapshots[0].ID != snap.ID {
			t.Errorf("the branch finds %+v lost", lost)
		}
	})
}

func TestANewKeeperJudgesAgainWhatItHasAlready(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"replicate"}})
		b := sites[1]
		m.KeepAt("a")
		earlier, later := save(b, "data"), save(b, "data")
		unread := record.Verdict{Judged: true, Round: 1, Compared: []record.ID{earlier.ID}, Keeps: []record.Kept{{ID: earlier.ID, Unread: true}}}
		_, err := detect.Command(b.Catalog).Propose(t.Context(), b.Leader().Group, &[]record.Judgement{{ID: later.ID, Verdict: unread}})
		meshtest.Must(t, err)
		time.Sleep(10 * time.Second)
		if e, _ := b.Lookup(later.ID); e.Verdict.Round != 1 {
			t.Fatalf("a site that is no keeper has begun round %d", e.Verdict.Round)
		}
		m.KeepAt("b")
		b.Eventually("a verdict", func() bool {
			e, _ := b.Lookup(later.ID)
			return !e.Verdict.Pending()
		})
	})
}

// rottable returns a tree whose data is in a pack of its own at some sites, and a function that erases those packs unnoticed.
func rottable(t *testing.T, sites ...*meshtest.Site) (tree manifesttest.Tree, rot func()) {
	file, data := manifesttest.File(), map[chunk.Name][]byte{}
	for _, c := range storetest.Chunks(1, 64, 16<<10) {
		file.Parts, data[c.Name] = append(file.Parts, string(c.Data)), c.Data
	}
	packs := map[*meshtest.Site]*packtable.Pack{}
	for _, s := range sites {
		s.Upload(&meshtest.Snapshot{Chunks: data}) // The manifest gets another pack.
		packs[s] = s.Lead().Store.Table.Pack(s.Lead().Store.Table.Summary().Last)
	}
	return manifesttest.Tree{"/file": file}, func() {
		for s, p := range packs {
			for i, shard := range p.Shards {
				holder := s.Nodes[slices.IndexFunc(s.Nodes, func(n *consensustest.Node) bool { return n.Group.Self().ID == shard.Node })]
				shards := s.Parts(holder).Store.Keeper.Shards
				storetest.Editor(t, shards, p, i)(holder.FS, storetest.Erase)
				_, _, err := shards.Touched(true) // Real rot changes no file's time, so the node must not review this one.
				meshtest.Must(t, errors.Join(err, shards.Reviewed()))
			}
		}
	}
}

func TestAHostsOnlyKeeperLooksForRotBeforeItAnswers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"repair"}}) // No node scrubs or audits.
		a, b := sites[0], sites[1]
		tree, rot := rottable(t, a)
		snap := a.Save(meshtest.Build(tree))
		b.AwaitListed(snap, 2)
		rot()
		m.KeepAt("a")
		stays(t, b, snap, "that has rotted at its only keeper")
	})
}

func TestOneOfSeveralKeepersLooksForRotInWhatABranchGivesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 3, Idle: []string{"repair"}})
		branch := sites[2]
		tree, rot := rottable(t, sites[:2]...)
		first := branch.Save(meshtest.Build(tree))
		tree["/more"] = manifesttest.File("more")
		second := branch.Save(meshtest.Build(tree))
		for _, s := range sites {
			s.AwaitListed(first, 3)
			s.AwaitListed(second, 3)
		}
		time.Sleep(time.Minute) // The detector has then read what it needs.
		rot()
		m.KeepAt("a", "b")
		branch.AwaitState(first.ID, catalog.StateElsewhere) // The second has the same data, so nothing is read for it.

		third := save(branch, "other data")
		branch.AwaitListed(third, 3)
		stays(t, branch, second, "that has rotted at both keepers")
	})
}

func TestAKeeperAnswersOnlyForDataThatHasASpare(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"repair"}})
		a, b := sites[0], sites[1]
		snap := save(a, "data")
		b.AwaitListed(snap, 2)
		p := a.Lead().Store.Table.Pack(a.Lead().Store.Table.Summary().Last)
		for i, shard := range p.Shards[:2] {
			holder := a.Nodes[slices.IndexFunc(a.Nodes, func(n *consensustest.Node) bool { return n.Group.Self().ID == shard.Node })]
			storetest.Editor(t, a.Parts(holder).Store.Keeper.Shards, p, i)(holder.FS, storetest.Erase)
		}
		_, err := a.Lead().Repair.Scrub(t.Context())
		meshtest.Must(t, err)
		m.KeepAt("a")
		stays(t, b, snap, "that has no spare at its only keeper")

		a.Lead().Run(a.Lead().Repair.Run)
		time.Sleep(time.Minute)
		b.AwaitState(snap.ID, catalog.StateElsewhere)
	})
}
