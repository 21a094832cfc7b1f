package collect

import (
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// auditPath is the call by which an audit walks a snapshot.
const auditPath = "/verify/walk"

// dropUnnoticed takes away the pack that holds a chunk as a bug would, leaving no record of damage.
func (s *site) dropUnnoticed(name chunk.Name) {
	s.tb.Helper()
	chunks, n := s.leader().Store, s.packOf(name).Number
	at, err := chunks.Reclaimer.Condemn(s.tb.Context(), []packtable.Number{n})
	meshtest.Must(s.tb, err)
	_, err = chunks.Reclaimer.Drop(s.tb.Context(), []store.Emptied{{Pack: n}}, at)
	meshtest.Must(s.tb, err)
}

func (s *site) readFor(snap *snapshot, chunks []chunk.Chunk) {
	s.tb.Helper()
	_, err := s.leader().Store.Lenient.GetBlocks(store.Expecting(s.tb.Context(), snap.Root), storetest.Names(chunks))
	meshtest.Must(s.tb, err)
}

func (s *site) listed(snap *snapshot) bool {
	e, _ := s.Lookup(snap.ID)
	return e.Listed()
}

func (s *site) awaitAudit() {
	s.tb.Helper()
	s.Eventually("the audit", func() bool { return s.leader().Store.Table.Summary().Unaudited == 0 })
}

func TestOneReadThatMissesHidesEverySnapshotThatLacksTheChunk(t *testing.T) {
	virtual.Test(t, testOneReadThatMissesHidesEverySnapshotThatLacksTheChunk)
}

func testOneReadThatMissesHidesEverySnapshotThatLacksTheChunk(t *testing.T) {
	s := startSite(t, options{})
	file := fresh(4)
	s.write(file)
	read, unread, whole := s.backup(file), s.backup(file, fresh(1)), s.backup(fresh(2))
	next := s.Upload(treeOf(file, fresh(1)))
	s.dropUnnoticed(file[0].Name)
	early := s.Prove(next, read.ID)

	s.readFor(read, file)
	if err := s.Present(next, early); err == nil {
		t.Error("a backup inherited the loss")
	}
	s.awaitAudit()
	if s.listed(read) || s.listed(unread) || !s.listed(whole) {
		t.Errorf("listed are %t, %t and %t", s.listed(read), s.listed(unread), s.listed(whole))
	}
	s.Restore(s.Admit(s.Upload(next), record.ID{}))
}

func TestAReadThatMissesHasTheChunkFetchedAgain(t *testing.T) {
	virtual.Test(t, testAReadThatMissesHasTheChunkFetchedAgain)
}

func testAReadThatMissesHasTheChunkFetchedAgain(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	s, file := sites[0], fresh(4)
	s.write(file)
	snap := everywhere(sites, s.backup(file))
	s.dropUnnoticed(file[0].Name)
	s.readFor(snap, file)
	s.Eventually("the chunks to be back", func() bool { return s.stored(file) == len(file) && s.listed(snap) })
	s.Restore(snap)
}

func TestAReadOfANameThatIsInNoSnapshotHidesNothing(t *testing.T) {
	virtual.Test(t, testAReadOfANameThatIsInNoSnapshotHidesNothing)
}

func testAReadOfANameThatIsInNoSnapshotHidesNothing(t *testing.T) {
	s := startSite(t, options{})
	snap := s.backup(fresh(2))
	s.readFor(snap, fresh(1))
	s.awaitAudit()
	if !s.listed(snap) {
		t.Error("the snapshot was hidden")
	}
}

func TestNothingIsDroppedWhoseCopyHasVanished(t *testing.T) {
	virtual.Test(t, testNothingIsDroppedWhoseCopyHasVanished)
}

func testNothingIsDroppedWhoseCopyHasVanished(t *testing.T) {
	for _, at := range []step{stepProve, stepDrop} {
		s := startSite(t, options{})
		sc := s.scene()
		_, err := s.gcAround(at, func() {
			chunks := s.leader().Store
			last := chunks.Table.Summary().Last
			at, err := chunks.Reclaimer.Condemn(t.Context(), []packtable.Number{last})
			meshtest.Must(t, err)
			_, err = chunks.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: last}}, at)
			meshtest.Must(t, err)
		})
		meshtest.Must(t, err)
		s.Restore(sc.kept)
	}
}

func TestAMissHoldsTheQueueUpUntilItsAuditAndVoidsItOnlyIfDataIsLost(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"false alarm": false, "loss": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s, file, garbage := startSite(t, options{}), fresh(4), fresh(4)
			s.write(file)
			snap := s.backup(file)
			s.write(garbage)
			sweep, leader := s.queueGarbage(), s.leader()
			proofs, err := leader.proveEmptied(t.Context(), &[]packtable.Number{s.packOf(garbage[0].Name).Number})
			meshtest.Must(t, err)
			if lost {
				s.dropUnnoticed(file[0].Name)
			}
			s.Intercept(meshtest.Refuse(auditPath))
			meshtest.Must(t, leader.Store.Table.ReportMiss(t.Context(), snap.Root))
			if _, err := leader.Store.Reclaimer.Drop(t.Context(), *proofs, leader.Group.Applied()); !errors.Is(err, packtable.ErrMissed) {
				t.Errorf("a drop before the audit got %v", err)
			}
			if sweep(); s.stored(garbage) != len(garbage) {
				t.Fatal("garbage was freed before the audit")
			}
			s.Intercept(nil)
			s.awaitAudit()
			if sweep(); (s.stored(garbage) > 0) != lost {
				t.Errorf("after the audit, %d chunks of garbage are left", s.stored(garbage))
			}
		})
	}
}
