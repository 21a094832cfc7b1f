package manifest_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// rounds counts the requests to a source.
type rounds struct {
	chunk.Map
	n int
}

func (r *rounds) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	r.n++
	return r.Map.Get(ctx, names)
}

func TestAWalkOfAWideTreeDecodesLittleAhead(t *testing.T) {
	const files = 100_000
	for pattern, entries := range map[string]int{"/%03d-%03d": files + 1, "/%03d/%03d": files + 201} {
		tree := mt.Tree{}
		for i := range files {
			tree[fmt.Sprintf(pattern, i/500, i%500)] = mt.File(fmt.Sprint(i))
		}
		src := &rounds{Map: chunk.Map{}}
		chosen, visited, lead, last := 0, 0, 0, ""
		err := manifest.Walk(t.Context(), src, "/", manifest.Root(tree.Build(src.Map)), func(*manifest.Path, *manifest.Entry) manifest.Choice {
			chosen++
			return manifest.Open
		}, func(ev manifest.Event) error {
			if ev.Kind == manifest.Enter {
				if ev.Path.String() <= last {
					return fmt.Errorf("%s came after %s", ev.Path.String(), last)
				}
				visited, lead, last = visited+1, max(lead, chosen-visited), ev.Path.String()
			}
			return ev.Err
		})
		if err != nil || visited != entries || lead > 25_000 || src.n > 12 {
			t.Errorf("%s: %d entries in %d requests, up to %d ahead: %v", pattern, visited, src.n, lead, err)
		}
	}
}
