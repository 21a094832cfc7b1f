package verify

import (
	"context"
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

func TestCasualtiesAreNamedWithinBounds(t *testing.T) {
	source := chunk.Map{}
	tree := manifesttest.Tree{"/a/fine": manifesttest.File("fine"), "/b/\xff": manifesttest.File("fine", "lost")}
	for i := range 2 * mostPaths {
		tree[fmt.Sprintf("/c/%02d", i)] = manifesttest.File("lost")
	}
	root := tree.Build(source)
	delete(source, chunk.Sum([]byte("lost")))
	w := &treewalk.Walker{Source: source, Memo: treewalk.NewMemo(), Visit: func(_ context.Context, refs []manifest.Ref) (nameSet, error) {
		missing := nameSet{}
		for _, ref := range refs {
			missing[ref.Name] = source[ref.Name] == nil
		}
		return missing, nil
	}}
	got, err := casualtiesOf(t.Context(), w, root)
	if err != nil || len(got.Paths) != mostPaths || !got.More || got.Paths[0] != `"/b/\xff"` {
		t.Errorf("got %.40q, and more is %v: %v", got.Paths, got.More, err)
	}
}
