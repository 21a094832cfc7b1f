package store

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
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

// LackingFor is Lacking for an upload of the backup with that pin, which relies on the site to keep the rest.
// The pin does keep it once kept has returned nil. That may take an entry of the log, so store what is lacking meanwhile.
func (lc *Locator) LackingFor(ctx context.Context, key record.Key, blocks []block.Block) (_ []block.Block, kept func() error, _ error) {
	presence, err := lc.Have(ctx, block.Names(blocks), 0)
	if err != nil {
		return nil, nil, err
	}
	reliance := &pin.Reliance{Key: key}
	for _, p := range presence {
		if p.State == Durable {
			reliance.Packs = append(reliance.Packs, p.Pack)
		}
	}
	slices.Sort(reliance.Packs)
	reliance.Packs = slices.Compact(reliance.Packs)
	lc.group.Look(func(r kv.Reader) { reliance.Packs = reliance.Unkept(r) })
	var recording errgroup.Group
	if len(reliance.Packs) > 0 {
		recording.Go(func() error {
			_, err := pin.Rely.Propose(ctx, lc.group, reliance)
			return err
		})
	}
	return lacking(blocks, presence), recording.Wait, nil
}
