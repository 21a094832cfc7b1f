package roster

import "github.com/meshvault/meshvault/internal/site/packtable"

// Beyond reports whether the members, up or not, have too few good shards of a shape.
func (v *View) Beyond(shape packtable.Shape) bool {
	held := 0
	for _, id := range shape.Holders {
		if v.Node(id) != nil {
			held++
		}
	}
	return held < shape.Data
}

// Only returns the picture in which the nodes that are not among up are down.
func (v *View) Only(up map[uint64]bool) *View {
	if len(v.Where(func(n *Node) bool { return n.Up && !up[n.ID] })) == 0 {
		return v
	}
	nodes := make([]*Node, len(v.Nodes))
	for i, n := range v.Nodes {
		nodes[i] = new(*n)
		nodes[i].Up = n.Up && up[n.ID]
	}
	return NewView(v.Self, nodes)
}

// Except returns the picture in which one more node is down.
func (v *View) Except(node uint64) *View {
	up := map[uint64]bool{}
	for _, n := range v.Nodes {
		up[n.ID] = n.ID != node
	}
	return v.Only(up)
}
