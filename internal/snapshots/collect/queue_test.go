package collect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASweepGoesOnWithoutMarksAfterTheWholeSiteRestarts(t *testing.T) {
	t.Parallel()
	for _, at := range []step{stepCopy, stepProve, stepDrop} {
		virtual.Run(t, string(at), func(t *testing.T) {
			s := startSite(t, options{})
			sc := s.scene()
			_, _ = s.gcAround(at, func() { // The call ends with its node.
				s.Intercept(meshtest.Refuse(doOpen.Path))
				s.Restart(0, 1, 2)
			})
			s.Eventually("the garbage to go", func() bool { return s.stored(sc.garbage) == 0 })
			s.Restore(sc.kept)
		})
	}
}

func TestBackupsThatAlwaysOverlapCostNoSecondMark(t *testing.T) {
	virtual.Test(t, testBackupsThatAlwaysOverlapCostNoSecondMark)
}

func testBackupsThatAlwaysOverlapCostNoSecondMark(t *testing.T) {
	s := startSite(t, options{timing: Timing{Retry: time.Second, AfterFree: time.Hour, Period: 2 * time.Hour}})
	sc, end := s.scene(), s.pin(record.ID{})
	if got := s.gc(); got.FreedBytes != 0 || got.DeferredBytes == 0 {
		t.Fatalf("got %+v", got)
	}
	s.Intercept(meshtest.Refuse(doOpen.Path))
	s.pin(record.ID{})
	end()
	s.Eventually("the garbage to go", func() bool { return s.stored(sc.garbage) == 0 && s.leader().Last().FreedBytes > 0 })
	s.expectOnly(sc.kept)
}

func TestALossVoidsTheVerdictsSinceGarbageMayNowBeTheLastCopy(t *testing.T) {
	virtual.Test(t, testALossVoidsTheVerdictsSinceGarbageMayNowBeTheLastCopy)
}

func testALossVoidsTheVerdictsSinceGarbageMayNowBeTheLastCopy(t *testing.T) {
	s := startSite(t, options{})
	file, leader := fresh(8), s.leader()
	s.forget(s.backup(file))
	old, end := s.packOf(file[0].Name).Number, s.pin(record.ID{})
	s.gc()
	end()
	meshtest.Must(t, leader.Store.Writer.Write(t.Context(), block.Build(file)))
	second := leader.Store.Table.Pack(leader.Store.Table.Summary().Last)
	revived := s.backup(file)
	proofs, err := leader.proveEmptied(t.Context(), &[]packtable.Number{old})
	meshtest.Must(t, err)

	_, err = packtable.Declare.Propose(t.Context(), leader.Group, &packtable.Loss{Number: second.Number, Layout: second.Layout, Lost: second.Chunks})
	meshtest.Must(t, err)
	if _, err := leader.Store.Reclaimer.Drop(t.Context(), *proofs, leader.Group.Applied()); !errors.Is(err, packtable.ErrVoid) {
		t.Errorf("a drop that was under way got %v", err)
	}
	meshtest.Must(t, (&sweeper{Collector: leader.Collector, stopwatch: new(stopwatch)}).drain(t.Context()))
	s.Restore(revived)
	s.gc()
	s.expectOnly(revived)
}

func TestAVerdictEndsWithItsCondemnation(t *testing.T) {
	virtual.Test(t, testAVerdictEndsWithItsCondemnation)
}

func testAVerdictEndsWithItsCondemnation(t *testing.T) {
	s := startSite(t, options{})
	file, leader := fresh(8), s.leader()
	s.forget(s.backup(file))
	packs, end := []packtable.Number{s.packOf(file[0].Name).Number}, s.pin(record.ID{})
	s.gc()
	end()
	var verdict packtable.Verdict
	s.View(func(r kv.Reader) { verdict = *packtable.VerdictOn(r, packs[0]) })

	meshtest.Must(t, leader.Store.Reclaimer.Pardon(t.Context(), packs, leader.Group.Applied()))
	revived := s.backup(file)
	_, err := leader.Store.Reclaimer.Condemn(t.Context(), packs)
	meshtest.Must(t, err)
	_, err = packtable.Judge.Propose(t.Context(), leader.Group, &[]packtable.Verdict{verdict}) // as if it came twice, and late
	meshtest.Must(t, err)
	meshtest.Must(t, (&sweeper{Collector: leader.Collector, stopwatch: new(stopwatch)}).drain(t.Context()))
	s.Restore(revived)
}

func TestWhatASweepCopiesStaysTogetherByHost(t *testing.T) {
	virtual.Test(t, testWhatASweepCopiesStaysTogetherByHost)
}

func testWhatASweepCopiesStaysTogetherByHost(t *testing.T) {
	s := startSite(t, options{})
	var kept [2][]chunk.Chunk
	for i := range 6 {
		live := fresh(2)
		snap := treeOf(live)
		snap.Host, kept[i%2] = fmt.Sprint("host-", i%2), append(kept[i%2], live...)
		meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(live, fresh(2), nodesOf(snap)))))
		s.Admit(snap, record.ID{})
	}
	s.gc()
	entries, err := s.leader().Store.Table.Entries(t.Context(), s.packOf(kept[0][0].Name).Number)
	meshtest.Must(t, err)
	var got []chunk.Name
	for _, e := range entries {
		if e.Size == chunkSize {
			got = append(got, e.Name)
		}
	}
	a, b := storetest.Names(kept[0]), storetest.Names(kept[1])
	if !slices.Equal(got, slices.Concat(a, b)) && !slices.Equal(got, slices.Concat(b, a)) {
		t.Error("the hosts' chunks are mixed, or out of order")
	}
}

// Each mark meets a snapshot whose manifest it can't get. By the time that has come, so has the next.
func TestACollectionEndsAlthoughSomeManifestIsAlwaysOnItsWay(t *testing.T) {
	virtual.Test(t, testACollectionEndsAlthoughSomeManifestIsAlwaysOnItsWay)
}

func testACollectionEndsAlthoughSomeManifestIsAlwaysOnItsWay(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	garbage := fresh(8)
	meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(garbage)))
	a.Intercept(meshtest.Refuse(settlePath))
	lead := &term{Collector: a.leader().Collector}
	fetch := lead.FetchManifest
	var sweeps atomic.Bool
	lead.reached = func(_ context.Context, at step) { sweeps.Store(at == stepCover) }
	lead.FetchManifest = func(ctx context.Context, id, previous record.ID) error {
		if !sweeps.Load() {
			return context.DeadlineExceeded
		}
		return fetch(ctx, id, previous)
	}
	plan := newSchedule(lead.Timing, time.Now())
	for i := range 3 {
		coming := b.backup(garbage[i:i+1], fresh(1))
		a.awaitPending(coming)
		a.awaitQuiet()
		got := lead.collect(t.Context(), plan, nil)
		meshtest.Must(t, got.err)
		if waits := len(got.report.Blocked) > 0; waits != (i < 2) {
			t.Fatalf("attempt %d: %+v", i, got.report)
		}
		meshtest.Must(t, fetch(t.Context(), coming.ID, record.ID{}))
	}
	if needed, others := a.stored(garbage[:2]), a.stored(garbage[3:]); needed != 2 || others != 0 {
		t.Errorf("%d chunks of pending snapshots are left, and %d of garbage", needed, others)
	}
	a.View(func(r kv.Reader) {
		if unfinished(r) {
			t.Error("packs are left condemned")
		}
	})
}
