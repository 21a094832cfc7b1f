package expiry

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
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

// heldWithHosts returns, by their lives, the snapshots in the trash whose hosts are on hold, and that this site can undelete.
// It need not have one for that: no site frees its copy before this one has released the life.
func heldWithHosts(c *catalog.Catalog, r kv.Reader, lives []record.Dot) (held []record.Dot, ids []record.ID) {
	if len(lives) == 0 {
		return nil, nil
	}
	holds := retention.StoredHolds(r)
	for i := 0; i < len(lives) && len(holds) > 0; i++ {
		if entry, stands := c.Trash.OfLife(r, lives[i]); stands && holds.On(&entry.Snapshot) != nil && c.Trash.Rescuable(r, entry.ID) {
			held, ids = append(held, lives[i]), append(ids, entry.ID)
		}
	}
	return held, ids
}

// notOnHold narrows a release as it is applied, since a hold may have come after it was proposed.
func notOnHold(c *catalog.Catalog, r kv.Reader, lives []record.Dot) []record.Dot {
	if kv.Format(r) < 7 {
		return lives
	}
	held, _ := heldWithHosts(c, r, lives)
	return slices.DeleteFunc(slices.Clone(lives), func(born record.Dot) bool { return slices.Contains(held, born) })
}

// rescueReleased undeletes, after a change of the holds, what this site had released of the held hosts and still has.
func (e *Expiry) rescueReleased(ctx context.Context, noted *follow.Mark) error {
	var ids []record.ID
	mark := *noted
	e.config.Group.Look(func(r kv.Reader) {
		if retention.HoldChanges.Moved(r, &mark) {
			ids, _ = retention.StoredHolds(r).Released(e.config.Catalog, r)
		}
	})
	if err := consensus.InParts(ctx, e.config.Group, releasing, ids, func(ctx context.Context, part []record.ID) error {
		_, err := e.commands.rescue.Propose(ctx, e.config.Group, &api.IDs{IDs: part})
		return err
	}); err != nil {
		return err
	}
	*noted = mark
	return nil
}
