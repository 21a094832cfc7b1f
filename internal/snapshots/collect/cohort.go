package collect

import (
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// cohort is the roots that wait for the same sites. Those outside the trash wait for none.
type cohort struct {
	mark       mark
	waitingFor []string
	// roots come dataset by dataset, the newest first.
	roots []treewalk.Root
	// bases has, for some of the roots, the tree of a snapshot of their dataset that is marked already.
	bases map[record.ID]chunk.Name
	// previous has, for some of the unlisted roots, the one before it of the same job. So twelve
	// missed nights cost twelve nights' changes, where their differences from one base would cost 78.
	previous map[record.ID]record.ID
}

// link finds for some unlisted roots the previous one, or else a listed base of which isMarked holds.
func (c *cohort) link(r kv.Reader, snapshots *catalog.Snapshots, roots []treewalk.Root, isMarked func(record.ID) bool) {
	if c.previous = map[record.ID]record.ID{}; c.bases == nil {
		c.bases = map[record.ID]chunk.Name{}
	}
	newest, lookup := map[record.Job]record.ID{}, snapshots.Lookups(r)
	for i, root := range slices.Backward(roots) {
		if i+1 < len(roots) && !root.SharesDataset(roots[i+1]) {
			clear(newest)
		}
		e, known := lookup(root.ID)
		if !known {
			continue
		}
		job := e.Snapshot.Job()
		before, follows := newest[job]
		if newest[job] = root.ID; follows {
			c.previous[root.ID] = before
			continue
		}
		older, _ := snapshots.Neighbours(r, &e)
		for base := range older {
			if isMarked(base.ID) {
				c.bases[root.ID] = base.Snapshot.Root
			}
			break
		}
	}
}

// orderFor returns the order to mark some of the roots. Those in chained are marked as differences from the trees there.
func (c *cohort) orderFor(batch []treewalk.Root, chained map[record.ID]chunk.Name, pass treewalk.Pass, sites []string) walkOrder {
	o := walkOrder{Mark: c.mark, Pass: pass, Sites: sites}
	for _, root := range batch {
		base, known := chained[root.ID]
		if !known {
			base, known = c.bases[root.ID]
		}
		switch {
		case known:
			o.Changes = append(o.Changes, change{Base: base, Tree: root.Tree})
		case root.Listed:
			o.Listed = append(o.Listed, root.Tree)
		default:
			o.Trees = append(o.Trees, root.Tree)
		}
	}
	return o
}

// walk has follow carry out the orders for a batch, and returns the trees that lack part of their manifest.
// A difference says nothing of what a tree shares with a broken one, so such a tree is then walked by itself.
func (c *cohort) walk(batch []treewalk.Root, pass treewalk.Pass, sites []string, follow func(walkOrder) (map[chunk.Name]bool, error)) (map[chunk.Name]bool, error) {
	trees, chained := map[record.ID]chunk.Name{}, map[record.ID]chunk.Name{}
	for _, root := range slices.Backward(batch) {
		if base, inBatch := trees[c.previous[root.ID]]; inBatch {
			chained[root.ID] = base
		}
		trees[root.ID] = root.Tree
	}
	broken, err := follow(c.orderFor(batch, chained, pass, sites))
	if err != nil || len(broken) == 0 {
		return broken, err
	}
	unproven, again := maps.Clone(broken), walkOrder{Mark: c.mark, Pass: pass, Sites: sites}
	for _, root := range slices.Backward(batch) {
		if base, is := chained[root.ID]; is && unproven[base] && !unproven[root.Tree] {
			unproven[root.Tree], again.Trees = true, append(again.Trees, root.Tree)
		}
	}
	if len(again.Trees) == 0 {
		return broken, nil
	}
	more, err := follow(again)
	maps.Copy(broken, more)
	return broken, err
}
