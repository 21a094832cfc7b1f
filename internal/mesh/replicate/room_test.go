package replicate_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// smallCapacity gives a site about 14 MiB, of which it keeps 3.6.
const smallCapacity = 16 << 20

// fillToKept stores chunks until the site takes no copies.
func fillToKept(t *testing.T, s *meshtest.Site) {
	t.Helper()
	for seed := uint64(1000); s.Lead().Store.Space(t.Context()).TakesCopies(0) == nil; seed++ {
		meshtest.Must(t, s.Lead().Store.Write(t.Context(), block.Build(storetest.Chunks(seed, 8, chunkSize))))
	}
}

// fullSite is the second of two sites. Its policies would have it fetch what replacements holds.
type fullSite struct {
	*meshtest.Site
	replacements atomic.Pointer[[]catalog.Displacement]
	asked        atomic.Int64
}

func startFull(t *testing.T) (a *meshtest.Site, b *fullSite) {
	t.Parallel()
	b = &fullSite{}
	b.replacements.Store(new([]catalog.Displacement))
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Capacity: smallCapacity, Setup: func(_ *meshtest.Site, n *meshtest.Node) {
		n.Replicator.Replacements = func(context.Context) ([]catalog.Displacement, error) {
			defer b.asked.Add(1)
			return *b.replacements.Load(), nil
		}
	}})
	b.Site = sites[1]
	return sites[0], b
}

// awaitRound waits until the site has looked for ways out from start to end. It looks only while it fetches nothing else.
func (s *fullSite) awaitRound() {
	for range 2 {
		before := s.asked.Load()
		s.Eventually("a look for replacements", func() bool { return s.asked.Load() > before })
	}
}

func TestASiteThatTakesNoCopiesDownloadsNoneAndGivesNoEstimate(t *testing.T) {
	a, b := startFull(t)
	fillToKept(t, b.Site)
	hears(b.Site, a.Save(ofHost("large", noise(1, 64))), 1)
	b.awaitRound()
	var fetched atomic.Int64
	a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == segmentPath {
			fetched.Add(1)
		}
		return handle()
	})
	b.awaitRound()
	b.awaitRound() // That is longer than fullPause.
	if r := report(t, b.Site); fetched.Load() > 0 || r.ETASeconds != 0 || r.Links[0].ETASeconds != 0 || r.Fresh+r.Backlog != 1 {
		t.Errorf("it fetched %d segments, and reports %+v", fetched.Load(), r)
	}
}

func TestAFullSiteTakesOnlyTheReplacementsThatFit(t *testing.T) {
	a, b := startFull(t)
	old := a.Save(ofHost("old", noise(1, 4)))
	other := a.Save(ofHost("other", noise(2, 4)))
	third := a.Save(ofHost("third", noise(3, 4)))
	arrives(b.Site, old, other, third)
	fillToKept(t, b.Site)
	plain, tooLarge := a.Save(ofHost("plain", noise(4, 4))), a.Save(ofHost("third", noise(5, 120)))
	first, second := a.Save(ofHost("old", noise(6, 64))), a.Save(ofHost("other", noise(7, 16)))
	hears(b.Site, second, 1)
	b.awaitRound()
	b.replacements.Store(&[]catalog.Displacement{{ID: third.ID, Successor: tooLarge.ID}, {ID: old.ID, Successor: first.ID}, {ID: other.ID, Successor: second.ID}})
	arrives(b.Site, first)
	b.awaitRound()
	// The first has taken over half of the kept room, so the second must wait until that is repaid.
	for _, snap := range []*meshtest.Snapshot{plain, tooLarge, second} {
		if n := stored(t, b.Site, snap); n >= chunkSize {
			t.Errorf("%d bytes of host %s have taken the kept room", n, snap.Host)
		}
	}
	meshtest.Ask(a, api.Forget, api.IDs{IDs: []record.ID{old.ID}})
	b.Eventually("the old snapshot to be freed", func() bool { _, known := b.Lookup(old.ID); return !known })
	arrives(b.Site, second)
}

func TestARebuiltSiteTakesAllThatFits(t *testing.T) {
	a, b := startFull(t)
	b.Intercept(meshtest.Refuse(settlePath))
	snap := a.Save(ofHost("h", noise(1, 8)))
	for i := range b.Nodes {
		b.Wipe(i)
	}
	b.Restart(0, 1, 2)
	awaitStage := func(want catalog.Stage) {
		b.Eventually("the rebuild to move on", func() (reached bool) {
			b.View(func(r kv.Reader) { reached = b.Catalog.Rebuild(r).Stage == want })
			return reached
		})
	}
	awaitStage(catalog.Fetching)
	b.Eventually("the nodes to take data", func() bool { return b.Lead().Repair.Health(t.Context()).Healthy })
	fillToKept(t, b.Site) // as the snapshots that came first would
	b.Intercept(nil)
	arrives(b.Site, snap)
	awaitStage(catalog.Whole)
}
