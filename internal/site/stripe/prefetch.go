package stripe

import (
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/site/keeper"
)

// Prefetch has the nodes that ReadFrames would ask bring those frames from their
// spindles into memory. It returns once they have, or have failed to.
func (s *Stripes) Prefetch(ctx context.Context, reads []*Read) {
	v := s.roster.View()
	pieces, _ := s.piecesOf(v, reads)
	var calls sync.WaitGroup
	for id := range pieces {
		if n := v.Node(id); n != nil && n.HasSpindles() {
			calls.Go(func() { _, _ = call(ctx, s, keeper.Prefetch, n, readRequest(ctx, n, pieces[id])) })
		}
	}
	calls.Wait()
}
