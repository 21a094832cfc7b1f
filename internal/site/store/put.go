package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

// repeatedShare is the part of a block that is stored again rather than have the rest compressed again.
const repeatedShare = 16

// Lacking returns blocks with the chunks that the site does not hold durably, each once. It may
// keep one that the site has just stored, and a few small ones among those that it lacks.
func (lc *Locator) Lacking(ctx context.Context, blocks []block.Block) ([]block.Block, error) {
	presence, err := lc.Have(ctx, block.Names(blocks), 0)
	if err != nil {
		return nil, err
	}
	return lacking(blocks, presence), nil
}

func lacking(blocks []block.Block, presence []Presence) []block.Block {
	seen, keep := make(map[chunk.Name]bool, len(presence)), make([]bool, 0, len(presence))
	for _, b := range blocks {
		first, repeated := len(keep), 0
		for _, c := range b.Chunks {
			held := presence[len(keep)].State == Durable || seen[c.Name]
			if held {
				repeated += len(c.Data)
			}
			seen[c.Name] = true
			keep = append(keep, !held)
		}
		if repeated < b.Size()/repeatedShare {
			for i := first; i < len(keep); i++ {
				keep[i] = true
			}
		}
	}
	return block.Keep(blocks, func(i int) bool { return keep[i] })
}
