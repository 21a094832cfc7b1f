package collect

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// unsealedBatch is how many of Config.Unsealed one worker marks at a time.
const unsealedBatch = 1024

// unsealedRef is one item of Config.Unsealed.
type unsealedRef struct {
	manifest.Ref
	holder gate.Holder
}

func (c *Collector) unsealedIn(r kv.Reader) (refs []unsealedRef) {
	if c.Unsealed != nil {
		for ref, holder := range c.Unsealed(r) {
			refs = append(refs, unsealedRef{ref, holder})
		}
	}
	return refs
}

// markUnsealed marks what Config.Unsealed has yielded.
func (m *marker) markUnsealed(ctx context.Context, refs []unsealedRef) error {
	var mu sync.Mutex
	pass := rand.Uint32() | 1
	return treewalk.Spread(ctx, m.active(), slices.Chunk(refs, unsealedBatch), func(ctx context.Context, w worker, batch []unsealedRef) error {
		order := walkOrder{Mark: kept, Pass: pass}
		for _, ref := range batch {
			if ref.Node {
				order.Trees = append(order.Trees, ref.Name)
			} else {
				order.Chunks = append(order.Chunks, ref.Name)
			}
		}
		result, err := send(ctx, m.coordinator, w, doWalk, order)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, ref := range batch {
			if result.Broken[ref.Name] {
				m.Group.Look(func(r kv.Reader) { m.shieldUnsealed(r, ref) })
			}
		}
		return nil
	})
}
