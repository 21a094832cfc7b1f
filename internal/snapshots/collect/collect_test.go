package collect

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOneCollectionFreesAnExpiredSnapshotAndNothingElse(t *testing.T) {
	virtual.Test(t, testOneCollectionFreesAnExpiredSnapshotAndNothingElse)
}

func testOneCollectionFreesAnExpiredSnapshotAndNothingElse(t *testing.T) {
	s := startSite(t, options{nodes: 6})
	shared, own := fresh(40), fresh(60)
	expired, kept := s.backup(shared, own), s.backup(shared, fresh(10))
	if got := s.gc(); got.FreedBytes != 0 {
		t.Errorf("freed %d bytes of a store with no garbage", got.FreedBytes)
	}
	s.forget(expired)
	const want = 60 * chunkSize * 6 / 4
	if got := s.gc(); got.FreedBytes < want || got.FreedBytes > want*11/10 || len(got.WaitingFor) > 0 {
		t.Errorf("got %+v, and %d bytes were garbage", got, want)
	}
	s.expectOnly(kept)
	if got := s.gc(); got.FreedBytes+got.CopiedBytes != 0 {
		t.Errorf("a second collection found work: %+v", got)
	}
	if last := s.leader().Last(); last == nil || last.Problem != "" {
		t.Errorf("status has %+v", last)
	}
}

func TestSmallPacksAreMergedAndDuplicatesDropped(t *testing.T) {
	virtual.Test(t, testSmallPacksAreMergedAndDuplicatesDropped)
}

func testSmallPacksAreMergedAndDuplicatesDropped(t *testing.T) {
	s := startSite(t, options{})
	var snapshots []*snapshot
	for range 12 {
		file := fresh(3)
		snapshots = append(snapshots, s.backup(file))
		meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(file, file[:1]))))
	}
	s.gc()
	s.expectOnly(snapshots...)
	if got := s.leader().Store.Table.Summary(); got.Packs != 1 || got.Bytes > 12*3*chunkSize*11/10 {
		t.Errorf("the site has %d packs of %d bytes", got.Packs, got.Bytes)
	}
}

func TestTwinPacksThatAreEmptiedAtOnceLeaveOneDurableCopy(t *testing.T) {
	virtual.Test(t, testTwinPacksThatAreEmptiedAtOnceLeaveOneDurableCopy)
}

func testTwinPacksThatAreEmptiedAtOnceLeaveOneDurableCopy(t *testing.T) {
	for name, waves := range map[string][][][]packtable.Number{
		"together":        {{{3}, {2}, {1}}},
		"the oldest last": {{{3}, {2}}, {{1}}},
	} {
		s := startSite(t, options{})
		file := fresh(20)
		for range 3 {
			meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(file, fresh(20)))))
		}
		snap := s.backup(file)
		k, err := s.leader().openSessions(t.Context())
		meshtest.Must(t, err)
		u := &run{marker: newMarker(k, new(stopwatch))}
		at, err := u.Store.Condemn(t.Context(), []packtable.Number{1, 2, 3})
		meshtest.Must(t, err)
		meshtest.Must(t, u.markCohort(t.Context(), &cohort{mark: kept, roots: []treewalk.Root{{ID: snap.ID, Tree: snap.Root, Listed: true}}}))
		meshtest.Must(t, u.judge(t.Context(), []candidate{{Pack: 1}, {Pack: 2}, {Pack: 3}}, at))
		sweep := &sweeper{Collector: k.Collector, stopwatch: u.stopwatch, workers: k.Group.Live(), sentence: at, emptied: map[packtable.Number]emptied{}}
		for _, wave := range waves {
			meshtest.Must(t, sweep.wave(t.Context(), wave))
			if s.presence(file...)[0].State != store.Durable {
				t.Errorf("%s: a pack was dropped while its chunks were only in condemned ones", name)
			}
		}
		if len(waves) == 1 {
			s.expectOnly(snap)
		}
	}
}

func TestAFullSiteCanBeCollected(t *testing.T) {
	virtual.Test(t, testAFullSiteCanBeCollected)
}

func testAFullSiteCanBeCollected(t *testing.T) {
	s := startSite(t, options{capacity: 12 << 20})
	// Every pack is half garbage, so none can go before something is copied.
	var live []*snapshot
	for {
		file := fresh(24)
		snap := treeOf(file)
		err := s.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(file, fresh(24), nodesOf(snap))))
		if rpc.CodeOf(err) == rpc.Full {
			break
		}
		meshtest.Must(t, err)
		live = append(live, s.Admit(snap, record.ID{}))
	}
	s.pin(record.ID{}) // as a transfer does, which waits for room
	if freed := s.gcWhenFull(false); freed < 3*4<<20 {
		t.Errorf("it freed %d bytes", freed)
	}
	s.expectOnly(live...)
	s.Restore(s.backup(fresh(100)))
}

// gcWhenFull collects a full site of three nodes, and returns the bytes freed. A write that stalls leaves a shard
// that no pack claims, which takes much of a tiny reserve for half a minute. Only then may a collection free nothing,
// or, unless it is to go stepwise, leave anything to the next.
func (s *site) gcWhenFull(stepwise bool) (freed uint64) {
	s.tb.Helper()
	even := func() bool {
		nodes := s.leader().Store.Roster.Refresh(s.tb.Context()).Nodes
		return s.leader().Repair.Health(s.tb.Context()).Healthy &&
			!slices.ContainsFunc(nodes, func(n *roster.Node) bool { return n.Report.Space != nodes[0].Report.Space })
	}
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		before := even()
		got := s.gc()
		if freed += got.FreedBytes; got.Problem == "" {
			return freed
		} else if (got.FreedBytes == 0 || !stepwise) && before && even() || time.Now().After(deadline) {
			s.tb.Fatalf("got %+v", got)
		}
	}
}

func TestAFullSiteWithASmallReserveCollectsWhatWasWrittenAtOnce(t *testing.T) {
	virtual.Test(t, testAFullSiteWithASmallReserveCollectsWhatWasWrittenAtOnce)
}

func testAFullSiteWithASmallReserveCollectsWhatWasWrittenAtOnce(t *testing.T) {
	s := startSite(t, options{capacity: 12 << 20})
	// Two thirds of it are live, which is several times the reserve.
	var kept, all []chunk.Chunk
	for range 6 << 20 / (3 * chunkSize) {
		three := fresh(3)
		kept, all = append(kept, three[:2]...), append(all, three...)
	}
	snap := treeOf(kept)
	meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(all, nodesOf(snap)))))
	live := []*snapshot{s.Admit(snap, record.ID{})}
	for {
		file := fresh(12)
		snap := treeOf(file)
		err := s.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(file, nodesOf(snap))))
		if rpc.CodeOf(err) == rpc.Full {
			break
		}
		meshtest.Must(t, err)
		live = append(live, s.Admit(snap, record.ID{}))
	}
	s.gcWhenFull(true)
	s.expectOnly(live...)
}

func TestAPinDefersSpaceWhichThenGoesByItself(t *testing.T) {
	virtual.Test(t, testAPinDefersSpaceWhichThenGoesByItself)
}

func testAPinDefersSpaceWhichThenGoesByItself(t *testing.T) {
	s := startSite(t, options{timing: Timing{Patience: time.Millisecond, Retry: time.Millisecond, AfterFree: time.Hour, Period: 2 * time.Hour, Resume: time.Hour}})
	old, uploaded := fresh(10), fresh(10)
	s.forget(s.backup(old))
	end := s.pin(record.ID{})
	running := s.Upload(treeOf(old[:5], uploaded))
	if got := s.gc(); got.FreedBytes != 0 || got.DeferredBytes < 3*20*chunkSize {
		t.Errorf("got %+v", got)
	}
	if p := s.packOf(uploaded[0].Name); p.Condemned != 0 {
		t.Error("the running backup's own pack was condemned, so its commit would copy all of it")
	}
	s.Admit(running, record.ID{})
	end()
	s.Eventually("the deferred space comes back", func() bool { return s.stored(old[5:]) == 0 })
	s.Restore(running)
}

func TestASiteCollectsByItself(t *testing.T) {
	virtual.Test(t, testASiteCollectsByItself)
}

func testASiteCollectsByItself(t *testing.T) {
	s := startSite(t, options{timing: Timing{Retry: time.Hour, AfterFree: time.Millisecond, Period: 100 * time.Millisecond}})
	end, garbage := s.pin(record.ID{}), fresh(5)
	kept, expired := s.backup(fresh(5)), s.backup(garbage)
	end()
	s.gc() // The pin made no snapshot, so until now the site spares what came after it.
	s.forget(expired)
	s.Eventually("the space comes back", func() bool { return s.stored(garbage) == 0 })
	s.Restore(kept)
}

func TestALostManifestNodeStopsTheMark(t *testing.T) {
	virtual.Test(t, testALostManifestNodeStopsTheMark)
}

func testALostManifestNodeStopsTheMark(t *testing.T) {
	s := startSite(t, options{})
	file := fresh(10)
	meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(file)))
	snap := s.backup(file)
	// The pack goes in a way that leaves no record of damage, so the snapshot stays listed.
	chunks, manifest := s.leader().Store, []packtable.Number{s.packOf(snap.Root).Number}
	at, err := chunks.Reclaimer.Condemn(t.Context(), manifest)
	meshtest.Must(t, err)
	_, err = chunks.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: manifest[0]}}, at)
	meshtest.Must(t, err)

	k, err := s.leader().openSessions(t.Context())
	meshtest.Must(t, err)
	u := &run{marker: newMarker(k, new(stopwatch)), horizon: chunks.Group.Applied()}
	if err := u.fillQueue(t.Context()); err == nil {
		t.Error("the collection went on without the manifest")
	}
	for i, p := range s.presence(file...) {
		if p.State != store.Durable {
			t.Errorf("chunk %d is %v", i, p.State)
		}
	}
}

func TestMarksThatANodeHasForgottenFailTheRun(t *testing.T) {
	virtual.Test(t, testMarksThatANodeHasForgottenFailTheRun)
}

func testMarksThatANodeHasForgottenFailTheRun(t *testing.T) {
	s := startSite(t, options{})
	file := fresh(50)
	s.Upload(treeOf(file, fresh(5)))
	snap := s.backup(file)
	// As when a repeated or late call opens the session anew.
	got, err := s.gcAround(stepJudge, func() {
		_, err := s.node(s.Follower().Node).openSession(t.Context(), new(shapeFor(0, 1, 1)))
		meshtest.Must(t, err)
	})
	meshtest.Must(t, err)
	if got.FreedBytes == 0 {
		t.Errorf("the second attempt freed nothing: %+v", got)
	}
	s.expectOnly(snap)
}
