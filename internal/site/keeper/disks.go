package keeper

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// ChangeDisk adds a disk to the node, or removes one.
var ChangeDisk = rpc.Method[DiskChange, rpc.Empty]{Path: "/store/disk", Allow: rpc.SiteNodes}

// DiskChange names a folder.
type DiskChange struct {
	Path   string
	Remove bool
}

func (k *Keeper) changeDisk(_ context.Context, req *DiskChange) (*rpc.Empty, error) {
	if !filepath.IsAbs(req.Path) {
		return nil, rpc.Errorf(rpc.Invalid, "%q is not an absolute path on the node", req.Path)
	}
	change := k.Shards.Registry.AddDisk
	if req.Remove {
		change = k.Shards.Registry.RemoveDisk
	}
	if err := change(filepath.Clean(req.Path)); errors.Is(err, shard.ErrStarting) {
		return nil, rpc.Errorf(rpc.Unavailable, "%w", err)
	} else if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	return nil, nil
}
