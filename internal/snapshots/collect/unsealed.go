package collect

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// unsealedBatch is how many of Config.Unsealed one worker marks at a time.
const unsealedBatch = 1024

var errUnsealedLost = errors.New("part of an upload to a bucket, or of an object that is not sealed yet, can't be read, so nothing was freed")

// hasUnsealed reports whether Config.Unsealed yields anything. No audit covers that, so it may need the remains of a lost pack.
func (c *Collector) hasUnsealed(r kv.Reader) bool {
	if c.Unsealed != nil {
		for range c.Unsealed(r) {
			return true
		}
	}
	return false
}

// markUnsealed marks what Config.Unsealed has yielded.
func (m *marker) markUnsealed(ctx context.Context, refs []manifest.Ref) error {
	pass := rand.Uint32() | 1
	return treewalk.Spread(ctx, m.active(), slices.Chunk(refs, unsealedBatch), func(ctx context.Context, w worker, batch []manifest.Ref) error {
		order := walkOrder{Mark: kept, Pass: pass}
		for _, ref := range batch {
			if ref.Node {
				order.Trees = append(order.Trees, ref.Name)
			} else {
				order.Chunks = append(order.Chunks, ref.Name)
			}
		}
		result, err := send(ctx, m.coordinator, w, doWalk, order)
		if err == nil && slices.ContainsFunc(batch, func(ref manifest.Ref) bool { return result.Broken[ref.Name] }) {
			return errUnsealedLost
		}
		return err
	})
}
