package fetch

import (
	"context"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Announce reads a snapshot's root from its own source, which has the site enter it in the audit log.
// It is for a reader that can show the snapshot from what it has read of another.
func Announce(ctx context.Context, src chunk.Source, root chunk.Name) error {
	_, err := src.Get(ctx, []chunk.Name{root})
	return err
}

// Announcing returns a source that reads nothing from shared, which also serves other snapshots, until Announce has succeeded.
func Announcing(src chunk.Source, root chunk.Name, shared chunk.Source) chunk.Source {
	var announced atomic.Bool
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		if !announced.Load() {
			if err := Announce(ctx, src, root); err != nil {
				return nil, err
			}
			announced.Store(true)
		}
		return shared.Get(ctx, names)
	})
}
