package audit

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestFileDataIsNoPartOfASearch(t *testing.T) {
	var nodes []chunk.Chunk
	dir := manifest.NewDirBuilder(nil, func(n manifest.Node) error {
		nodes = append(nodes, chunk.Chunk{Name: n.Name, Data: n.Data})
		return nil
	})
	if err := dir.Add(&manifest.Entry{Name: "salaries", Type: manifest.File}); err != nil {
		t.Fatal(err)
	}
	if _, err := dir.Finish(); err != nil || len(nodes) == 0 {
		t.Fatal(nodes, err)
	}
	if !allNodes(block.Encodings(block.Build(nodes))) {
		t.Error("a folder's node counts as file data")
	}
	data := []byte("what everyone earns")
	if allNodes(block.Encodings(block.Build(append(nodes, chunk.Chunk{Name: chunk.Sum(data), Data: data})))) {
		t.Error("file data passes for part of a search")
	}
}
