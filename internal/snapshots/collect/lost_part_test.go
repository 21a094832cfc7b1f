package collect

import (
	"context"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

// startUpload returns a site at which host db has an unfinished upload, and the list and a chunk of that upload's one part.
func startUpload(t *testing.T) (s *site, h *holding, list, data chunk.Name) {
	h = &holding{Holder: gate.Holder{Name: "upload 7", Uploader: "db"}}
	s = startSite(t, options{nodes: 4, unsealed: h.all, dropParts: func(context.Context, []gate.Holder) error { h.Store(nil); return nil }})
	part := fresh(20)
	s.write(part)
	tree := s.backupOf("db", part)
	h.Store(&manifest.Ref{Name: tree.Root, Node: true})
	s.forget(tree)
	return s, h, tree.Root, part[0].Name
}

// ruin destroys all shards but one of the pack that holds a chunk, and waits until the site has given it up.
func (s *site) ruin(name chunk.Name) {
	s.tb.Helper()
	s.destroy(name, 3)
	s.check(true)
	s.Eventually("the pack to be given up", func() bool { return s.stored([]chunk.Chunk{{Name: name}}) == 0 })
	s.awaitAudit()
}

func (s *site) expectFreed(garbage []chunk.Chunk) {
	s.tb.Helper()
	if got := s.gc(); s.stored(garbage) > 0 || got.Problem != "" {
		s.tb.Errorf("%d chunks of garbage are left: %+v", s.stored(garbage), got)
	}
}

func TestAnUploadThatHasLostAPartKeepsNoGarbage(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"the part is lost": true, "the part is whole": false} {
		virtual.Run(t, name, func(t *testing.T) {
			s, h, list, _ := startUpload(t)
			garbage := fresh(20)
			s.forget(s.backupOf("db", garbage))
			if lost {
				s.ruin(list)
			}
			s.awaitHealth()
			s.expectFreed(garbage)
			if dropped := h.Load() == nil; dropped != lost {
				t.Errorf("the part has left its upload: %v", dropped)
			}
		})
	}
}

func TestAnUploadThatHasLostAPartHoldsUpNoDrain(t *testing.T) {
	t.Parallel()
	for name, needed := range map[string]bool{"the lost pack has the part": true, "the lost pack has garbage": false} {
		virtual.Run(t, name, func(t *testing.T) {
			s, h, _, data := startUpload(t)
			if !needed {
				garbage := fresh(20)
				s.write(garbage)
				data = garbage[0].Name
			}
			s.ruin(data)
			// A drain waits for the remains on its node.
			s.gc()
			for _, n := range s.Nodes {
				if packs := s.leader().Repair.RemainsOn(n.Group.Self().ID); packs > 0 {
					t.Errorf("%s must keep the remains of %d packs", n.Name, packs)
				}
			}
			if dropped := h.Load() == nil; dropped != needed {
				t.Errorf("the part has left its upload: %v", dropped)
			}
		})
	}
}

func TestGarbageIsFreedBesideALostPartWhileAPackReturns(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"a lost pack waits to return": true, "no lost pack can return": false} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _, list, _ := startUpload(t)
			base := storetest.Chunks(seeds.Add(1), 10, patchable)
			s.write(base)
			if returns { // Patches are given up with their bases. Their pack has all its shards, and so is tried again and again.
				s.edit(base)
			}
			s.ruin(list)
			s.ruin(base[0].Name)
			s.Eventually("the patches to be given up", func() (ready bool) {
				s.View(func(r kv.Reader) { ready = store.RemainsReturn(r, s.leader().Store.Roster.View()) == returns })
				return ready
			})
			s.awaitAudit()
			s.gc()

			garbage := fresh(20)
			s.forget(s.backupOf("web", garbage))
			s.awaitHealth()
			s.expectFreed(garbage)
		})
	}
}
