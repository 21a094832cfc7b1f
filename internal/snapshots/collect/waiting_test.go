package collect

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// Each test here changes the site between a verdict and its sweep, with no mark in between.

// queueGarbage leaves the site's garbage in the queue, and returns what sweeps it.
func (s *site) queueGarbage() (sweep func()) {
	s.tb.Helper()
	end := s.pin(record.ID{})
	s.gc()
	s.View(func(r kv.Reader) {
		if !isQueued(r) {
			s.tb.Fatal("nothing waits in the queue")
		}
	})
	return func() {
		end()
		s.awaitQuiet()
		meshtest.Must(s.tb, (&sweeper{Collector: s.leader().Collector, stopwatch: new(stopwatch)}).drain(s.tb.Context()))
	}
}

func TestABackupRevivesQueuedGarbageAndTheNextBuildsOnIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, garbage := startSite(t, options{}), fresh(8)
		s.forget(s.backup(garbage))
		sweep := s.queueGarbage()
		first := s.backup(garbage[:4])
		second := s.Admit(s.Upload(treeOf(garbage[:4], fresh(1))), first.ID)
		s.forget(first)
		sweep()
		s.Restore(second)
		if left := s.stored(garbage[4:]); left > 0 {
			t.Errorf("%d chunks of garbage are left", left)
		}
	})
}

func TestPatchesOnQueuedGarbageOutlastTheSweep(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		file, first := s.original(20)
		edited, blocks := storetest.Deltas(t, s.leader().Store, file)
		s.forget(first)
		sweep := s.queueGarbage()
		meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), blocks))
		second := s.backup(edited)
		sweep()
		s.expectOnly(second)
	})
}

func TestASnapshotFromACutOffSiteRevivesQueuedGarbage(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := start(t, options{sites: 2})
		a, b, garbage := sites[0], sites[1], fresh(8)
		m.Cut(a.Site.Site, b.Site.Site)
		late := b.backup(garbage[:4])
		meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(garbage)))
		sweep := a.queueGarbage()
		m.Heal()
		a.AwaitListed(late, 2)
		sweep()
		a.expectOnly(late)
	})
}

func TestASnapshotIsUndeletedWhileItsPackIsQueued(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, options{sites: 2})
		a, b, file := sites[0], sites[1], fresh(4)
		meshtest.Must(t, a.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(file, fresh(8)))))
		snap := everywhere(sites, a.backup(file))
		end := b.pin(snap.ID) // That keeps it in the trash.
		a.forget(snap)
		b.Eventually("the expiry", func() bool { e, _ := b.Lookup(snap.ID); return e.Expired() })
		sweep := a.queueGarbage()
		meshtest.Ask(b.Site, api.Undelete, api.IDs{IDs: []record.ID{snap.ID}})
		end()
		sweep()
		a.expectOnly(everywhere(sites, snap))
	})
}

func TestTheQueueOutlastsAnEmptyDiskInEachNode(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{timing: Timing{Retry: time.Second, AfterFree: time.Hour, Period: 2 * time.Hour}})
		sc := s.scene()
		s.queueGarbage()
		s.Intercept(meshtest.Refuse(doOpen.Path, doCopy.Path, doProve.Path))
		for i := range s.Nodes {
			s.Wipe(i)
			s.Restart(i)
			s.Settle()
			s.awaitHealth()
		}
		if s.stored(sc.garbage) == 0 {
			t.Fatal("the queue did not wait")
		}
		s.Intercept(meshtest.Refuse(doOpen.Path))
		time.Sleep(2 * time.Minute) // The pin lapses.
		s.Eventually("the garbage to go", func() bool { return s.stored(sc.garbage) == 0 })
		s.Restore(sc.kept)
	})
}

// That is how earlier releases leave a collection that was interrupted.
func TestCondemnedPacksWithoutVerdictsAreMarkedBeforeTheyGo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{timing: Timing{Retry: time.Second, AfterFree: time.Hour, Period: 2 * time.Hour}})
		sc := s.scene()
		for _, p := range s.leader().Store.Table.Packs(0, 1000) {
			_, err := s.leader().Store.Reclaimer.Condemn(t.Context(), []packtable.Number{p.Number})
			meshtest.Must(t, err)
		}
		s.Restart(0, 1, 2)
		time.Sleep(time.Minute)
		s.expectOnly(sc.kept)
	})
}

func TestQueuedGarbageStaysIfItIsTheLastCopyOfWhatAnotherSiteHasLost(t *testing.T) {
	t.Parallel()
	for name, collectAround := range map[string]func(a *site, loss func()){
		"before the sweep": func(a *site, loss func()) {
			sweep := a.queueGarbage()
			loss()
			sweep()
		},
		"during the sweep": func(a *site, loss func()) {
			_, err := a.gcAround(stepProve, loss)
			meshtest.Must(a.tb, err)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			_, sites := start(t, options{sites: 2})
			a, b, file := sites[0], sites[1], fresh(8)
			for _, s := range sites {
				meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(slices.Concat(file, fresh(2)))))
			}
			var late *snapshot
			collectAround(a, func() {
				a.Intercept(meshtest.Refuse(settlePath))
				late = b.backup(file)
				a.awaitPending(late)
				meshtest.Must(t, a.leader().FetchManifest(t.Context(), late.ID, record.ID{}))
				b.destroy(file[0].Name, 3)
				b.check(true)
				a.Eventually("the loss to be heard of", func() bool { e, _ := a.Lookup(late.ID); return e.Lost() })
			})
			if left := a.stored(file); left < len(file) {
				t.Fatalf("%d of its %d chunks are left", left, len(file))
			}
			a.gc()
			a.View(func(r kv.Reader) {
				if unfinished(r) {
					t.Error("a new mark has not let the packs go")
				}
			})
			a.Intercept(nil)
			b.Restore(everywhere(sites, late))
		})
	}
}
