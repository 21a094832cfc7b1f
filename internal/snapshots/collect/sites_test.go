package collect

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// The calls by which a site fetches a snapshot by itself, and its manifest.
const settlePath, planPath = "/v1/replicate/settle", "/v1/replicate/plan"

func (s *site) awaitPending(snap *snapshot) {
	s.tb.Helper()
	s.Eventually("the commit is heard of", func() bool {
		_, known := s.Lookup(snap.ID)
		return known
	})
}

func everywhere(sites []*site, snap *snapshot) *snapshot {
	for _, s := range sites {
		s.AwaitListed(snap, len(sites))
	}
	for _, s := range sites {
		s.awaitQuiet()
	}
	return snap
}

// gcUntil collects until the outcome is as wanted, which may take a link a moment.
func (s *site) gcUntil(what string, wanted func(*api.Collection) bool) (got *api.Collection) {
	s.tb.Helper()
	s.Eventually(what, func() bool {
		got = s.gc()
		return wanted(got)
	})
	return got
}

func waitsForNoOne(c *api.Collection) bool { return len(c.WaitingFor) == 0 && c.DeferredBytes == 0 }

func TestExpiryRacesACutOffSite(t *testing.T) {
	virtual.Test(t, testExpiryRacesACutOffSite)
}

func testExpiryRacesACutOffSite(t *testing.T) {
	m, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	shared, own := fresh(30), fresh(10)
	first := everywhere(sites, a.backup(shared, own))

	m.Cut(a.Site.Site, b.Site.Site)
	a.forget(first)
	got := a.gc()
	if got.FreedBytes != 0 || !slices.Equal(got.WaitingFor, []string{"b"}) || got.HeldBack[0].UniqueBytes < 40*chunkSize {
		t.Fatalf("with b cut off: %+v", got)
	}
	second := b.Admit(b.Upload(treeOf(shared, fresh(2))), first.ID)

	// The records arrive, and the first snapshot is freed, before anything of the second does.
	a.Intercept(meshtest.Refuse(settlePath, planPath))
	m.Heal()
	got = a.gcUntil("the collection is blocked", func(c *api.Collection) bool { return len(c.HeldBack) == 0 })
	if !slices.Equal(got.Blocked, []record.ID{second.ID}) || !slices.Equal(got.WaitingFor, []string{"b"}) || a.stored(own) != len(own) {
		t.Fatalf("without the manifest: %+v", got)
	}
	if last := a.leader().Last(); !strings.Contains(last.Problem, second.ID.Short()) {
		t.Errorf("status says %q", last.Problem)
	}

	a.Intercept(meshtest.Refuse(settlePath))
	a.gcUntil("the manifest is fetched", waitsForNoOne)
	if a.stored(shared) != len(shared) || a.stored(own) != 0 {
		t.Fatalf("a has %d shared chunks and %d of the first snapshot's own", a.stored(shared), a.stored(own))
	}

	a.Intercept(nil)
	everywhere(sites, second)
	a.Restore(second)
	b.Restore(second)
	b.forget(second)
	for _, s := range sites {
		s.gcUntil("the space comes back", waitsForNoOne)
		s.expectOnly()
	}
}

// offer has a site announce chunks as a running backup would.
func (s *site) offer(key record.Key, chunks []chunk.Chunk) {
	s.Lead().Replicator.Offer(s.tb.Context(), "h", key, block.Build(chunks), nil)
}

func TestSteadyReplicationDefersOnlyWhatIsStillArriving(t *testing.T) {
	virtual.Test(t, testSteadyReplicationDefersOnlyWhatIsStillArriving)
}

func testSteadyReplicationDefersOnlyWhatIsStillArriving(t *testing.T) {
	_, sites := start(t, options{sites: 2, timing: Timing{Patience: 10 * time.Second, Retry: time.Hour, AfterFree: time.Hour, Period: 2 * time.Hour}})
	a, b := sites[0], sites[1]
	old := fresh(10)
	garbage := everywhere(sites, a.backup(old))
	// One backup at b always begins before the last has ended, so a never stops receiving.
	begin := func() *snapshot {
		data := fresh(2)
		snap := b.Upload(treeOf(data))
		snap.Key = record.NewKey()
		b.offer(snap.Key, data)
		a.Eventually("the offer arrives", func() bool {
			for _, n := range a.Nodes { // Its pack would stay open for longer than the collection waits.
				a.node(n).Store.Writer.Flush(store.RunID(snap.Key))
			}
			return a.stored(data) == len(data)
		})
		return snap
	}
	running := begin()
	a.Eventually("the transfer is pinned", func() (pinned bool) {
		a.View(func(r kv.Reader) { pinned = pin.Any(r) })
		return pinned
	})
	a.forget(garbage)
	done := make(chan error, 1)
	go func() {
		_, err := api.Collect.Call(t.Context(), a.Admin, a.Leader().Addr, nil)
		done <- err
	}()
	for len(done) == 0 {
		next := begin()
		a.AwaitListed(b.Admit(running, record.ID{}), 2)
		running = next
	}
	if err := <-done; err != nil || a.stored(old) != 0 {
		t.Errorf("%d chunks of garbage remain: %v", a.stored(old), err)
	}
}

func TestHeldBackBytesAreThoseThatOnlyTheTrashNeeds(t *testing.T) {
	virtual.Test(t, testHeldBackBytesAreThoseThatOnlyTheTrashNeeds)
}

func testHeldBackBytesAreThoseThatOnlyTheTrashNeeds(t *testing.T) {
	m, sites := start(t, options{sites: 2})
	a, shared := sites[0], fresh(30)
	everywhere(sites, a.backup(shared))
	m.Cut(a.Site.Site, sites[1].Site.Site)
	a.forget(a.backup(shared, fresh(10)))
	held := a.gc().HeldBack
	if len(held) != 1 || held[0].Site != "b" || held[0].UniqueBytes/(3*chunkSize) != 10 {
		t.Errorf("got %+v", held)
	}
}

func TestASnapshotThatNoOneCanSupplyBlocksUntilAnOperatorDecides(t *testing.T) {
	t.Parallel()
	for name, decide := range map[string]func(*gossiptest.Mesh, *site, *snapshot){
		"forget": func(_ *gossiptest.Mesh, a *site, snap *snapshot) { a.forget(snap) },
		"retire": func(_ *gossiptest.Mesh, a *site, _ *snapshot) {
			meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{"b"}})
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			m, sites := start(t, options{sites: 2})
			a, b := sites[0], sites[1]
			kept, garbage := everywhere(sites, a.backup(fresh(2))), fresh(4)
			a.Intercept(meshtest.Refuse(settlePath))
			unreplicated := b.backup(fresh(2))
			a.awaitPending(unreplicated)
			m.Cut(a.Site.Site, b.Site.Site)
			meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(garbage)))
			if got := a.gc(); len(got.Blocked) != 1 || a.stored(garbage) != len(garbage) {
				t.Fatalf("got %+v", got)
			}
			decide(m, a, unreplicated)
			a.gcUntil("the garbage goes", func(c *api.Collection) bool { return c.FreedBytes > 0 && c.Problem == "" })
			a.expectOnly(kept)
		})
	}
}

// A full site can't take snapshots in, so it always has some whose manifests it lacks.
func TestAFullSiteReadsTheManifestsThatItLacks(t *testing.T) {
	virtual.Test(t, testAFullSiteReadsTheManifestsThatItLacks)
}

func testAFullSiteReadsTheManifestsThatItLacks(t *testing.T) {
	_, sites := start(t, options{sites: 2, capacity: 4 << 20})
	a, b := sites[0], sites[1]
	shared := fresh(8)
	meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(shared)))
	for _, size := range []int{1 << 20, 1 << 16, 1 << 12, 1} {
		for a.leader().Store.Writer.Write(t.Context(), block.Build(storetest.Chunks(seeds.Add(1), 1, size))) == nil {
			continue
		}
	}
	snap := b.backup(shared, fresh(8))
	a.awaitPending(snap)
	a.gcUntil("there is room", func(c *api.Collection) bool { return c.FreedBytes > 0 })
	if a.stored(shared) != len(shared) {
		t.Error("the pending snapshot's chunks were freed")
	}
	a.AwaitListed(snap, 2)
}

// listOf returns a snapshot of one file, and of empty ones whose manifest has about that many bytes.
func listOf(file []chunk.Chunk, bytes int) *snapshot {
	var parts []any
	for _, c := range file {
		parts = append(parts, string(c.Data))
	}
	tree := manifesttest.Tree{"/file": manifesttest.File(parts...)}
	for i, c := range storetest.Chunks(seeds.Add(1), bytes/2500, 2500) {
		tree[fmt.Sprint("/", i/100, "/", i)] = manifesttest.File().With(func(e *manifest.Entry) {
			e.Xattrs = []manifest.Xattr{{Name: "user.note", Value: string(c.Data)}}
		})
	}
	return meshtest.Build(tree)
}

// fillToKept stores garbage until the site takes no copies.
func (s *site) fillToKept() {
	for s.leader().Store.Capacity.Space(s.tb.Context()).TakesCopies(0) == nil {
		meshtest.Must(s.tb, s.leader().Store.Writer.Write(s.tb.Context(), block.Build(fresh(8))))
	}
}

func TestAFullSiteCollectsAlthoughTheManifestsThatItLacksDoNotFit(t *testing.T) {
	virtual.Test(t, testAFullSiteCollectsAlthoughTheManifestsThatItLacksDoNotFit)
}

func testAFullSiteCollectsAlthoughTheManifestsThatItLacksDoNotFit(t *testing.T) {
	_, sites := start(t, options{sites: 2, capacity: 8 << 20})
	a, b := sites[0], sites[1]
	shared := fresh(8)
	meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(shared)))
	a.fillToKept()
	snap := b.Save(listOf(shared, 4<<20))
	a.awaitPending(snap)
	a.gcUntil("there is room", func(c *api.Collection) bool { return c.FreedBytes > 0 })
	if a.stored(shared) != len(shared) {
		t.Error("the pending snapshot's chunks were freed")
	}
	a.AwaitListed(snap, 2)
}

func TestASiteThatTakesNoCopiesDropsDuplicatesUnaskedAndSparesAnInterruptedBackup(t *testing.T) {
	virtual.Test(t, testASiteThatTakesNoCopiesDropsDuplicatesUnaskedAndSparesAnInterruptedBackup)
}

func testASiteThatTakesNoCopiesDropsDuplicatesUnaskedAndSparesAnInterruptedBackup(t *testing.T) {
	timing := Timing{Retry: 100 * time.Millisecond, AfterFree: time.Hour, Period: 2 * time.Hour, Resume: time.Hour}
	_, sites := start(t, options{sites: 2, capacity: 100 << 20, timing: timing})
	a, b := sites[0], sites[1]
	end := a.pin(record.ID{})
	sent := a.Upload(treeOf(fresh(5)))
	file := fresh(2 * smallPack / chunkSize)
	kept := a.backup(file)
	for a.leader().Store.Capacity.Space(t.Context()).TakesCopies(0) == nil { // as when a node stalls, and writes what has since been fetched again
		meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(file)))
	}
	end()
	a.AwaitListed(b.backup(fresh(8)), 2)
	a.Restore(kept, a.Admit(sent, record.ID{}))
}

func TestCollectionAsksForNoManifestOfTheTrash(t *testing.T) {
	virtual.Test(t, testCollectionAsksForNoManifestOfTheTrash)
}

func testCollectionAsksForNoManifestOfTheTrash(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(settlePath))
	mistake := b.backup(fresh(2))
	a.awaitPending(mistake)
	b.pin(mistake.ID) // That keeps it in the trash.
	b.forget(mistake)
	a.Eventually("the expiry is heard of", func() bool { e, _ := a.Lookup(mistake.ID); return e.Expired() })
	if got := a.gc(); got.Problem != "" || a.stored(nodesOf(mistake)) > 0 {
		t.Errorf("%d of its nodes were stored, and got %+v", a.stored(nodesOf(mistake)), got)
	}
}

// The site has room for many packs, but not for copies, so it can't catch up before it collects.
func TestASiteThatTakesNoCopiesCollectsHoweverFarBehind(t *testing.T) {
	virtual.Test(t, testASiteThatTakesNoCopiesCollectsHoweverFarBehind)
}

func testASiteThatTakesNoCopiesCollectsHoweverFarBehind(t *testing.T) {
	_, sites := start(t, options{sites: 2, capacity: 100 << 20})
	a, b := sites[0], sites[1]
	shared := fresh(8)
	meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(shared)))
	for a.leader().Store.Capacity.Space(t.Context()).TakesCopies(chunkSize) == nil {
		meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(fresh(64))))
	}
	a.Intercept(meshtest.Refuse(settlePath))
	var missed []*snapshot
	for range 3 {
		missed = append(missed, b.backup(shared, fresh(2)))
		a.awaitPending(missed[len(missed)-1])
	}
	if a.leader().nearlyFull() {
		t.Fatal("a node is full")
	}
	a.gcUntil("there is room", func(c *api.Collection) bool { return c.FreedBytes > 0 })
	if a.stored(shared) != len(shared) {
		t.Error("the pending snapshots' chunks were freed")
	}
	a.Intercept(nil)
	for _, snap := range missed {
		everywhere(sites, snap)
	}
	a.Restore(missed...)
}

// A snapshot of another site comes to use garbage, and is listed, while a collection runs.
func TestATransferRevivesGarbageAtEveryStep(t *testing.T) {
	virtual.Test(t, testATransferRevivesGarbageAtEveryStep)
}

func testATransferRevivesGarbageAtEveryStep(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	for _, at := range steps() {
		live, garbage := fresh(4), fresh(4)
		meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(live, garbage))))
		kept := everywhere(sites, a.backup(live))
		var arrived *snapshot
		_, err := a.gcAround(at, func() { arrived = everywhere(sites, b.backup(garbage[:2], fresh(1))) })
		meshtest.Must(t, err)
		a.Restore(kept, arrived)
	}
}

func (s *site) check(readData bool) *api.CheckResponse {
	s.tb.Helper()
	return meshtest.Ask(s.Site, api.Check, api.CheckRequest{ReadData: readData})
}

// spoil stores a file in a pack of its own, makes two snapshots with it and one without, and returns them.
func (s *site) spoil() (file []chunk.Chunk, with []*snapshot, without *snapshot) {
	file, other := fresh(5), fresh(5)
	meshtest.Must(s.tb, s.leader().Store.Writer.Write(s.tb.Context(), block.Build(file)))
	return file, []*snapshot{s.backup(other, file), s.backup(other, file, fresh(1))}, s.backup(other)
}

func TestDamageBeyondParityIsRepairedFromAnotherSite(t *testing.T) {
	virtual.Test(t, testDamageBeyondParityIsRepairedFromAnotherSite)
}

func testDamageBeyondParityIsRepairedFromAnotherSite(t *testing.T) {
	m, sites := start(t, options{sites: 2})
	a := sites[0]
	file, with, without := a.spoil()
	for _, snap := range append(with, without) {
		everywhere(sites, snap)
	}
	m.Cut(a.Site.Site, sites[1].Site.Site)
	a.destroy(file[0].Name, 3)
	_, err := a.leader().Repair.Scrub(t.Context())
	meshtest.Must(t, err)

	a.Eventually("the audit", func() bool { return a.leader().Store.Health.Sound() })
	damage := a.leader().verifier.Damage(true)
	if damage.DamagedSnapshots != 2 || !slices.Equal(damage.Damaged[1].Files, []string{"/d/1"}) || !slices.Equal(damage.Damaged[1].Sites, []string{"b"}) {
		t.Fatalf("status has %+v", damage)
	}
	for _, snap := range append(with, without) {
		if e, _ := a.Lookup(snap.ID); e.Listed() != (snap == without) {
			t.Errorf("after the audit: %+v", e)
		}
	}
	if got := a.check(false); got.Snapshots != 1 || got.DamagedSnapshots != 2 {
		t.Errorf("check found %+v", got)
	}
	a.gc()
	if got := a.stored(chunksOf(with[1].Chunks)); got != len(with[1].Chunks)-len(file) {
		t.Errorf("collection left %d chunks of a damaged snapshot", got)
	}

	m.Heal()
	for _, snap := range with {
		a.AwaitListed(snap, 2)
	}
	a.Restore(with...)
	if got := a.check(true); got.Snapshots != 3 || got.DamagedSnapshots != 0 {
		t.Errorf("after the repair, check found %+v", got)
	}
}

func TestCheckReadsDataAndANewBackupRepairsIt(t *testing.T) {
	virtual.Test(t, testCheckReadsDataAndANewBackupRepairsIt)
}

func testCheckReadsDataAndANewBackupRepairsIt(t *testing.T) {
	s := startSite(t, options{})
	file, with, _ := s.spoil()
	if got := s.check(true); got.Snapshots != 3 || got.DamagedSnapshots != 0 || got.ReadBytes/chunkSize != 11 {
		t.Errorf("check found %+v, and each chunk should be read once", got)
	}
	s.destroy(file[0].Name, 2)
	// Repair may come upon the second shard, and rebuild it, before the scrub does.
	if got := s.check(true); got.DamagedSnapshots != 0 || got.BadShards == 0 {
		t.Errorf("within parity, check found %+v", got)
	}
	s.awaitHealth()
	if s.check(true).BadShards != 0 {
		t.Error("a lost shard outlasted a check")
	}
	s.destroy(file[0].Name, 3)
	if got := s.check(true); got.DamagedSnapshots != 2 || !slices.Equal(got.Damaged[0].Files, []string{"/d/1"}) {
		t.Errorf("beyond parity, check found %+v", got)
	}
	s.backup(file)
	s.AwaitListed(with[0], 1)
	s.Restore(with...)
}

func TestTheRemainsOfADamagedManifestAreKept(t *testing.T) {
	virtual.Test(t, testTheRemainsOfADamagedManifestAreKept)
}

func testTheRemainsOfADamagedManifestAreKept(t *testing.T) {
	s := startSite(t, options{})
	file := fresh(5)
	meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(file)))
	snap := s.backup(file)
	s.destroy(snap.Root, 3)
	if got := s.check(false); got.DamagedSnapshots != 1 || !slices.Equal(got.Damaged[0].Files, []string{"/"}) {
		t.Fatalf("check found %+v", got)
	}
	if got := s.gc(); !strings.Contains(got.Problem, "forget it") || s.stored(file) != len(file) {
		t.Fatalf("got %+v", got)
	}
	s.forget(snap)
	if got := s.gc(); s.stored(file) != 0 {
		t.Errorf("after forgetting the snapshot: %+v", got)
	}
}

func TestOnlyAdministratorsCollect(t *testing.T) {
	virtual.Test(t, testOnlyAdministratorsCollect)
}

func testOnlyAdministratorsCollect(t *testing.T) {
	m, sites := start(t, options{})
	host := m.Client(m.Host("h"), rpc.Options{Site: "a"})
	if _, err := api.Collect.Call(t.Context(), host, sites[0].Nodes[0].Addr, nil); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("a host got %v", err)
	}
}
