package collect

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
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
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, options{})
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
	t.Parallel()
	s := startSite(t, options{})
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
