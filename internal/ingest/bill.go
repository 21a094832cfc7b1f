package ingest

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/admin/usage"
)

// bill charges for one upload. Each charge waits for an entry in the site's log, so one that
// cannot be refused is made while the chunks are offered and stored. The receipt waits for it.
type bill struct {
	meter     Meter
	inAdvance bool
	charging  errgroup.Group
}

func (b *bill) add(ctx context.Context, size usage.Upload) error {
	if b.inAdvance {
		return b.meter.Charge(ctx, size)
	}
	size.Lacking = nil // Only a quota needs them, and their memory is about to be reused.
	b.charging.Go(func() error { return b.meter.Charge(ctx, size) })
	return nil
}

func (b *bill) wait() error { return b.charging.Wait() }
