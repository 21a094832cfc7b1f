package collect

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestALostManifestKeepsOnlyWhatItsHostMayNeed(t *testing.T) {
	t.Parallel()
	for name, untrace := range map[string]func(*testing.T, *site, *snapshot, pack.ID){
		"its chunks can be traced": nil,
		"it has built on another host": func(t *testing.T, s *site, snap *snapshot, _ pack.ID) {
			_, err := packtable.AddUse.Propose(t.Context(), s.Leader().Group, &packtable.Use{Host: packtable.HostOf(snap.Host), Anywhere: true})
			meshtest.Must(t, err)
		},
		"remains were abandoned": func(t *testing.T, s *site, _ *snapshot, lost pack.ID) {
			_, err := packtable.Abandon.Propose(t.Context(), s.Leader().Group, &[]pack.ID{lost})
			meshtest.Must(t, err)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s := startSite(t, options{upgradesLater: true})
			ofOther := func(file []chunk.Chunk) *snapshot {
				snap := treeOf(file)
				snap.Host = "other"
				return s.Save(snap)
			}
			shared, garbage, bases := fresh(5), fresh(5), fresh(5)
			others := []*snapshot{ofOther(shared), ofOther(garbage), ofOther(bases)}
			edited := s.edit(bases)
			snap := s.backup(shared, edited)
			lost := s.packOf(snap.Root).ID
			s.destroy(snap.Root, 3)
			s.check(false)
			s.Eventually("the pack to be given up", func() bool { return s.stored([]chunk.Chunk{{Name: snap.Root}}) == 0 })
			s.awaitAudit()
			if untrace != nil {
				untrace(t, s, snap, lost)
			}
			s.forget(others...)
			got := s.gc()
			if !strings.Contains(got.Problem, "forget it") || (s.stored(garbage) == 0) != (untrace == nil) {
				t.Errorf("%d chunks of garbage are left: %+v", s.stored(garbage), got)
			}
			s.write(nodesOf(snap)) // The manifest returns.
			s.Restore(snap)
		})
	}
}

func TestALossOfUnknownUsersStopsCollectionOnlyUntilItHasHealed(t *testing.T) {
	virtual.Test(t, testALossOfUnknownUsersStopsCollectionOnlyUntilItHasHealed)
}

func testALossOfUnknownUsersStopsCollectionOnlyUntilItHasHealed(t *testing.T) {
	s := startSite(t, options{upgradesLater: true})
	loseManifest := func(snap *snapshot) {
		s.destroy(snap.Root, 3)
		s.check(false)
		s.Eventually("the pack to be given up", func() bool { return s.stored([]chunk.Chunk{{Name: snap.Root}}) == 0 })
		s.awaitAudit()
	}
	forgotten := func() []chunk.Chunk {
		file := fresh(5)
		snap := treeOf(file)
		snap.Host = "other"
		s.forget(s.Save(snap))
		return file
	}

	first := s.backup(fresh(5))
	_, err := packtable.AddUse.Propose(t.Context(), s.Leader().Group, &packtable.Use{Packs: []packtable.Number{s.packOf(first.Root).Number}}) // by every host
	meshtest.Must(t, err)
	loseManifest(first)
	garbage := forgotten()
	if got := s.gc(); s.stored(garbage) == 0 {
		t.Errorf("chunks were freed that the damaged snapshot may need: %+v", got)
	}

	s.forget(first)
	s.gc()
	s.Eventually("a fresh start", func() (traced bool) {
		s.Leader().Group.Look(func(r kv.Reader) { traced = !packtable.Untraced(r) })
		return traced
	})
	file := fresh(5)
	s.write(file) // in a pack apart from the manifest
	second := s.backup(file)
	loseManifest(second)
	garbage = forgotten()
	if got := s.gc(); s.stored(garbage) > 0 {
		t.Errorf("%d chunks of garbage are left: %+v", s.stored(garbage), got)
	}
	s.write(nodesOf(second)) // The manifest returns.
	s.Restore(second)
}

func TestOldPacksAreFreedBesideALostManifestOnceTheirUsersAreKnown(t *testing.T) {
	virtual.Test(t, testOldPacksAreFreedBesideALostManifestOnceTheirUsersAreKnown)
}

func testOldPacksAreFreedBesideALostManifestOnceTheirUsersAreKnown(t *testing.T) {
	s := startSite(t, options{upgradesLater: true})
	// A proof that names no pack leaves no rows of users, like a listing by the first release.
	untracked := func(host string, files ...[]chunk.Chunk) *snapshot {
		for _, file := range files {
			s.write(file)
		}
		snap := treeOf(files...)
		snap.Host = host
		s.Upload(snap)
		s.Eventually("a commit", func() bool {
			proof := s.Prove(snap, record.ID{})
			if proof != nil {
				proof.Packs = nil
			}
			return proof != nil && s.Present(snap, proof) == nil
		})
		return snap
	}
	inherited, apart, garbage := fresh(5), fresh(5), fresh(5)
	base := untracked("h", inherited)
	others := []*snapshot{untracked("other", garbage), untracked("other", inherited, apart)}

	// The loss of a pack that counts as used by all has every present pack count so.
	unused := fresh(1)
	s.write(unused)
	p := s.packOf(unused[0].Name)
	_, err := packtable.AddUse.Propose(t.Context(), s.Leader().Group, &packtable.Use{Packs: []packtable.Number{p.Number}})
	meshtest.Must(t, err)
	s.Eventually("the loss", func() (gone bool) {
		group := s.Leader().Group
		_ = group.Read(t.Context(), func(r kv.Reader) error { p = packtable.Get(r, p.Number); gone = p == nil; return nil })
		if !gone {
			_, _ = packtable.Declare.Propose(t.Context(), group, &packtable.Loss{Number: p.Number, Layout: p.Layout, Lost: p.Chunks})
		}
		return gone
	})
	s.Eventually("the survey", func() bool { return !s.uses("h", garbage[0]) })
	if !s.uses("h", inherited[0]) || !s.uses("other", inherited[0]) || !s.uses("other", apart[0]) {
		t.Fatal("the survey has missed a user")
	}

	added := fresh(5)
	s.write(added)
	snap := s.Admit(s.Upload(treeOf(inherited, added)), base.ID)
	s.destroy(snap.Root, 3)
	s.check(false)
	s.Eventually("the pack to be given up", func() bool { return s.stored([]chunk.Chunk{{Name: snap.Root}}) == 0 })
	s.awaitAudit()
	s.forget(append(others, base)...)
	if got := s.gc(); s.stored(garbage) > 0 {
		t.Errorf("%d chunks of garbage are left: %+v", s.stored(garbage), got)
	}
	s.write(nodesOf(snap)) // The manifest returns.
	s.Restore(snap)
}

// A host sends everything again after a loss, so its next backup is the likeliest place for a lost snapshot's last copies.
func TestALostManifestAlsoKeepsWhatItsHostHasStoredSince(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, file := startSite(t, options{upgradesLater: true}), fresh(5)
		lost := s.backup(file)
		s.destroy(lost.Root, 3)
		s.check(false)
		s.Eventually("the pack to be given up", func() bool { return s.stored(file) == 0 })
		s.awaitAudit()
		s.forget(s.backup(file, fresh(1)))
		if got := s.gc(); !strings.Contains(got.Problem, lost.ID.Short()) {
			t.Errorf("gc does not name the snapshot: %+v", got)
		}
		s.write(nodesOf(lost)) // The manifest returns.
		s.Restore(lost)
	})
}
