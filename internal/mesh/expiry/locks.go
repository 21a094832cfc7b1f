package expiry

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// locking is an api.LockRequest as the site's log has it.
type locking struct {
	IDs  []record.ID
	Lock record.Lock
}

func (e *Expiry) lock(ctx context.Context, req *api.LockRequest) (*api.Locked, error) {
	if err := e.prepare(ctx, req.IDs, true); err != nil {
		return nil, err
	}
	now, _ := e.config.Clock.Source()
	lock := record.NewLock(now, req.For)
	if _, err := e.commands.lock.Propose(ctx, e.config.Group, &locking{req.IDs, *lock}); err != nil {
		return nil, err
	}
	ends := make([]int64, len(req.IDs))
	err := e.config.Group.Read(ctx, func(r kv.Reader) error {
		for i, id := range req.IDs {
			entry, _ := e.config.Catalog.Snapshots.Lookup(r, id)
			ends[i] = max(lock.UntilMillis, entry.LockedUntil.UnixMilli())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	kept, err := e.confirm(ctx, req.IDs)
	if err != nil {
		return nil, err
	}
	return &api.Locked{Kept: *kept, Until: time.UnixMilli(slices.Min(ends)).UTC()}, nil
}

// advanceLocks starts and ends a batch of the locks that are due, and returns how long no more will be.
func (e *Expiry) advanceLocks(ctx context.Context) (idle time.Duration, err error) {
	var now catalog.LockTime
	e.config.Group.Look(func(r kv.Reader) {
		now.Version = ledger.Version(r)
		reading, notLeading := e.config.Clock.Now()
		now.Running, now.Clock = reading.Running, reading.Clock
		idle, err = e.config.Catalog.Lives.UntilLocksAreDue(r, now), notLeading
	})
	if err == nil && idle == 0 {
		_, err = e.commands.advanceLocks.Propose(ctx, e.config.Group, &now)
	}
	return idle, err
}
