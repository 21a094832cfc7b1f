package repair

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/statecopy"
)

// longestMove only bounds the call. The node itself gives up on a move that has stalled.
const longestMove = 365 * 24 * time.Hour

// AwaitDisks returns once a node that has been given a disk can do without its data folder.
func (r *Repair) AwaitDisks(ctx context.Context, node uint64) error {
	n := r.store.Roster.View().Node(node)
	if n == nil {
		return rpc.Errorf(rpc.Conflict, "the node has left the site")
	}
	bound, cancel := n.BindFor(ctx, longestMove)
	defer cancel()
	_, err := statecopy.AwaitDisks.Call(bound, r.store.Client, n.Addr, &rpc.Empty{})
	if err != nil && ctx.Err() == nil && rpc.CodeOf(err) != rpc.Conflict {
		return rpc.Errorf(rpc.Conflict, "%s has taken the disk, but stopped answering before its shards had moved there; repeat the command once it is back (%v)", n.Name, err)
	}
	r.store.Roster.Refresh(ctx) // So status shows the move's end.
	return err
}
