package collect

import (
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestABackupThatHangsKeepsOnlyTheGarbageThatItReliesOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		resumes bool
		fault   func(s *site, node int)
	}{
		"all nodes are up":       {},
		"its node is down":       {fault: func(s *site, node int) { s.Kill(node) }},
		"its node has restarted": {fault: func(s *site, node int) { s.Restart(node); s.awaitHealth() }},
		"it resumes":             {resumes: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s := startSite(t, options{})
			reused, other := fresh(8), fresh(8)
			s.forget(s.backup(reused), s.backup(other))
			s.awaitHealth()
			key, uploader := record.NewKey(), s.Follower()
			_, err := uploader.Gate.Begin(t.Context(), gate.Opening{Host: "hung", Dataset: "d", Key: key, Afresh: !c.resumes})
			meshtest.Must(t, err)
			s.Eventually("an upload that stores nothing", func() bool {
				lacking, kept, err := uploader.Store.Locator.LackingFor(t.Context(), key, block.Build(reused))
				return err == nil && len(lacking) == 0 && kept() == nil
			})
			if c.fault != nil {
				c.fault(s, uploader.Index)
			}
			s.gc()
			if s.stored(reused) < len(reused) || (s.stored(other) > 0) != c.resumes {
				t.Errorf("%d chunks that it relies on are left, and %d others", s.stored(reused), s.stored(other))
			}
		})
	}
}

func TestNoBackupComesToRelyOnACondemnedPack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, early, late, key := startSite(t, options{}), fresh(8), fresh(8), record.NewKey()
		s.forget(s.backup(early), s.backup(late))
		_, err := s.Follower().Gate.Begin(t.Context(), gate.Opening{Host: "db", Dataset: "d", Key: key, Afresh: true})
		meshtest.Must(t, err)
		rely := func(on []chunk.Chunk) error {
			_, err := pin.Rely.Propose(t.Context(), s.Leader().Group, &pin.Reliance{Key: key, Packs: []packtable.Number{s.packOf(on[0].Name).Number}})
			return err
		}
		meshtest.Must(t, rely(early))
		_, err = s.gcAround(stepDrop, func() {
			meshtest.Must(t, rely(early))
			if err := rely(late); !errors.Is(err, pin.ErrCondemned) {
				t.Errorf("just before the drop: %v", err)
			}
		})
		meshtest.Must(t, err)
		if s.stored(early) < len(early) || s.stored(late) > 0 {
			t.Errorf("%d chunks that it relies on are left, and %d others", s.stored(early), s.stored(late))
		}
		_, err = pin.End.Propose(t.Context(), s.Leader().Group, &[]pin.Pin{{Key: key}})
		meshtest.Must(t, err)
		s.gc()
		s.expectOnly()
	})
}

func TestARunningBackupKeepsThePatchesThatItWroteJustAsTheirBasesWereCondemned(t *testing.T) {
	virtual.Test(t, testARunningBackupKeepsThePatchesThatItWroteJustAsTheirBasesWereCondemned)
}

func testARunningBackupKeepsThePatchesThatItWroteJustAsTheirBasesWereCondemned(t *testing.T) {
	s := startSite(t, options{})
	file, first := s.original(20)
	edited, blocks := storetest.Deltas(t, s.leader().Store, file)
	s.forget(first)
	s.awaitHealth()
	_, err := s.gcAround(stepCondemn, func() {
		_, err := s.Follower().Gate.Begin(t.Context(), gate.Opening{Host: "db", Dataset: "d", Key: record.NewKey(), Afresh: true})
		meshtest.Must(t, err)
		meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), blocks))
	})
	meshtest.Must(t, err)
	s.gc()
	if left := s.stored(edited); left < len(edited) {
		t.Errorf("%d of its %d chunks are left", left, len(edited))
	}
	s.Restore(s.backup(edited))
}

func TestARenewalThatCrossesItsCommitKeepsNoGarbage(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, garbage := startSite(t, options{}), fresh(8)
		var saved catalog.Entry
		kept := s.backup(fresh(8))
		s.View(func(r kv.Reader) { saved, _ = s.Catalog.Snapshots.Lookup(r, kept.ID) })
		_, err := pin.Renew.Propose(t.Context(), s.Leader().Group, &pin.Pin{Key: saved.Snapshot.Key})
		meshtest.Must(t, err)
		s.forget(s.backup(garbage))
		s.awaitHealth()
		if s.gc(); s.stored(garbage) > 0 {
			t.Errorf("%d chunks of garbage are left", s.stored(garbage))
		}
	})
}

func TestARenewalThatCrossesThePinsEndKeepsNoGarbage(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*site, *snapshot) record.Key{
		"the snapshot that was committed is freed": func(s *site, snap *snapshot) (key record.Key) {
			s.View(func(r kv.Reader) {
				saved, _ := s.Catalog.Snapshots.Lookup(r, snap.ID)
				key = saved.Snapshot.Key
			})
			return key
		},
		"the backup has failed": func(s *site, _ *snapshot) record.Key {
			key := record.NewKey()
			_, err := s.Follower().Gate.Begin(s.tb.Context(), gate.Opening{Host: "db", Dataset: "other", Key: key, Afresh: true})
			meshtest.Must(s.tb, err)
			_, err = pin.End.Propose(s.tb.Context(), s.Leader().Group, &[]pin.Pin{{Key: key}})
			meshtest.Must(s.tb, err)
			return key
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s := startSite(t, options{})
			snap := s.backup(fresh(8))
			_, err := pin.Renew.Propose(t.Context(), s.Leader().Group, &pin.Pin{Key: end(s, snap)})
			meshtest.Must(t, err)
			s.forget(snap)
			s.awaitHealth()
			s.gc()
			s.expectOnly()
		})
	}
}
