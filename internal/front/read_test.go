package front

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestAPlaceGivesOnlyWhatIsThereAndOpensOnlyItsWay(t *testing.T) {
	const extents, size = api.MaxPlaceExtents + 1, 64 << 10
	name := func(i int) chunk.Name { return chunk.Sum(fmt.Append(nil, i)) }
	parts := make([]any, extents)
	for i := range parts {
		parts[i] = manifest.Extent{Name: name(i), Size: size, Cut: uint32(i)}
	}
	stored := chunk.Map{}
	root := mt.Tree{"/vm/disk": mt.File(parts...), "/beside": mt.File("beside")}.Build(stored)
	foreign := mt.Tree{"/vm/disk": mt.File("foreign")}.Build(stored)
	const i = extents / 2
	asked := []chunk.Name{name(i - 1), name(i), name(i + 1), chunk.Sum([]byte("beside")), chunk.Sum([]byte("foreign")), foreign, {}}
	place := func(path string) *api.Place {
		return &api.Place{Path: []byte(path), From: i * size, To: (i + 1) * size}
	}

	src := &mt.Counter{Source: stored}
	nodes, data, err := atPlace(t.Context(), src, root, place("/vm/disk"), asked)
	if err != nil || len(nodes) > 0 || !slices.Equal(data, []chunk.Name{name(i)}) || len(src.Names) > 6 {
		t.Fatalf("%d nodes and the data %v, after opening %d nodes: %v", len(nodes), data, len(src.Names), err)
	}
	way := src.Names[2:] // below the two folders
	nodes, _, err = atPlace(t.Context(), stored, root, place("/vm/disk"), way[:1])
	if err != nil || !slices.EqualFunc(nodes, way, func(c chunk.Chunk, n chunk.Name) bool { return chunk.Sum(c.Data) == n }) {
		t.Errorf("the top node came as %d nodes, and the way has %d: %v", len(nodes), len(way), err)
	}
	if _, _, err := atPlace(t.Context(), stored, root, &api.Place{Path: []byte("/vm/disk"), To: 1 << 63}, asked); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a place with too many extents: %v", err)
	}
	delete(stored, way[len(way)-1])
	for _, path := range []string{"/vm/disk", "/vm", "", "/none", "/vm/disk/below", "/vm/../beside"} {
		if nodes, data, err := atPlace(t.Context(), stored, root, place(path), asked); err != nil || len(nodes)+len(data) > 0 {
			t.Errorf("%q: %d nodes and %d chunks: %v", path, len(nodes), len(data), err)
		}
	}
}
