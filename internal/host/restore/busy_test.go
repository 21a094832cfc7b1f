//go:build unix

package restore

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestDeleteOfABusySnapshotOnlyNamesWhatItLacks(t *testing.T) {
	f, x := newFixture(t), mt.File("x")
	saved := mt.Tree{"/d/quiet/f": x}
	live := mt.Tree{"/d/quiet/f": x, "/d/quiet/moved": x, "/d/new/moved": x}
	f.restore(live)
	f.opts.Delete, f.opts.Busy = true, true
	f.restore(saved)
	f.expect(Noted, "/d/new", "/d/quiet/moved")
	f.holds(live)
	f.opts.Busy = false
	f.run()
	f.expect(Noted)
	f.holds(saved)
}

func TestNoLayerDeletesIfAnotherIsBusy(t *testing.T) {
	x := mt.File("x")
	layer := func(source string, busy bool) *Layer {
		store := chunk.Map{}
		return NewLayer(&record.Snapshot{Root: mt.Tree{"/d/queue/f": x, "/e/f": x}.Build(store), Busy: busy}, []string{source}, store)
	}
	for busy, deleted := range map[bool][]string{true: nil, false: {"/d/queue/moved", "/d/stray"}} {
		for _, other := range []struct {
			source string
			newer  bool
		}{{"/d/queue", true}, {"/e", true}, {"/e", false}} {
			f := newFixture(t)
			f.restore(mt.Tree{"/d/queue/moved": x, "/d/stray": x})
			if f.opts.Delete = true; other.newer {
				layer("/d", false).Under(t.Context(), layer(other.source, busy), &f.opts)
			} else if _, _, err := layer("/d", false).Over(t.Context(), layer(other.source, busy), &f.opts); err != nil {
				t.Fatal(err)
			}
			f.restore(mt.Tree{"/d/queue/f": x})
			f.expect(Deleted, deleted...)
		}
	}
}
