package collect

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/test/virtual"
)

// lose destroys the pack that holds a chunk, and waits until the site has given it up.
func (s *site) lose(name chunk.Name) {
	s.tb.Helper()
	s.destroy(name, 3)
	s.check(false)
	s.Eventually("the pack to be given up", func() bool { return s.stored([]chunk.Chunk{{Name: name}}) == 0 })
	s.awaitAudit()
}

func (s *site) shields() (count int) {
	s.View(func(r kv.Reader) { count = len(packtable.Shields(r)) })
	return count
}

func TestALostManifestKeepsAllThatItMayNeedAndNoLaterBackup(t *testing.T) {
	t.Parallel()
	const beforeUpgrade = "it was lost before the upgrade, in a pack of unknown users"
	for name, use := range map[string]func(*site, *snapshot) packtable.Use{
		"its chunks can be traced": func(*site, *snapshot) packtable.Use { return packtable.Use{} },
		"it has built on another host": func(*site, *snapshot) packtable.Use {
			return packtable.Use{Host: packtable.HostOf("db"), Anywhere: true}
		},
		beforeUpgrade: func(s *site, lost *snapshot) packtable.Use {
			return packtable.Use{Packs: []packtable.Number{s.packOf(lost.Root).Number}}
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			upgraded := name == beforeUpgrade
			s, shared, resent := startSite(t, options{upgradesLater: upgraded}), fresh(5), fresh(5)
			other := s.backupOf("other", shared)
			lost := s.backupOf("db", shared, resent)
			_, err := packtable.AddUse.Propose(t.Context(), s.Leader().Group, new(use(s, lost)))
			meshtest.Must(t, err)
			if s.lose(lost.Root); s.stored(resent) > 0 || s.stored(shared) == 0 {
				t.Fatal("the manifest was not lost with just the snapshot's own chunks")
			}
			if s.forget(other); upgraded {
				s.useLatestFormat()
				s.gc()
			}
			for night := range 3 {
				own, foreign := fresh(20), fresh(20)
				files := [][]chunk.Chunk{own}
				if night == 0 {
					files = append(files, resent)
				}
				s.forget(s.backupOf("db", files...), s.backupOf("other", foreign))
				s.awaitHealth()
				if got := s.gc(); s.stored(own)+s.stored(foreign) > 0 {
					t.Fatalf("%d chunks of its host's later backup are left, and %d of another's: %+v", s.stored(own), s.stored(foreign), got)
				}
				time.Sleep(3 * time.Second) // The index forgets the dropped packs.
			}
			s.write(nodesOf(lost)) // The manifest returns.
			s.Restore(lost)
			if s.gc(); s.shields() > 0 {
				t.Error("a snapshot that is whole keeps its shield")
			}
		})
	}
}

func TestAHostsLaterPacksStayIfTheIndexHasForgottenWhatWasLost(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, resent, foreign := startSite(t, options{}), fresh(20), fresh(5)
		lost := s.backupOf("db", resent)
		s.lose(lost.Root)
		s.Restart(s.Leader().Index) // Its index was not synced.
		s.awaitHealth()
		s.forget(s.backupOf("db", resent, fresh(1)), s.backupOf("other", foreign))
		s.awaitHealth()
		if got := s.gc(); s.stored(foreign) > 0 {
			t.Errorf("%d chunks of another host's later backup are left: %+v", s.stored(foreign), got)
		}
		s.write(nodesOf(lost)) // The manifest returns.
		s.Restore(lost)
	})
}

func TestAShieldCoversThePacksToWhichChunksMayHaveMoved(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*site){
		"another pack is lost": func(s *site) { s.lose(s.backupOf("other", fresh(1)).Root) },
		"a lost pack returns": func(s *site) {
			_, err := packtable.Abandon.Propose(s.tb.Context(), s.Leader().Group, &[]pack.ID{{1}})
			meshtest.Must(s.tb, err)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, before, after := startSite(t, options{}), fresh(5), fresh(5)
			s.lose(s.backupOf("db", fresh(5)).Root)
			s.gc()
			s.forget(s.backupOf("db", before))
			move(s)
			s.gc()
			s.forget(s.backupOf("db", after))
			s.awaitHealth()
			if s.gc(); s.stored(before) < len(before) || s.stored(after) > 0 {
				t.Errorf("%d chunks from before are left, and %d from after", s.stored(before), s.stored(after))
			}
		})
	}
}
