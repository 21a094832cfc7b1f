package collect

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASnapshotThatIsHeardOfAtAnyStepKeepsItsChunks(t *testing.T) {
	t.Parallel()
	for _, at := range steps() {
		virtual.Run(t, string(at), func(t *testing.T) {
			_, sites := start(t, options{sites: 2})
			a, b, live, garbage := sites[0], sites[1], fresh(2), fresh(16)
			meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(garbage[:8])))
			meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(garbage[8:], live))))
			base := everywhere(sites, a.backup(live))
			a.Intercept(meshtest.Refuse(settlePath))
			var late *snapshot
			got, err := a.gcAround(at, func() {
				late = b.backup(live, garbage[6:10], fresh(1))
				a.awaitPending(late)
			})
			meshtest.Must(t, err)
			if kept, all := a.stored(garbage[6:10]), a.stored(garbage); kept != 4 || all != 4 {
				t.Fatalf("%d chunks are left, with %d of the 4 that are needed: %+v", all, kept, got)
			}
			a.Intercept(nil)
			a.Restore(base, everywhere(sites, late))
		})
	}
}

func TestALateSnapshotKeepsItsChunksInTheTrash(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, options{sites: 2})
		a, b, garbage := sites[0], sites[1], fresh(8)
		meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(garbage)))
		sweep := a.queueGarbage()
		a.Intercept(meshtest.Refuse(settlePath))
		late := b.backup(garbage[:4], fresh(1))
		a.awaitPending(late)
		meshtest.Must(t, a.leader().FetchManifest(t.Context(), late.ID, record.ID{}))
		b.pin(late.ID) // That keeps it in the trash.
		b.forget(late)
		a.Eventually("the expiry", func() bool { e, _ := a.Lookup(late.ID); return e.Expired() })
		sweep()
		if kept, all := a.stored(garbage[:4]), a.stored(garbage); kept != 4 || all != 4 {
			t.Errorf("%d chunks are left, with %d of the 4 that are needed", all, kept)
		}
	})
}

// startWithGarbage starts two sites that collect only when asked. The first has so many chunks that nothing needs.
func startWithGarbage(t *testing.T, chunks int) (a, b *site, garbage []chunk.Chunk) {
	_, sites := start(t, options{sites: 2, timing: Timing{Retry: time.Second, AfterFree: time.Hour, Period: 2 * time.Hour}})
	a, b, garbage = sites[0], sites[1], fresh(chunks)
	meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(garbage)))
	return a, b, garbage
}

func TestASweepWaitsForTheManifestOfALateSnapshotAndNeedsNoNewMark(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, garbage := startWithGarbage(t, 8)
		var late *snapshot
		got, err := a.gcAround(stepDrop, func() {
			a.Intercept(meshtest.Refuse(settlePath, planPath, doOpen.Path))
			late = b.backup(garbage[:4], fresh(1))
			a.awaitPending(late)
		})
		meshtest.Must(t, err)
		if a.stored(garbage) != 8 || !slices.Equal(got.Blocked, []record.ID{late.ID}) || !slices.Equal(got.WaitingFor, []string{"b"}) || got.DeferredBytes == 0 {
			t.Fatalf("%d chunks are left, and got %+v", a.stored(garbage), got)
		}
		a.Intercept(meshtest.Refuse(settlePath, doOpen.Path))
		a.Restart(0, 1, 2)
		a.Eventually("the garbage to go", func() bool { return a.stored(garbage[4:]) == 0 })
		if kept := a.stored(garbage[:4]); kept != 4 {
			t.Errorf("%d of the 4 chunks that are needed are left", kept)
		}
	})
}

// The other site commits a snapshot just before every attempt to drop.
func TestASweepEndsBesideANightThatNeverStops(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, options{sites: 2})
		a, b, garbage := sites[0], sites[1], fresh(16)
		meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(garbage)))
		a.Intercept(meshtest.Refuse(settlePath))
		var night []*snapshot
		heardOf := 0
		a.beforeDrop.Store(new(func() {
			snap := b.backup(garbage[len(night):][:1], fresh(1))
			night = append(night, snap)
			time.Sleep(longestPause - time.Second)
			if _, known := a.Lookup(snap.ID); known {
				heardOf++
			}
		}))
		a.gc()
		if kept, all := a.stored(garbage[:heardOf]), a.stored(garbage); heardOf == 0 || kept != heardOf || all != heardOf {
			t.Errorf("%d chunks are left, with %d of the %d that are needed", all, kept, heardOf)
		}
		for _, c := range b.Lead().Gossip.Contacts() {
			if !c.Up {
				t.Errorf("the pause has cost the contact: %+v", c)
			}
		}
		a.Intercept(nil)
		for _, snap := range night {
			a.Restore(everywhere(sites, snap))
		}
	})
}

func TestADropIsRefusedIfASnapshotThatItGaveUpHasAHolder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, options{sites: 2})
		a := sites[0]
		a.Intercept(meshtest.Refuse(settlePath))
		snap := sites[1].backup(fresh(1))
		a.awaitPending(snap)
		e, _ := a.Lookup(snap.ID)
		for want, lost := range map[error][]record.ID{nil: nil, errOvertaken: {snap.ID}} {
			_, err := dropCommand(a.Catalog).Propose(t.Context(), a.leader().Group, &coveredDrop{Heard: heard{e.Seq, lost}})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestAnOperatorDoesNotWaitForABacklogOfManifestsAndTheNextSweepDoes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, garbage := startWithGarbage(t, 16)
		fetch, link := a.leader().FetchManifest, time.Tick(fetchPatience-time.Second)
		a.leader().FetchManifest = func(ctx context.Context, id, previous record.ID) error {
			select {
			case <-link:
				return fetch(ctx, id, previous)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		var began time.Time
		got, err := a.gcAround(stepDrop, func() {
			a.Intercept(meshtest.Refuse(settlePath))
			for i := range 8 {
				a.awaitPending(b.backup(garbage[i:][:1], fresh(1)))
			}
			began = time.Now()
		})
		meshtest.Must(t, err)
		if took := time.Since(began); took > 2*fetchPatience || len(got.Blocked) == 0 {
			t.Errorf("after %v the operator got %+v", took, got)
		}
		time.Sleep(10 * fetchPatience)
		if kept, all := a.stored(garbage[:8]), a.stored(garbage); kept != 8 || all != 8 {
			t.Errorf("%d chunks are left, with %d of the 8 that are needed", all, kept)
		}
	})
}

// Each round of covering takes nearly its limit, and brings half as many snapshots as the one before.
func TestAnOperatorsWaitForOtherSitesIsBoundedInAll(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, garbage := startWithGarbage(t, 16)
		fetch := a.leader().FetchManifest
		a.leader().FetchManifest = func(ctx context.Context, id, previous record.ID) error {
			wait.Sleep(ctx, fetchPatience-time.Second)
			return fetch(ctx, id, previous)
		}
		a.Intercept(meshtest.Refuse(settlePath))
		coming := 16
		night := func() {
			for range coming {
				a.awaitPending(b.backup(garbage[:1], fresh(1)))
			}
			coming /= 2
		}
		a.beforeDrop.Store(&night)
		began := time.Now()
		got, err := a.gcAround(stepProve, night)
		meshtest.Must(t, err)
		if time.Since(began) > 2*fetchPatience || got.DeferredBytes == 0 || !slices.Equal(got.WaitingFor, []string{"b"}) {
			t.Errorf("after %v the operator got %+v", time.Since(began), got)
		}
		time.Sleep(10 * fetchPatience)
		if kept, all := a.stored(garbage[:1]), a.stored(garbage); kept != 1 || all != 1 {
			t.Errorf("%d chunks are left, with %d of the 1 that is needed", all, kept)
		}
	})
}

func TestANewLeaderDoesNotMakeAnOperatorWaitForManifestsAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startWithGarbage(t, 4)
		for _, n := range a.Nodes {
			a.node(n).FetchManifest = func(ctx context.Context, _, _ record.ID) error {
				<-ctx.Done()
				return ctx.Err()
			}
		}
		a.Intercept(meshtest.Refuse(settlePath))
		a.awaitPending(b.backup(fresh(1)))
		var killed time.Time
		got, err := a.gcAround(stepMark, func() {
			time.Sleep(fetchPatience)
			a.Kill(a.Leader().Index)
			killed = time.Now()
		})
		meshtest.Must(t, err)
		if took := time.Since(killed); took >= fetchPatience || len(got.Blocked) != 1 {
			t.Errorf("%v after the leader died, the operator got %+v", took, got)
		}
	})
}

// Each new leader sweeps at once, and so comes before an operator whose call it inherits.
func TestASweepThatWaitsForManifestsGivesWayToAnOperator(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, garbage := startWithGarbage(t, 8)
		_, err := a.gcAround(stepDrop, func() {
			a.Intercept(meshtest.Refuse(settlePath, planPath))
			a.awaitPending(b.backup(garbage[:4], fresh(1)))
		})
		meshtest.Must(t, err)
		p := &pause{step: stepCover, reached: make(chan struct{}), resume: make(chan struct{})}
		a.pause.Store(p)
		<-p.reached
		defer time.AfterFunc(fetchPatience, func() { close(p.resume) }).Stop()
		a.Intercept(meshtest.Refuse(settlePath))
		began := time.Now()
		got := a.gc()
		if took := time.Since(began); took >= fetchPatience || a.stored(garbage[:4]) != 4 || a.stored(garbage[4:]) > 0 {
			t.Errorf("after %v, %d chunks are left, and got %+v", took, a.stored(garbage), got)
		}
	})
}
