package gate_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func awaitNoCopyCounts(t *testing.T, s *meshtest.Site) {
	s.Eventually("no site to count", func() bool { return !s.Lead().Gossip.Counted(t.Context()).Any([]string{"b", "c"}) })
}

func TestACutOffSiteLeavesMuchDataUnreadOnlyIfTwoOthersKeepIt(t *testing.T) {
	for _, c := range []struct{ copies, step, want int64 }{{2, 1, 0}, {2, 4, 2}, {1, 1, 2}} {
		virtual.Run(t, fmt.Sprintf("%+v", c), func(t *testing.T) {
			m, sites := meshtest.Start(t, meshtest.Options{
				Sites: 3, Idle: []string{"replicate"}, Setup: func(_ *meshtest.Site, n *meshtest.Node) { n.Gate.InspectAtOnce(uint64(c.step * mib)) },
			})
			a, tree := sites[0], adding(adding(nil, 1), 2)
			base := a.Save(meshtest.Build(tree))
			for _, other := range sites[1 : 1+c.copies] {
				other.Copy(base.ID)
			}
			a.AwaitListed(base, 1+int(c.copies))
			m.Cut(a.Site, sites[1].Site)
			m.Cut(a.Site, sites[2].Site)
			awaitNoCopyCounts(t, a)
			for night := range int64(2) { // What the first night adds is only here.
				var got int64
				tree = adding(tree, uint64(3+night))
				if base, got = commitReads(t, a, tree, base.ID, nil); got != c.want+night {
					t.Errorf("night %d checks %d MiB, and must check %d", night, got, c.want+night)
				}
			}
		})
	}
}

func TestALongCheckForRotEndsWhenTheLinkReturns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) { n.Gate.InspectAtOnce(1) }})
		a, tree := sites[0], manifesttest.Tree{}
		for i := range 17_000 { // three steps
			tree[fmt.Sprint("/", i)] = manifesttest.File(fmt.Sprintf("%600d", i))
		}
		base := a.Save(meshtest.Build(tree))
		a.AwaitListed(base, 2)
		m.Cut(a.Site, sites[1].Site)
		awaitNoCopyCounts(t, a)
		var steps atomic.Int64
		var heal sync.Once
		a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == keeper.Inspect.Path {
				steps.Add(1)
				heal.Do(m.Heal)
				time.Sleep(time.Minute)
			}
			return handle()
		})
		meshtest.Must(t, a.Lead().Gate.CheckReuse(t.Context(), gate.Reuse{Snapshot: &record.Snapshot{Host: base.Host, Dataset: "d", Root: base.Root}, Base: base.ID}))
		if steps.Load() != 3 {
			t.Errorf("the link returned in the first step, and three nodes were asked %d times", steps.Load())
		}
	})
}
