package collect

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestABackupThatHangsKeepsOnlyTheGarbageThatItReliesOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ afresh, restart bool }{
		"every node knows": {afresh: true}, "a node has forgotten": {afresh: true, restart: true}, "it resumes": {},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s := startSite(t, options{})
			reused, other := fresh(8), fresh(8)
			s.forget(s.backup(reused), s.backup(other))
			s.awaitHealth()
			key, uploader := record.NewKey(), s.Follower()
			_, err := uploader.Gate.Begin(t.Context(), gate.Opening{Host: "hung", Dataset: "d", Key: key, Afresh: c.afresh})
			meshtest.Must(t, err)
			s.Eventually("an upload that stores nothing", func() bool {
				lacking, err := uploader.Store.LackingFor(t.Context(), key, block.Build(reused))
				return err == nil && len(lacking) == 0
			})
			if c.restart {
				s.Restart(uploader.Index)
				s.awaitHealth()
			}
			s.gc()
			if known := c.afresh && !c.restart; s.stored(reused) < len(reused) || (s.stored(other) == 0) != known {
				t.Errorf("%d chunks that it relies on are left, and %d others", s.stored(reused), s.stored(other))
			}
		})
	}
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
		meshtest.Must(t, s.leader().Store.Write(t.Context(), blocks))
	})
	meshtest.Must(t, err)
	s.gc()
	if left := s.stored(edited); left < len(edited) {
		t.Errorf("%d of its %d chunks are left", left, len(edited))
	}
	s.Restore(s.backup(edited))
}
