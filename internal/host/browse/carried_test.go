package browse

import (
	"io"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func treeWithMark(store chunk.Map, mark *manifest.Carry) chunk.Name {
	return mt.Tree{"/d": mt.Dir().With(func(e *manifest.Entry) { e.Carried = mark }), "/d/sub/f": mt.File("x"), "/e/f": mt.File("y")}.Build(store)
}

func TestAMatchIsOldForAsLongAsItsFolderIsCarried(t *testing.T) {
	store, finder := chunk.Map{}, Finder{}
	if err := finder.Filter.Include.Add("f", false); err != nil {
		t.Fatal(err)
	}
	for night, mark := range []*manifest.Carry{nil, {Why: "denied"}, nil} {
		old := map[string]bool{}
		err := finder.Search(t.Context(), store, treeWithMark(store, mark), func(m Match) error {
			old[m.Path] = m.Carried != nil
			return nil
		})
		if err != nil || len(old) != 2 || old["/e/f"] || old["/d/sub/f"] != (mark != nil) {
			t.Errorf("night %d: %v, %v", night, old, err)
		}
	}
}

func TestAnArchiveNamesWhatIsCarried(t *testing.T) {
	store, said := chunk.Map{}, ""
	root := manifest.Root(treeWithMark(store, &manifest.Carry{}))
	err := Archive{Source: store, Path: "/", Entry: root, LeftOut: func(path, why string) { said += path + ": " + why }}.WriteTar(t.Context(), io.Discard)
	if err != nil || !strings.HasPrefix(said, "/d: it is an old copy") {
		t.Errorf("it said %q: %v", said, err)
	}
}

func TestAnArchiveNamesWhatIsTorn(t *testing.T) {
	store, said := chunk.Map{}, ""
	root := manifest.Root(mt.Tree{"/db": mt.File("x").With(func(e *manifest.Entry) { e.Changed = true }), "/f": mt.File("y")}.Build(store))
	err := Archive{Source: store, Path: "/", Entry: root, LeftOut: func(path, why string) { said += path + ": " + why }}.WriteTar(t.Context(), io.Discard)
	if err != nil || said != "/db: it changed while it was backed up" {
		t.Errorf("it said %q: %v", said, err)
	}
}
