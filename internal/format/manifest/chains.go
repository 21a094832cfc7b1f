package manifest

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Chain is trees of which each resembles the one before it, and the first resembles Base. That may be zero.
type Chain struct {
	Base  chunk.Name
	Trees []chunk.Name
}

// ChainVisitor is told what DiffChains finds, in the order of the chains and their trees.
type ChainVisitor struct {
	// Item may return ErrEndChain, which passes over the rest of this tree and the chain's later ones.
	Item func(chain int, item Item) error
	// Compared follows the last item of each tree that has not been passed over.
	Compared func(chain int) error
}

// ErrEndChain is never returned by DiffChains.
var ErrEndChain = errors.New("the rest of the chain is not needed")

// DiffChains is Diff for each tree of the chains, against the one before it. All share their reads,
// so a thousand small differences take about as many round trips as one.
func DiffChains(ctx context.Context, src chunk.Source, chains []Chain, visitor ChainVisitor) error {
	var steps []step[Item]
	var chainOf []int
	ended, lastItem := make([]bool, len(chains)), new(Versions)
	for i, c := range chains {
		base := c.Base
		for _, tree := range c.Trees {
			d := &differ{skims: true, ended: &ended[i]}
			steps = append(d.begin(steps, base, tree), step[Item]{result: Item{File: lastItem}})
			chainOf, base = append(chainOf, i), tree
		}
	}
	return traverse(ctx, src, steps, func(item Item) (err error) {
		chain := chainOf[0]
		if item.File == lastItem {
			chainOf = chainOf[1:]
		}
		switch {
		case ended[chain]:
		case item.File == lastItem:
			err = visitor.Compared(chain)
		default:
			err = visitor.Item(chain, item)
		}
		if errors.Is(err, ErrEndChain) {
			ended[chain], err = true, nil
		}
		return err
	})
}
