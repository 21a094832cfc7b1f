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

func TestAnOlderLayerDeletesNothingInTheSourcesOfABusyOne(t *testing.T) {
	x := mt.File("x")
	layer := func(source string, tree mt.Tree, busy bool) *Layer {
		store := chunk.Map{}
		return NewLayer(&record.Snapshot{Root: tree.Build(store), Busy: busy}, []string{source}, store)
	}
	for busy, deleted := range map[bool][]string{true: {"/d/stray"}, false: {"/d/queue/moved", "/d/stray"}} {
		f, saved := newFixture(t), mt.Tree{"/d/queue/f": x}
		f.restore(mt.Tree{"/d/queue/moved": x, "/d/stray": x})
		f.opts.Delete = true
		layer("/d", saved, false).Under(t.Context(), layer("/d/queue", saved, busy), &f.opts)
		f.restore(saved)
		f.expect(Deleted, deleted...)
	}
}
