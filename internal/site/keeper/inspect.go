package keeper

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Inspect checks parts of shards on the node's disks, and moves none of their bytes. It says of
// each want whether that is as it was stored, once the table knows of those that are not.
var Inspect = rpc.Method[ReadRequest, []bool]{Path: "/store/inspect", Allow: rpc.SiteNodes, MaxBytes: 16 << 20}

func (k *Keeper) inspect(ctx context.Context, req *ReadRequest) (*[]bool, error) {
	if err := k.isMeant(req); err != nil {
		return nil, err
	}
	good, err := k.looks.inspect(ctx, req.Wants, time.Now().Add(-req.Within), func(wants []Want) ([]bool, error) {
		return k.Shards.Inspect(ctx, wants, req.Background)
	})
	if err != nil {
		return nil, err
	}
	var faulty []shard.Name
	for i, w := range req.Wants {
		if !good[i] {
			faulty = append(faulty, w.Name)
		}
	}
	if len(faulty) == 0 {
		return &good, nil
	}
	if _, err := k.Group.Barrier(ctx); err != nil { // The table may name a shard that this node doesn't know it to.
		return nil, err
	}
	_, err = k.verify(ctx, faulty, isCounted, req.Background)
	return &good, err
}

func (k *Keeper) isMeant(req *ReadRequest) error {
	if self := k.Group.Self(); self.ID != req.Node {
		return rpc.Errorf(rpc.Unavailable, "node %s is not the member that was asked for", self.Name)
	}
	return nil
}
