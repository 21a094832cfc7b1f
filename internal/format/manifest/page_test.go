package manifest_test

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestPageReadsOnlyItsOwnNodes(t *testing.T) {
	const files, limit = 20_000, 500
	tree, store := manifesttest.Tree{}, chunk.Map{}
	for i := range files {
		tree[fmt.Sprintf("/%05d", i)] = manifesttest.File()
	}
	dir, after := manifest.Root(tree.Build(store)), ""
	for next := 0; next <= files; next += limit {
		src := &manifesttest.Counter{Source: store}
		page, err := manifest.Page(t.Context(), src, dir, after, limit)
		if err != nil || len(page) != min(limit, files-next) || len(src.Names) > len(store)/4 {
			t.Fatalf("after %q: %d entries from %d of %d nodes, and %v", after, len(page), len(src.Names), len(store), err)
		}
		for i, e := range page {
			if after = e.Name; after != fmt.Sprintf("%05d", next+i) {
				t.Fatalf("entry %d is %q", next+i, after)
			}
		}
	}
}
