package treewalk

import (
	"cmp"
	"container/heap"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/store"
)

// blocksAtOnce is how many blocks an ordered walk reads in one go. They take a quarter of its source's cache at most.
const blocksAtOnce = 64

// Layout is what an ordered walk must know of its source. Its answers bear only on the order.
type Layout interface {
	// Blocks returns where each node is stored.
	Blocks(context.Context, []chunk.Name) ([]store.BlockPlace, error)
	// Holds reports whether a node can be had without a read.
	Holds(chunk.Name) bool
}

// InDiskOrder visits trees that are expected to be whole, and reports whether they all are. If
// they are not, it stops early, and Broken must tell which.
//
// It always reads next the newest block that has a node which it wants. A node is written after
// those below it, so by then it knows all that it wants of that block, and reads the block once.
func (w *Walker) InDiskOrder(ctx context.Context, layout Layout, trees []chunk.Name) (bool, error) {
	o := orderedWalk{Walker: w, layout: layout, seen: map[chunk.Name]bool{}, broken: map[chunk.Name]bool{}}
	for found := trees; ; {
		next, err := o.choose(ctx, found)
		if err != nil || len(o.broken) > 0 {
			return false, err
		}
		if len(next) == 0 {
			break
		}
		below, err := w.open(ctx, next, o.broken)
		if err != nil {
			return false, err
		}
		found = slices.Concat(below...)
	}
	if err := w.flush(ctx); err != nil {
		return false, err
	}
	for name := range o.seen { // Only now is any of them known to be whole.
		w.Memo.put(memoKey{name, true}, whole)
	}
	return true, nil
}

type orderedWalk struct {
	*Walker
	layout Layout
	// seen has the nodes that it has opened or is going to. Like a Memo, it may forget.
	seen, broken map[chunk.Name]bool
	// The nodes that it has yet to open are at hand, or wait for their blocks.
	atHand  []chunk.Name
	waiting newestFirst
}

// choose takes in the nodes that have been found, and returns a batch to open next.
func (o *orderedWalk) choose(ctx context.Context, found []chunk.Name) ([]chunk.Name, error) {
	var unread []chunk.Name
	for _, name := range found {
		if o.seen[name] || o.Memo.IsWhole(name, true) {
			continue
		}
		if len(o.seen) >= o.Memo.limit {
			clear(o.seen)
		}
		if o.seen[name] = true; o.layout.Holds(name) {
			o.atHand = append(o.atHand, name)
		} else {
			unread = append(unread, name)
		}
	}
	if err := o.postpone(ctx, unread); err != nil {
		return nil, err
	}
	if len(o.atHand) == 0 && len(o.waiting) > 0 {
		if err := o.readNewest(ctx); err != nil {
			return nil, err
		}
	}
	rest := max(len(o.atHand)-nodeBatch, 0)
	next := slices.Clone(o.atHand[rest:])
	o.atHand = o.atHand[:rest]
	return next, nil
}

// postpone has nodes wait for their blocks. If too many wait already, it walks them depth first, which takes little memory.
func (o *orderedWalk) postpone(ctx context.Context, names []chunk.Name) error {
	if len(names) == 0 {
		return nil
	}
	if len(o.waiting) >= o.Memo.limit {
		broken, err := o.Broken(ctx, names)
		for name := range broken {
			o.broken[name] = true
		}
		return err
	}
	blocks, err := o.layout.Blocks(ctx, names)
	for i, block := range blocks {
		heap.Push(&o.waiting, placed{names[i], block})
	}
	return err
}

// readNewest reads the newest blocks for which nodes wait. One node of each brings the others, without their lookups.
func (o *orderedWalk) readNewest(ctx context.Context) error {
	var firsts []chunk.Name
	for len(o.waiting) > 0 && len(firsts) < blocksAtOnce {
		first := o.waiting[0]
		firsts = append(firsts, first.name)
		for len(o.waiting) > 0 && o.waiting[0].block == first.block {
			o.atHand = append(o.atHand, heap.Pop(&o.waiting).(placed).name)
		}
	}
	_, err := o.Source.Get(ctx, firsts)
	return err
}

type placed struct {
	name  chunk.Name
	block store.BlockPlace
}

// newestFirst implements heap.Interface.
type newestFirst []placed

func (h newestFirst) Len() int      { return len(h) }
func (h newestFirst) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *newestFirst) Push(x any)   { *h = append(*h, x.(placed)) }

func (h newestFirst) Less(i, j int) bool {
	a, b := h[i].block, h[j].block
	return cmp.Or(cmp.Compare(a.Pack, b.Pack), cmp.Compare(a.Offset, b.Offset)) > 0
}

func (h *newestFirst) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
