package gate_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

const mib = 1 << 20

// adding returns a tree with a folder of one more incompressible MiB.
func adding(tree manifesttest.Tree, seed uint64) manifesttest.Tree {
	grown := manifesttest.Tree{}
	maps.Copy(grown, tree)
	for i, c := range storetest.Chunks(seed, 64, mib/64) {
		grown[fmt.Sprintf("/%d/%d", seed, i)] = manifesttest.File(string(c.Data))
	}
	return grown
}

// commitReads commits a tree, and returns how many MiB each node was asked to check. It calls meanwhile, if set, after the upload.
func commitReads(t *testing.T, s *meshtest.Site, tree manifesttest.Tree, base record.ID, meanwhile func()) (snap *meshtest.Snapshot, inspected int64) {
	t.Helper()
	lastOld := s.Lead().Store.Table.Summary().Last
	snap = s.Upload(meshtest.Build(tree))
	if meanwhile != nil {
		meanwhile()
	}
	var bytes atomic.Int64
	s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == keeper.Inspect.Path {
			if req := call.Body.(*keeper.ReadRequest); req.Node == s.Nodes[0].Group.Self().ID {
				for _, want := range req.Wants {
					bytes.Add(int64(want.Ranges[0].Length))
				}
			}
		}
		return handle()
	})
	proof, err := s.Lead().Gate.Check(t.Context(), gate.Check{Root: snap.Root, Base: base, FromHost: true, Found: func(manifest.Item, bool) error { return nil }})
	meshtest.Must(t, err)
	reuse := gate.Reuse{Snapshot: &record.Snapshot{Host: snap.Host, Dataset: "d", Paths: snap.Paths, Root: snap.Root}, Base: base, LastOld: lastOld, Proof: proof}
	meshtest.Must(t, s.Lead().Gate.CheckReuse(t.Context(), reuse))
	return s.Admit(snap, base), (bytes.Load() + mib/2) / mib
}

func TestACommitChecksOnlyTheOldDataThatNoOtherSiteLists(t *testing.T) {
	virtual.Test(t, testACommitChecksOnlyTheOldDataThatNoOtherSiteLists)
}

func testACommitChecksOnlyTheOldDataThatNoOtherSiteLists(t *testing.T) {
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"replicate"}})
	a, b := sites[0], sites[1]
	expect := func(what string, tree manifesttest.Tree, base record.ID, want int64) *meshtest.Snapshot {
		t.Helper()
		snap, got := commitReads(t, a, tree, base, nil)
		if got != want {
			t.Errorf("%s: the commit checks %d MiB, and must check %d", what, got, want)
		}
		return snap
	}
	counted := func() bool { return a.Follower().Gossip.Counted(t.Context())["b"] }
	first := adding(adding(nil, 1), 2)
	copied := a.Save(meshtest.Build(first))
	b.Copy(copied.ID)
	a.AwaitListed(copied, 2)
	a.Eventually("site b to count", counted)

	// A tree that the site lacks shows that there is no walk.
	unread := gate.Reuse{Snapshot: &record.Snapshot{Root: meshtest.Build(adding(nil, 9)).Root}, Base: copied.ID, LastOld: 1, Proof: a.Prove(copied, copied.ID)}
	meshtest.Must(t, a.Lead().Gate.CheckReuse(t.Context(), unread))

	second := adding(first, 3)
	onlyHere := expect("on a base that b lists", second, copied.ID, 0)
	expect("on a base that b has yet to copy", adding(second, 4), onlyHere.ID, 1)
	a.Upload(meshtest.Build(adding(nil, 5)))
	expect("with chunks that the site had from elsewhere", adding(first, 5), copied.ID, 1)
	expect("without a base", first, record.ID{}, 0)

	m.Cut(a.Site, b.Site)
	a.Eventually("site b not to count", func() bool { return !counted() })
	expect("when cut off", first, copied.ID, 2)
	m.Heal()
	a.Eventually("site b to count again", counted)
	expect("in contact again", first, copied.ID, 0)
	b.Kill(0, 1)
	a.Eventually("the last node of b not to count", func() bool { return !counted() })
	expect("when b has no leader", first, copied.ID, 2)
}

func TestACommitChecksAllThatItReusesHoweverMuch(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Setup: func(_ *meshtest.Site, n *meshtest.Node) { n.Gate.InspectAtOnce(3 * mib / 2) }})
		s, tree := sites[0], adding(nil, 1)
		for i := range 64 { // 4 MiB that compress to nothing
			tree[fmt.Sprint("/text/", i)] = manifesttest.File(strings.Repeat(fmt.Sprintf("%8d", i), 8<<10))
		}
		base := s.Save(meshtest.Build(tree))
		for want := int64(1); want <= 3; want++ {
			var inspected int64
			tree = adding(tree, uint64(want+1))
			if base, inspected = commitReads(t, s, tree, base.ID, nil); inspected != want {
				t.Errorf("the commit reuses %d MiB, and checks %d", want, inspected)
			}
		}
	})
}

func TestALongBackupTrustsOnlyFreshPacksOfItsOwn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{})
		s := sites[0]
		s.Save(meshtest.Build(adding(nil, 9)))
		for i, c := range []struct {
			what      string
			meanwhile func(tree manifesttest.Tree)
			want      int64
		}{
			{"nothing happens", func(manifesttest.Tree) {}, 0},
			{"another host saves the same", func(tree manifesttest.Tree) {
				other := meshtest.Build(tree)
				other.Host = "other"
				s.Save(other)
			}, 1},
			{"an hour passes", func(manifesttest.Tree) { time.Sleep(time.Hour + time.Second) }, 1},
		} {
			tree := adding(nil, uint64(i))
			if _, got := commitReads(t, s, tree, record.ID{}, func() { c.meanwhile(tree) }); got != c.want {
				t.Errorf("%s before the commit, which checks %d MiB and must check %d", c.what, got, c.want)
			}
		}
	})
}
