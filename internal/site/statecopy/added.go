package statecopy

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// AwaitDisks returns once a node that has been given a disk can do without its data folder:
// its shards have moved to its disks, and its copy of the state is there.
var AwaitDisks = rpc.Method[rpc.Empty, rpc.Empty]{Path: "/store/state/await-disks", Allow: rpc.SiteNodes}

func (c *Copies) awaitDisks(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
	c.own.expectFile()
	if err := c.Shards.AwaitMove(ctx); err != nil && ctx.Err() == nil {
		return nil, rpc.Errorf(rpc.Conflict, "%s has taken the disk, but %w", c.Group.Self().Name, err)
	}
	for at := c.Group.Applied(); ctx.Err() == nil && !c.own.has(at); wait.Sleep(ctx, askAgain) {
		// Disks are also added to rescue a site whose disks take no copy. Status shows those.
		if r := c.own.readiness(at); r == unable || r == diskless || c.Refused(ctx) {
			break
		}
		c.catchUp(ctx, c.Group.Applied())
	}
	return &rpc.Empty{}, ctx.Err()
}

// expectFile has a file begun now if one is due, and has rounds wait for it.
func (o *ownCopy) expectFile() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.expected = time.Now().Add(basePatience)
	wait.Wake(o.wake)
}

// has reports whether the copy on the disk has reached a position.
func (o *ownCopy) has(at consensus.Position) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.present != nil && o.present.at.Index >= at
}
