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
	// A node that a balancer has checked within balancerMemory keeps its port open for up to openTimeout of that, so that the balancer
	// lets it finish. The rest is for clients that dial the node itself, and would never stop coming.
	balancerMemory, openTimeout = 5 * time.Second, 50 * time.Second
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
	if checked := n.balancerChecked.Load(); checked != nil && time.Since(*checked) < balancerMemory {
		open, shut := context.WithTimeout(draining, openTimeout)
		defer shut()
		n.mux.DrainOpen(open)
	}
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
