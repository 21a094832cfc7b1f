package replicate_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

// smallCapacity gives a site about 14 MiB, of which it keeps 3.6.
const smallCapacity = 16 << 20

// fillToKept stores chunks until the site takes no copies.
func fillToKept(t *testing.T, s *meshtest.Site) {
	t.Helper()
	for seed := uint64(1000); s.Lead().Store.Capacity.Space(t.Context()).TakesCopies(0) == nil; seed++ {
		meshtest.Must(t, s.Lead().Store.Writer.Write(t.Context(), block.Build(storetest.Chunks(seed, 8, chunkSize))))
	}
}

// fullSite is the second of two sites. Its policies would have it fetch what replacements holds.
type fullSite struct {
	*meshtest.Site
	replacements atomic.Pointer[[]catalog.Replacement]
	asked        atomic.Int64
}

func startFull(t *testing.T) (a *meshtest.Site, b *fullSite) {
	b = &fullSite{}
	b.replacements.Store(new([]catalog.Replacement))
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Capacity: smallCapacity, Replacements: func(context.Context) ([]catalog.Replacement, error) {
		defer b.asked.Add(1)
		return *b.replacements.Load(), nil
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
	virtual.Test(t, testASiteThatTakesNoCopiesDownloadsNoneAndGivesNoEstimate)
}

func testASiteThatTakesNoCopiesDownloadsNoneAndGivesNoEstimate(t *testing.T) {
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
	if r := report(t, b.Site); fetched.Load() > 0 || r.ETASeconds != 0 || r.Fresh+r.Backlog != 1 {
		t.Errorf("it fetched %d segments, and reports %+v", fetched.Load(), r)
	}
}

func TestAFullSiteCountsAllOfItsBacklog(t *testing.T) {
	virtual.Test(t, testAFullSiteCountsAllOfItsBacklog)
}

func testAFullSiteCountsAllOfItsBacklog(t *testing.T) {
	a, b := startFull(t)
	fillToKept(t, b.Site)
	const added = 64 * chunkSize
	for i, host := range []string{"one", "two"} {
		snap := a.Upload(ofHost(host, noise(uint64(i), 64)))
		a.Eventually("a commit", func() bool {
			proof := a.Prove(snap, record.ID{})
			if proof == nil {
				return false
			}
			_, err := a.Lead().Commit(t.Context(), record.Snapshot{Host: host, Dataset: "d", Key: record.Key{1, byte(i)}}, proof, record.Added{Stored: added})
			return err == nil
		})
	}
	b.Eventually("the whole backlog", func() bool {
		r, err := b.Lead().Replicator.Report(t.Context())
		return err == nil && r.QueuedBytes >= 2*added && r.Links[0].BacklogBytes >= 2*added
	})
}

// withManifestAt stores the manifest of a snapshot of noise, so that the site can ask for all its segments at once.
func withManifestAt(s *meshtest.Site, snap *meshtest.Snapshot) *meshtest.Snapshot {
	nodes := maps.Clone(snap.Chunks)
	maps.DeleteFunc(nodes, func(_ chunk.Name, data []byte) bool { return len(data) == chunkSize })
	s.Upload(&meshtest.Snapshot{Chunks: nodes})
	return snap
}

func TestTheNewLeaderOfAFullSiteDownloadsNoBacklog(t *testing.T) {
	virtual.Test(t, testTheNewLeaderOfAFullSiteDownloadsNoBacklog)
}

func testTheNewLeaderOfAFullSiteDownloadsNoBacklog(t *testing.T) {
	a, b := startFull(t)
	fillToKept(t, b.Site)
	large := withManifestAt(b.Site, ofHost("large", noise(1, 256)))
	hears(b.Site, a.Save(large), 1)
	b.awaitRound()
	b.Kill(slices.Index(b.Nodes, b.Leader()))
	b.awaitRound()
	if moved := received(t, b.Site); moved > 3<<20 {
		t.Errorf("it fetched %d bytes, to drop them", moved)
	}
}

func TestAFullSiteEndsThePinOfAnEarlierLeader(t *testing.T) {
	virtual.Test(t, testAFullSiteEndsThePinOfAnEarlierLeader)
}

func testAFullSiteEndsThePinOfAnEarlierLeader(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Capacity: smallCapacity, Idle: []string{"pins"}}) // So none lapses.
	a, b := sites[0], sites[1]
	held := pin.Pin{Key: record.NewKey()}
	copy(held.Key[:], replicate.PinPrefix)
	isOpen := func() (open bool) {
		b.View(func(r kv.Reader) { open = pin.IsOpen(r, held.Key) })
		return open
	}
	_, err := pin.Renew.Propose(t.Context(), b.Lead().Group, &held)
	meshtest.Must(t, err)
	fillToKept(t, b)
	a.Save(ofHost("h", noise(1, 8)))
	b.Eventually("the pin to end", func() bool { return !isOpen() })
}

func TestAFullSiteTakesOnlyTheReplacementsThatFit(t *testing.T) {
	virtual.Test(t, testAFullSiteTakesOnlyTheReplacementsThatFit)
}

func testAFullSiteTakesOnlyTheReplacementsThatFit(t *testing.T) {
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
	b.replacements.Store(&[]catalog.Replacement{{ID: third.ID, Successor: tooLarge.ID}, {ID: old.ID, Successor: first.ID}, {ID: other.ID, Successor: second.ID}})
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

func TestAFullSiteCountsAReplacementInStoredBytes(t *testing.T) {
	t.Parallel()
	var padded []any
	for _, c := range storetest.Chunks(2, 200, chunkSize/16) {
		padded = append(padded, string(c.Data)+strings.Repeat(" ", chunkSize-len(c.Data)))
	}
	large := noise(1, 160)
	for name, files := range map[string]manifesttest.Item{
		"compressible": manifesttest.File(padded...),
		"repetitive":   manifesttest.File(slices.Repeat(noise(3, 4).Parts, 50)...),
		"edited":       edited(large),
	} {
		virtual.Run(t, name, func(t *testing.T) {
			a, b := startFull(t)
			old := a.Save(ofHost("h", large))
			arrives(b.Site, old)
			fillToKept(t, b.Site)
			next := a.Save(ofHost("h", files))
			b.replacements.Store(&[]catalog.Replacement{{ID: old.ID, Successor: next.ID}})
			arrives(b.Site, next)
		})
	}
}

func TestAReplacementInDoubtIsTakenOnlyIfTheManifestsShowAGain(t *testing.T) {
	virtual.Test(t, testAReplacementInDoubtIsTakenOnlyIfTheManifestsShowAGain)
}

func testAReplacementInDoubtIsTakenOnlyIfTheManifestsShowAGain(t *testing.T) {
	a, b := startFull(t)
	grows, changes := a.Save(ofHost("grows", noise(1, 8))), a.Save(ofHost("changes", noise(2, 8)))
	arrives(b.Site, grows, changes)
	fillToKept(t, b.Site)
	grown := a.Save(ofHost("grows", manifesttest.File(slices.Concat(noise(1, 8).Parts, noise(3, 4).Parts)...)))
	changed := a.Save(ofHost("changes", noise(4, 4)))
	hears(b.Site, changed, 1)
	b.replacements.Store(&[]catalog.Replacement{
		{ID: grows.ID, Successor: grown.ID, Beside: grown.ID, Alone: 4 * chunkSize},
		{ID: changes.ID, Successor: changed.ID, Beside: changed.ID, Alone: 4 * chunkSize},
	})
	arrives(b.Site, changed)
	if n := stored(t, b.Site, grown); n > 8*chunkSize {
		t.Errorf("the site has %d bytes of a snapshot for which nothing would be freed", n)
	}
}

func TestAReplacementIsTakenOnlyIfNoOtherSnapshotKeepsWhatGoes(t *testing.T) {
	virtual.Test(t, testAReplacementIsTakenOnlyIfNoOtherSnapshotKeepsWhatGoes)
}

func testAReplacementIsTakenOnlyIfNoOtherSnapshotKeepsWhatGoes(t *testing.T) {
	a, b := startFull(t)
	archive, copied := a.Save(ofHost("archive", noise(1, 16))), a.Save(ofHost("copies", noise(1, 8)))
	left, right := a.Save(ofHost("left", noise(2, 4))), a.Save(ofHost("right", noise(2, 4)))
	arrives(b.Site, archive, copied, left, right)
	fillToKept(t, b.Site)
	var all []catalog.Replacement
	replace := func(old *meshtest.Snapshot, file manifesttest.Item) *meshtest.Snapshot {
		next := a.Save(ofHost(old.Host, file))
		hears(b.Site, next, 1)
		all = append(all, catalog.Replacement{ID: old.ID, Successor: next.ID, Goes: []record.ID{old.ID}, Brings: 4 * chunkSize})
		return next
	}
	own := replace(copied, noise(3, 4))
	twins := []*meshtest.Snapshot{replace(left, noise(4, 4)), replace(right, noise(4, 4))}
	kept := replace(archive, noise(1, 15)) // Its successor has the copied data too.
	b.replacements.Store(&all)
	arrives(b.Site, twins...)
	if n := stored(t, b.Site, own); n > 0 {
		t.Errorf("the site has %d bytes of a snapshot for which nothing would be freed", n)
	}
	meshtest.Ask(a, api.Forget, api.IDs{IDs: []record.ID{archive.ID, kept.ID}})
	arrives(b.Site, own)
}

func TestAFileListThatDoesNotFitTakesNoneOfTheKeptRoom(t *testing.T) {
	virtual.Test(t, testAFileListThatDoesNotFitTakesNoneOfTheKeptRoom)
}

func testAFileListThatDoesNotFitTakesNoneOfTheKeptRoom(t *testing.T) {
	a, b := startFull(t)
	old := a.Save(ofHost("h", noise(1, 4)))
	arrives(b.Site, old)
	fillToKept(t, b.Site)
	next := a.Save(longList("h"))
	hears(b.Site, next, 1)
	b.replacements.Store(&[]catalog.Replacement{{ID: old.ID, Successor: next.ID}})
	b.awaitRound()
	if n := stored(t, b.Site, next); n > 0 {
		t.Errorf("it has taken %d bytes", n)
	}
}

func TestANewLeaderKnowsWhatIsOwedToTheKeptRoom(t *testing.T) {
	virtual.Test(t, testANewLeaderKnowsWhatIsOwedToTheKeptRoom)
}

func testANewLeaderKnowsWhatIsOwedToTheKeptRoom(t *testing.T) {
	a, b := startFull(t)
	old, other := a.Save(ofHost("old", noise(1, 4))), a.Save(ofHost("other", noise(2, 4)))
	arrives(b.Site, old, other)
	fillToKept(t, b.Site)
	first, second := a.Save(ofHost("old", noise(3, 64))), a.Save(ofHost("other", noise(4, 16)))
	hears(b.Site, second, 1)
	b.replacements.Store(&[]catalog.Replacement{{ID: old.ID, Successor: first.ID}})
	arrives(b.Site, first)
	leader := slices.Index(b.Nodes, b.Leader())
	b.Kill(leader)
	b.Restart(leader)
	b.Eventually("the nodes to take data", func() bool { return b.Lead().Repair.Health(t.Context()).Healthy })
	b.replacements.Store(&[]catalog.Replacement{{ID: other.ID, Successor: second.ID}})
	b.awaitRound()
	if n := stored(t, b.Site, second); n >= chunkSize {
		t.Errorf("%d more bytes have taken the kept room", n)
	}
	meshtest.Ask(a, api.Hold, api.IDs{IDs: []record.ID{old.ID}}) // So the first loan will never be repaid.
	arrives(b.Site, second)
}

func TestAReplacementThatWasInterruptedDoesNotWaitForItsOwnRoom(t *testing.T) {
	virtual.Test(t, testAReplacementThatWasInterruptedDoesNotWaitForItsOwnRoom)
}

func testAReplacementThatWasInterruptedDoesNotWaitForItsOwnRoom(t *testing.T) {
	a, b := startFull(t)
	old := a.Save(ofHost("h", noise(1, 4)))
	arrives(b.Site, old)
	fillToKept(t, b.Site)
	next := a.Save(withManifestAt(b.Site, ofHost("h", noise(2, 64))))
	hears(b.Site, next, 1)
	b.awaitRound()
	var refused atomic.Bool
	b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == unpackPath && !refused.Swap(true) {
			return rpc.Errorf(rpc.Full, "no room")
		}
		return handle()
	})
	b.replacements.Store(&[]catalog.Replacement{{ID: old.ID, Successor: next.ID}})
	arrives(b.Site, next)
}

func TestARebuiltSiteTakesAllThatFits(t *testing.T) {
	virtual.Test(t, testARebuiltSiteTakesAllThatFits)
}

func testARebuiltSiteTakesAllThatFits(t *testing.T) {
	a, b := startFull(t)
	b.Intercept(meshtest.Refuse(settlePath))
	snap := a.Save(ofHost("h", noise(1, 8)))
	for i := range b.Nodes {
		b.Wipe(i)
	}
	b.Restart(0, 1, 2)
	awaitStage := func(want rebuild.Stage) {
		b.Eventually("the rebuild to move on", func() (reached bool) {
			b.View(func(r kv.Reader) { reached = rebuild.StatusOf(b.Catalog.Mesh, r).Stage == want })
			return reached
		})
	}
	awaitStage(rebuild.Fetching)
	b.Eventually("the nodes to take data", func() bool { return b.Lead().Repair.Health(t.Context()).Healthy })
	fillToKept(t, b.Site) // as the snapshots that came first would
	b.Intercept(nil)
	arrives(b.Site, snap)
	awaitStage(rebuild.Whole)
}
