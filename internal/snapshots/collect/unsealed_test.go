package collect

import (
	"iter"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/kv"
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
