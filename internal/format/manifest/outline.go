package manifest

import (
	"context"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Outline knows the nodes of one old directory or file, but not what is in
// its leaves. It tells one builder which old nodes each new one replaces.
type Outline struct {
	levels []*row // from the leaves up
}

// ReadOutline reads the top node of old and the others above its leaves. It
// returns nil, which builders accept, if old is nil or has no Tree.
func ReadOutline(ctx context.Context, src chunk.Source, old *Entry) (*Outline, error) {
	if old == nil || old.Tree.IsZero() {
		return nil, nil
	}
	if old.Type == Dir {
		// Most directories are one leaf, which need not be decoded to be named.
		data, err := fetch(ctx, src, []chunk.Name{old.Tree})
		if err != nil {
			return nil, err
		}
		if isDirLeaf(data[0]) {
			return &Outline{levels: []*row{newRow([]child{old.top()})}}, nil
		}
	}
	var levels [][]child
	var open func(c child) step[struct{}]
	open = func(c child) step[struct{}] {
		return loading(c, func(n *node, err error) (next []step[struct{}], _ error) {
			if err != nil {
				return nil, err
			}
			if c.level == topLevel {
				levels = make([][]child, n.level+1)
				levels[n.level] = []child{n.child}
			}
			for _, below := range n.children {
				levels[below.level] = append(levels[below.level], below)
				if below.level > 0 {
					next = append(next, open(below))
				}
			}
			return next, nil
		})
	}
	if err := traverse(ctx, src, []step[struct{}]{open(old.top())}, nil); err != nil {
		return nil, err
	}
	o := &Outline{}
	for _, nodes := range levels {
		o.levels = append(o.levels, newRow(nodes))
	}
	return o, nil
}

func (o *Outline) like(c child) (like []chunk.Name, held bool) {
	if o == nil {
		return nil, false
	}
	r := o.levels[min(int(c.level), len(o.levels)-1)]
	places, held := r.place(c)
	return r.names(places), held
}

// row is a run of old nodes of one level, in order, against which new nodes are placed.
type row struct {
	nodes   []child
	aligner *Aligner // for extents
}

func newRow(nodes []child) *row {
	r := &row{nodes: nodes}
	if len(nodes) > 0 && nodes[0].kind == kindExtents {
		extents := make([]Extent, len(nodes))
		for i, c := range nodes {
			extents[i] = c.Extent
		}
		r.aligner = NewAligner(extents)
	}
	return r
}

// place returns the indexes of at most MaxLike nodes that c replaces, or says
// that c is in the row. New nodes must be placed in order.
func (r *row) place(c child) (places []int, held bool) {
	if r.aligner != nil {
		return r.aligner.place(c.Extent)
	}
	if len(r.nodes) == 0 {
		return nil, false
	}
	// Names outside every old range are still most like their neighbours.
	i := sort.Search(len(r.nodes)-1, func(i int) bool { return r.nodes[i].last >= c.first })
	if r.nodes[i].Name == c.Name {
		return nil, true
	}
	places = []int{i}
	for i++; i < len(r.nodes) && r.nodes[i].first <= c.last && len(places) < MaxLike; i++ {
		places = append(places, i)
	}
	return places, false
}

func (r *row) names(places []int) (names []chunk.Name) {
	for _, i := range places {
		if !r.nodes[i].Hole() {
			names = append(names, r.nodes[i].Name)
		}
	}
	return names
}
