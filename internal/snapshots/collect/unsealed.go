package collect

import (
	"context"
	"fmt"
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
			if result.Broken[ref.Name] && !m.shieldUpload(ref.holder) {
				return fmt.Errorf("nothing can be freed while part of %s is lost; abort such an upload, or delete the objects that `meshvault check` names", ref.holder.Name)
			}
		}
		return nil
	})
}
