package node

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// resignTimeout bounds how long a stopping leader looks for a successor.
	resignTimeout = 300 * time.Millisecond
	// drainTimeout bounds how long a stopping node goes on with S3 requests and downloads. systemd waits for 90 s.
	drainTimeout = time.Minute
	// leaveTimeout bounds how long a stopping node tries to tell another where its log ends.
	leaveTimeout = 3 * time.Second
)

// handOver passes the lead on, and finishes the requests that no other node could take over, unless the site stops too.
func (n *node) handOver(ctx context.Context) {
	n.resign(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	draining, giveUp := context.WithTimeout(ctx, drainTimeout)
	defer giveUp()
	watching.Go(func() {
		for wait.Sleep(draining, time.Second) {
			n.resign(draining) // The first try may have failed.
			if n.group.CatchUp(draining) != nil {
				giveUp()
			}
		}
	})
	n.mux.Drain(draining)
}

func (n *node) resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, resignTimeout)
	defer cancel()
	n.group.Resign(ctx)
}

func (n *node) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	n.group.Leave(ctx)
}
