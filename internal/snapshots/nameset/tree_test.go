package nameset

import (
	"fmt"
	"maps"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestAReadThatMetALostNodeIsNotRememberedPastItsRepair(t *testing.T) {
	whole := chunk.Map{}
	root := manifesttest.Tree{"/dir/file": manifesttest.File("content")}.Build(whole)
	stored, name := chunk.Map{root: whole[root]}, chunk.Sum([]byte("content"))
	var kept Cache
	if has, err := kept.Of(stored, root, t.TempDir()).Has(t.Context(), name); has || err != nil {
		t.Fatalf("below a lost node: %v, %v", has, err)
	}
	maps.Copy(stored, whole)
	if has, err := kept.Of(stored, root, t.TempDir()).Has(t.Context(), name); !has || err != nil {
		t.Errorf("after the repair: %v, %v", has, err)
	}
}

func TestEachReaderOfASharedTreeUsesItsOwnSource(t *testing.T) {
	whole := chunk.Map{}
	root := manifesttest.Tree{"/dir/file": manifesttest.File("content")}.Build(whole)
	var kept Cache
	kept.Of(chunk.Map{}, root, t.TempDir())
	if has, err := kept.Of(whole, root, t.TempDir()).Has(t.Context(), chunk.Sum([]byte("content"))); !has || err != nil {
		t.Errorf("after a reader whose source has no nodes: %v, %v", has, err)
	}
}

func TestALargeTreesNamesMoveToFilesAndAreStillFound(t *testing.T) {
	const folders = 3 * treeBatch
	tree, stored := manifesttest.Tree{}, chunk.Map{}
	for i := range folders {
		tree[fmt.Sprintf("/%d/file", i)] = manifesttest.File(fmt.Sprint("content ", i))
	}
	root := tree.Build(stored)
	for dir, writable := range map[string]bool{t.TempDir(): true, filepath.Join(t.TempDir(), "gone"): false} {
		r := NewTree(stored, root, dir)
		r.limit = 100
		for i := folders + 10; i >= 0; i-- { // The first names are in no folder, so all are opened.
			if has, err := r.Has(t.Context(), chunk.Sum(fmt.Append(nil, "content ", i))); has != (i < folders) || err != nil {
				t.Fatalf("file %d: %v, %v", i, has, err)
			}
		}
		if bounded := r.data < r.limit+treeBatch && len(r.filed) > 1; bounded != writable {
			t.Errorf("%d names in memory and %d files, in a folder that is writable: %v", r.data, len(r.filed), writable)
		}
		r.Close()
	}
}
