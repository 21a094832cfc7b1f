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
	if err := k.Group.Wait(ctx, req.After); err != nil { // Or this read would not serve the backup's commit.
		return nil, err
	}
	good, err := k.looks.inspect(ctx, req.Wants, k.Group.Applied(), Moment{time.Now().Add(-req.Within), req.After}, func(wants []Want) ([]bool, error) {
		for _, w := range wants {
			for _, r := range w.Ranges {
				k.looks.read.Add(uint64(r.Length))
			}
		}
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

// Inspected returns the bytes that Inspect has had the disks read since the node started.
func (k *Keeper) Inspected() uint64 { return k.looks.read.Load() }

func (k *Keeper) isMeant(req *ReadRequest) error {
	if self := k.Group.Self(); self.ID != req.Node {
		return rpc.Errorf(rpc.Unavailable, "node %s is not the member that was asked for", self.Name)
	}
	return nil
}
