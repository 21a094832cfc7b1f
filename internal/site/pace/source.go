package pace

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/keeper"
)

// Source reads chunks as upkeep: it gives way to hosts on the disks and at the processors, and keeps to a Pacer's share.
type Source struct {
	From  chunk.Source
	Pacer *Pacer
	// Awaited reports whether somebody waits for the work now. It then reads as a host would.
	Awaited func() bool
}

// Get implements chunk.Source.
func (s Source) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if s.Awaited() {
		return s.From.Get(ctx, names)
	}
	found, err := s.From.Get(keeper.InBackground(ctx), names)
	bytes := 0
	for _, data := range found {
		bytes += len(data)
	}
	s.Pacer.Spend(ctx, len(found), PerNode)
	s.Pacer.Spend(ctx, bytes, PerByteRead)
	return found, err
}
