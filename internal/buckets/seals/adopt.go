package seals

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/tree"
)

// Step takes a site from its head to the next. The zero value leaves it.
type Step struct {
	// Other is the seal that the site takes in.
	Other *Seal
	// Merged, if set, must be sealed with the head and Other as its parents. Otherwise Other becomes the head.
	Merged *tree.State
	// Clash says that the head and Other must become restore points, in the same step.
	Clash bool
}

// ToAdopt returns a seal that the site lists and has yet to take in, or nil. It prefers one that needs no merge.
func (b *Bucket) ToAdopt() *Seal {
	tops := b.best(b.Site)
	if b.Head != nil {
		if s := b.beater(tops, b.Head); s != nil {
			return s
		}
	}
	for _, s := range tops {
		if s != b.Head && (b.Head == nil || !b.beats(b.Head, s)) {
			return s
		}
	}
	// No site fetches an expired head, though its successors may be lost by now, or an operator may have taken it for lost.
	// Merging it with itself seals it anew.
	hasSuccessor := func(site string) bool { return b.beater(b.best(site), b.Head) != nil }
	if b.Head != nil && b.Head.Expired && b.Head.isAt(b.Site) && !slices.ContainsFunc(b.Members, hasSuccessor) {
		return b.Head
	}
	return nil
}

// Adopt returns the step that takes in ToAdopt. The site must have no write beyond its head, and take none until the step is made.
func (b *Bucket) Adopt(ctx context.Context, nodes tree.Nodes) (Step, error) {
	other := b.ToAdopt()
	if other == nil || b.Head == nil || b.beats(other, b.Head) {
		return Step{Other: other}, nil
	}
	merged, clash, err := tree.Merge(ctx, nodes, b.Head.State, other.State)
	return Step{Other: other, Merged: &merged, Clash: clash}, err
}
