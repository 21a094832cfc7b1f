package collect

import (
	"iter"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestALostListOfAnUploadKeepsOnlyThePacksOfItsHost(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var list atomic.Pointer[chunk.Name]
		s := startSite(t, options{unsealed: func(kv.Reader) iter.Seq2[manifest.Ref, gate.Holder] {
			return func(yield func(manifest.Ref, gate.Holder) bool) {
				if name := list.Load(); name != nil {
					yield(manifest.Ref{Name: *name, Node: true}, gate.Holder{Name: "upload 7", Uploader: "db"})
				}
			}
		}})
		save := func(host string, file []chunk.Chunk) *snapshot {
			s.write(file)
			snap := treeOf(file)
			snap.Host = host
			return s.Save(snap)
		}
		part, garbage := fresh(4), fresh(4)
		upload := save("db", part)
		list.Store(&upload.Root)
		s.forget(upload, save("web", garbage))
		s.destroy(upload.Root, 3)
		s.check(true)
		s.awaitAudit()

		if got := s.gc(); !strings.Contains(got.Problem, "upload 7") || s.stored(part) != len(part) || s.stored(garbage) != 0 {
			t.Fatalf("%d chunks of the part and %d of garbage are left, and got %+v", s.stored(part), s.stored(garbage), got)
		}
		list.Store(nil)
		if got := s.gc(); got.Problem != "" || s.stored(part) != 0 {
			t.Errorf("after the upload has ended: %+v", got)
		}
	})
}

// holding is a Config.Unsealed of at most one ref.
type holding struct {
	atomic.Pointer[manifest.Ref]
	gate.Holder
}

func (h *holding) all(kv.Reader) iter.Seq2[manifest.Ref, gate.Holder] {
	return func(yield func(manifest.Ref, gate.Holder) bool) {
		if ref := h.Load(); ref != nil {
			yield(*ref, h.Holder)
		}
	}
}

func TestCollectionGoesOnBesideALostListOutsideAnySnapshot(t *testing.T) {
	t.Parallel()
	upload, write := gate.Holder{Name: "upload 7", Uploader: "db"}, gate.Holder{Name: "bucket 7"}
	for name, c := range map[string]struct {
		holder                        gate.Holder
		old                           int
		untraced, freesOwn, freesRest bool
	}{
		"a part":                             {holder: upload, freesOwn: true, freesRest: true},
		"a part that may be in any pack":     {holder: upload, untraced: true, freesOwn: true, freesRest: true},
		"a part during an upgrade":           {holder: upload, old: 1, freesRest: true},
		"a part anywhere, during an upgrade": {holder: upload, old: 1, untraced: true},
		"a write that has yet to be sealed":  {holder: write},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			h, part := &holding{Holder: c.holder}, fresh(4)
			s := startSite(t, options{unsealed: h.all, old: c.old})
			s.write(part)
			list := s.backupOf("db", part)
			h.Store(&manifest.Ref{Name: list.Root, Node: true})
			s.forget(list)
			if c.untraced {
				_, err := packtable.AddUse.Propose(t.Context(), s.Leader().Group, &packtable.Use{Host: packtable.HostOf("db"), Anywhere: true})
				meshtest.Must(t, err)
			}
			s.destroy(list.Root, 3)
			s.check(true)
			s.awaitAudit()
			s.gc()

			own, rest := fresh(4), fresh(4)
			s.forget(s.backupOf("db", own), s.backupOf("web", rest))
			s.awaitHealth()
			got := s.gc()
			if !strings.Contains(got.Problem, c.holder.Name) || s.stored(part) != len(part) || (s.stored(own) == 0) != c.freesOwn || (s.stored(rest) == 0) != c.freesRest {
				t.Errorf("left are %d chunks of the list, %d of its host's later garbage and %d of another's: %+v", s.stored(part), s.stored(own), s.stored(rest), got)
			}
			h.Store(nil)
			if got := s.gc(); got.Problem != "" || s.stored(part)+s.stored(own)+s.stored(rest)+s.shields() > 0 {
				t.Errorf("once nothing needs the list: %+v", got)
			}
		})
	}
}

func TestALostManifestDoesNotStopCollectionDuringAnUpgrade(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, file, garbage := startSite(t, options{old: 1}), fresh(4), fresh(4)
		if s.Leader().Index == 0 { // A node of the old release would not try to raise a shield.
			s.Kill(0)
			s.Leader()
			s.Boot(0)
		}
		s.write(file)
		s.lose(s.backupOf("db", file).Root)
		s.forget(s.backupOf("web", garbage))
		if got := s.gc(); s.Leader().Index == 0 || s.stored(file) != len(file) || s.stored(garbage) > 0 {
			t.Errorf("left are %d chunks of the snapshot and %d of garbage: %+v", s.stored(file), s.stored(garbage), got)
		}
	})
}

// A drain waits for the remains, and a site that takes writes all day always has some that are not sealed.
func TestRemainsStayOnlyForWhatIsUnsealedAndLacksAChunk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ list, lacks bool }{
		"a chunk": {}, "a list": {list: true}, "a lost chunk": {lacks: true}, "a list of a lost chunk": {list: true, lacks: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			h, file, other := &holding{Holder: gate.Holder{Name: "bucket 7"}}, fresh(4), fresh(4)
			s := startSite(t, options{unsealed: h.all})
			s.write(file)
			s.write(other)
			list := s.backup(file)
			if h.Store(&manifest.Ref{Name: file[0].Name}); c.list {
				h.Store(&manifest.Ref{Name: list.Root, Node: true})
			}
			if s.forget(list); c.lacks {
				other = file
			}
			s.destroy(other[0].Name, 3)
			s.check(true)
			s.Eventually("the pack to be given up", func() bool { return s.stored(other) == 0 })
			s.awaitAudit()
			s.gc()
			s.View(func(r kv.Reader) {
				if kept := packtable.HasRemains(r); kept != c.lacks {
					t.Errorf("the remains are kept: %v", kept)
				}
			})
		})
	}
}
