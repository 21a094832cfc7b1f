package store_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOneReadBringsAllTheNodesOfItsBlock(t *testing.T) {
	virtual.Test(t, testOneReadBringsAllTheNodesOfItsBlock)
}

func testOneReadBringsAllTheNodesOfItsBlock(t *testing.T) {
	s := start(t, 3, nil)
	nodes, tree := chunk.Map{}, manifesttest.Tree{}
	for i := range 10 {
		tree[fmt.Sprintf("folder%d/link", i)] = manifesttest.Symlink(fmt.Sprint(i))
	}
	root := tree.Build(nodes)
	var chunks []chunk.Chunk
	for _, data := range nodes {
		chunks = append(chunks, chunk.New(data))
	}
	if err := s.Store(0).Writer.Write(t.Context(), block.Build(chunks)); err != nil {
		t.Fatal(err)
	}
	for i := range s.Nodes { // Any trailer that the index needs has been read after this.
		must(s.Nodes[i].Group.Barrier(t.Context()))(t)
		s.States(i, storetest.Chunks(2, 100, 8))
	}
	must(s.Store(1).Lenient.Nodes().Get(t.Context(), []chunk.Name{root}))(t)
	for i := range s.Nodes {
		s.Disk(i).Reads.Store(0)
	}

	names := slices.Collect(maps.Keys(nodes))
	for _, writerOrReader := range []int{0, 1} {
		for i, data := range must(s.Store(writerOrReader).Lenient.Nodes().Get(t.Context(), names))(t) {
			if chunk.Sum(data) != names[i] {
				t.Fatalf("node %s has the wrong bytes", names[i])
			}
		}
	}
	for i := range s.Nodes {
		if reads := s.Disk(i).Reads.Load(); reads > 0 {
			t.Fatalf("disk %d was read %d times", i, reads)
		}
	}
}
