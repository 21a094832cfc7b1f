package invariant

import (
	"bytes"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/pack"
)

// Contents knows what is in every pack and below every manifest node, without reading a disk.
type Contents struct {
	nodes map[chunk.Name][]byte
	packs map[pack.ID][]chunk.Name
	trees map[chunk.Name][]chunk.Name
}

func newContents() Contents {
	return Contents{nodes: map[chunk.Name][]byte{}, packs: map[pack.ID][]chunk.Name{}, trees: map[chunk.Name][]chunk.Name{}}
}

// Named is told of each chunk that anyone hashes.
func (c *Contents) Named(name chunk.Name, data []byte) {
	if manifest.LooksLikeNode(data) && c.nodes[name] == nil {
		c.nodes[name] = bytes.Clone(data)
	}
}

// Sealed is told of each pack that anyone makes.
func (c *Contents) Sealed(id pack.ID, entries []pack.Entry) {
	for _, e := range entries {
		c.packs[id] = append(c.packs[id], e.Name)
	}
}

// tree returns a manifest node and all the chunks below it, or nil if it has not been told of some node.
func (c *Contents) tree(root chunk.Name) []chunk.Name {
	if known := c.trees[root]; known != nil {
		return known
	}
	children, err := manifest.Children(c.nodes[root])
	if err != nil {
		return nil
	}
	names := []chunk.Name{root}
	for _, child := range children {
		below := []chunk.Name{child.Name}
		if child.Node {
			below = c.tree(child.Name)
		}
		if below == nil {
			return nil
		}
		names = append(names, below...)
	}
	c.trees[root] = slices.Clip(names)
	return names
}
