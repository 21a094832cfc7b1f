package expiry

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// witnessTime is how long an undelete or a hold waits for a second site to hear of it.
const witnessTime = 8 * time.Second

func (e *Expiry) undelete(ctx context.Context, req *api.IDs) (*api.Kept, error) {
	if _, err := e.proposer(e.commands.undelete, true)(ctx, req); err != nil {
		return nil, err
	}
	return e.confirm(ctx, req.IDs)
}

// hold also undeletes what was in the trash, so that policies leave that alone for a while after the hold.
func (e *Expiry) hold(ctx context.Context, req *api.IDs) (*api.Kept, error) {
	trashed, err := e.those(ctx, req.IDs, func(entry *catalog.Entry) bool { return entry.Expired })
	if err == nil {
		_, err = e.proposer(e.commands.hold, true)(ctx, req)
	}
	if err == nil && len(trashed) > 0 {
		_, err = e.commands.undelete.Propose(ctx, e.config.Group, &api.IDs{IDs: trashed})
	}
	if err != nil {
		return nil, err
	}
	return e.confirm(ctx, trashed)
}

func (e *Expiry) unhold(ctx context.Context, req *api.IDs) (*api.Unheld, error) {
	notHeld, err := e.those(ctx, req.IDs, func(entry *catalog.Entry) bool { return !entry.Held })
	if err == nil {
		_, err = e.proposer(e.commands.unhold, false)(ctx, req)
	}
	return &api.Unheld{NotHeld: notHeld}, err
}

// confirm waits for a second site, without which the change would be lost with this one.
func (e *Expiry) confirm(ctx context.Context, undeleted []record.ID) (*api.Kept, error) {
	members, err := e.members(ctx)
	if err != nil {
		return nil, err
	}
	kept := &api.Kept{}
	if others := slices.DeleteFunc(members, func(site string) bool { return site == e.config.Catalog.Site }); len(others) > 0 {
		waiting, cancel := context.WithTimeout(ctx, witnessTime)
		defer cancel()
		kept.Alone = !e.config.Gossip.AwaitWitness(waiting, others)
	}
	kept.Lost, err = e.those(ctx, undeleted, (*catalog.Entry).Lost)
	return kept, err
}

// those returns the known snapshots among some that match.
func (e *Expiry) those(ctx context.Context, ids []record.ID, match func(*catalog.Entry) bool) (found []record.ID, err error) {
	err = e.config.Group.Read(ctx, func(r kv.Reader) error {
		found = slices.DeleteFunc(slices.Clone(ids), func(id record.ID) bool {
			entry, known := e.config.Catalog.Lookup(r, id)
			return !known || !match(&entry)
		})
		return nil
	})
	return found, err
}
