package pin

import (
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// Keep pins a snapshot for work of this node's own, and renews the pin until release is called.
// The snapshot may have been freed just before, so look it up afterwards.
func Keep(ctx context.Context, group *consensus.Group, snapshot record.ID) (release func(), err error) {
	key := record.NewKey()
	renew := func(ctx context.Context) error {
		_, err := Renew.Propose(ctx, group, &Pin{Key: key, Snapshot: snapshot})
		return err
	}
	if err := renew(ctx); err != nil {
		return nil, err
	}
	ctx = context.WithoutCancel(ctx)
	held, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for wait.Sleep(held, Lease/6) {
			_ = renew(held) // The next turn tries again.
		}
	})
	return func() {
		stop()
		renewing.Wait()
		ending, cancel := context.WithTimeout(ctx, Lease/15)
		defer cancel()
		_, _ = End.Propose(ending, group, &[]Pin{{Key: key}}) // or it lapses
	}, nil
}
