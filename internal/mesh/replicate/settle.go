package replicate

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

var errNeedsPlan = errors.New("a node of the manifest is missing")

// settle proves that the site holds all of a snapshot, or else says what it lacks, a page at a time.
func (r *Replicator) settle(ctx context.Context, o *settleOrder) (*settleResult, error) {
	if o.Chains != nil {
		return r.settleChains(ctx, o)
	}
	key := o.diff
	key.Skip = 0
	result, next, err := r.diffs.page(ctx, key, o.Skip, func(ctx context.Context, emit func(*settleResult, int) error) (*settleResult, error) {
		return r.findMissing(ctx, o, emit)
	})
	if err != nil {
		return nil, err
	}
	result.Next = next
	return result, nil
}

func (r *Replicator) findMissing(ctx context.Context, o *settleOrder, emit func(*settleResult, int) error) (*settleResult, error) {
	likeBeside, stop := r.likeBeside(ctx, o)
	defer stop()
	objects := r.newObjectBases(ctx, o)
	defer objects.stop()
	cut := diffCutter{borrowed: len(o.Candidates) > 0, strideOf: func(file *manifest.Versions) (int, bool) { return r.strideOf(ctx, file) }}
	proposer := r.newProposer()
	var absent chunk.Name
	page, names, seen := &settleResult{}, 0, 0
	proof, err := r.Gate.Check(ctx, gate.Check{Root: o.Root, Base: o.Base, After: o.After, Found: func(item manifest.Item, held bool) error {
		if item.Absent {
			absent = item.Name
			return errNeedsPlan
		}
		seen++
		if seen <= o.Skip {
			return nil
		}
		if held && len(o.Candidates) > 0 { // It has no base, and would outweigh all the deltas of its segment.
			return nil
		}
		if inBase := objects.hint(&item, held); held && inBase {
			return nil
		}
		if !held && !item.Node && !o.Bucket {
			beside := likeBeside(item.Name)
			item.Like = slices.Concat(item.Like, beside.Like)
			if len(item.File.Old) == 0 && beside.File != nil {
				item.File.Old = beside.File.Old
			}
		}
		if !held && !item.Node {
			proposer.propose(ctx, item)
		}
		wants := cut.add(item, held)
		for _, w := range wants {
			names += len(w.Segment.Names) + len(w.Segment.Bases)
		}
		page.Wants = append(page.Wants, wants...)
		if len(wants) == 0 || names < schedule.PageNames {
			return nil
		}
		full := page
		page, names = &settleResult{}, 0
		return emit(full, seen)
	}})
	if errors.Is(err, errNeedsPlan) {
		return &settleResult{Absent: absent}, nil
	}
	page.Proof, page.Wants = proof, append(page.Wants, cut.end()...)
	return page, err
}

// likeBeside returns what gives the delta bases that the snapshot's other neighbour has for a missing chunk.
// What the base has overwritten is often there still. Chunks must be asked about in the diff's order:
// one that is in neither neighbour comes in both diffs.
func (r *Replicator) likeBeside(ctx context.Context, o *settleOrder) (like func(chunk.Name) manifest.Item, stop func()) {
	next, stop := iter.Pull(func(yield func(manifest.Item) bool) {
		d := o.diff
		if d.Beside.IsZero() {
			d.Beside = r.mostSimilar(ctx, d.Root, o.Candidates)
		}
		if d.Beside.IsZero() {
			return
		}
		_ = manifest.Diff(ctx, r.Store.Lenient.Nodes(), d.Beside, d.Root, func(item manifest.Item) error { // A failure only costs bytes.
			if !yield(item) {
				return context.Canceled
			}
			return nil
		})
	})
	return func(name chunk.Name) manifest.Item {
		for item, ok := next(); ok; item, ok = next() {
			if item.Name == name {
				return item
			}
		}
		return manifest.Item{}
	}, stop
}
