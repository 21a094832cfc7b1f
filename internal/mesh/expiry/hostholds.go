package expiry

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// checkHostHolds refuses snapshots of which one has a host that is on hold.
func (e *Expiry) checkHostHolds(ctx context.Context, ids []record.ID) error {
	return e.config.Group.Read(ctx, func(r kv.Reader) error {
		holds := retention.StoredHolds(r)
		for i := 0; i < len(ids) && len(holds) > 0; i++ {
			entry, _ := e.config.Catalog.Snapshots.Lookup(r, ids[i])
			if hold := holds.On(&entry.Snapshot); hold != nil {
				return rpc.Errorf(rpc.Conflict, "snapshot %s is held with all of %s, for %q: see `meshvault hold --list`", ids[i].Short(), hold.Hosts, hold.Reason)
			}
		}
		return nil
	})
}

// heldWithHosts returns the snapshots of those lives that are due for release, whose hosts are on hold, and that this site has.
// They expired before the hold, or at a site that had not heard of it.
func (e *Expiry) heldWithHosts(r kv.Reader, due []record.Dot) (ids []record.ID) {
	if len(due) == 0 {
		return nil
	}
	holds := retention.StoredHolds(r)
	for i := 0; i < len(due) && len(holds) > 0; i++ {
		if entry, _ := e.config.Catalog.Trash.Stay(r, due[i]); entry.Expired() && entry.Listed() && holds.On(&entry.Snapshot) != nil {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}
