package keeper

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// ChangeDisk adds a disk to the node, or removes one.
var ChangeDisk = rpc.Method[DiskChange, rpc.Empty]{Path: "/store/disk", Allow: rpc.SiteNodes}

// DiskChange names a folder.
type DiskChange struct {
	Path   string
	Remove bool
	// Seen is from consensus.Group.Announce.
	Seen uint64 `cbor:",omitzero"`
	// Next is as in api.DiskRequest.
	Next []string `cbor:",omitzero"`
}

func (k *Keeper) changeDisk(ctx context.Context, req *DiskChange) (*rpc.Empty, error) {
	for _, path := range append([]string{req.Path}, req.Next...) {
		if !filepath.IsAbs(path) {
			return nil, rpc.Errorf(rpc.Invalid, "%q is not an absolute path on the node", path)
		}
	}
	path, change := filepath.Clean(req.Path), k.Shards.Registry.AddDisk
	if req.Remove {
		change = k.Shards.Registry.RemoveDisk
	} else if err := k.checkFirstDisks(path, req.Next); err != nil {
		return nil, err
	}
	k.changingDisk.Lock()
	defer k.changingDisk.Unlock()
	if err := k.Group.CheckAnnounced(ctx, api.DiskObject(k.Group.Self().Name, path), req.Seen); err != nil {
		return nil, err
	}
	if err := change(path); errors.Is(err, shard.ErrStarting) {
		return nil, rpc.Errorf(rpc.Unavailable, "%w", err)
	} else if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	return nil, nil
}

// checkFirstDisks refuses a node's first disk unless its shards can move to that one and the next.
func (k *Keeper) checkFirstDisks(path string, next []string) error {
	if !k.Shards.Registry.WouldBeFirstDisk(path) {
		return nil
	}
	if err := k.Shards.Registry.CheckFirstDisks(append([]string{path}, next...)); err != nil {
		return rpc.Errorf(rpc.Conflict, "%w", err)
	}
	return nil
}

// LeftBehind says of each shard whether it has yet to move from the node's data folder to its disks.
var LeftBehind = rpc.Method[LeftRequest, []bool]{Path: "/store/left-behind", Allow: rpc.SiteNodes, MaxBytes: 64 << 20}

// LeftRequest names shards of one member.
type LeftRequest struct {
	Node   uint64
	Shards []shard.Held
	// Move has them moved first, if the disks have room for them all.
	Move bool
}

func (k *Keeper) leftBehind(ctx context.Context, req *LeftRequest) (*[]bool, error) {
	if err := k.isMeant(&ReadRequest{Node: req.Node}); err != nil {
		return nil, err
	}
	if req.Move {
		if err := k.Shards.BringToDisks(ctx, req.Shards); err != nil && !errors.Is(err, shard.ErrFull) {
			return nil, err
		}
	}
	left, err := k.Shards.AreLeftBehind(ctx, req.Shards)
	return &left, err
}
