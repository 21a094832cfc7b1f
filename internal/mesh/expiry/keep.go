package expiry

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/wait"
)

// witnessTime is how long an undelete or a hold waits for a second site to hear of it.
const witnessTime = 8 * time.Second

// keeper serves an undelete or a hold.
func (e *Expiry) keeper(command consensus.Command[api.IDs, rpc.Empty]) func(context.Context, *api.IDs) (*api.Kept, error) {
	return func(ctx context.Context, req *api.IDs) (*api.Kept, error) {
		if _, err := e.proposer(command, true)(ctx, req); err != nil {
			return nil, err
		}
		return e.confirm(ctx, req.IDs)
	}
}

// hold also undeletes what was in the trash, for sites with release 0.4. Their policies would otherwise give it no reprieve.
func hold(c *catalog.Catalog, tx kv.Tx, reason string, ids []record.ID) error {
	trashed := matching(c, tx, ids, func(entry *catalog.Entry) bool { return entry.Expired() })
	if err := c.Lives.HoldFor(tx, reason, ids...); err != nil || len(trashed) == 0 || formats.BetweenSites(tx) >= 5 {
		return err
	}
	return c.Lives.Undelete(tx, trashed...)
}

func (e *Expiry) unhold(ctx context.Context, req *api.IDs) (*api.Unheld, error) {
	c, resp := e.config.Catalog, &api.Unheld{}
	if err := e.config.Group.Read(ctx, func(r kv.Reader) error {
		meant := req.Reason
		if kv.Format(r) < 7 { // No hold has a reason yet.
			meant = ""
		}
		resp.NotHeld = matching(c, r, req.IDs, func(entry *catalog.Entry) bool {
			reasons := c.Lives.HeldFor(r, entry)
			others := slices.DeleteFunc(slices.Clone(reasons), func(reason string) bool { return reason == meant })
			if len(others) > 0 {
				resp.StillHeld, resp.HeldFor = append(resp.StillHeld, entry.ID), append(resp.HeldFor, others...)
			}
			return len(others) == len(reasons)
		})
		if meant != req.Reason && len(resp.NotHeld) < len(req.IDs) {
			return rpc.Errorf(rpc.Conflict, "site %s tells holds apart by their reasons only once all its nodes are upgraded; "+
				"without --reason, every hold on these snapshots is removed", c.Site)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	slices.Sort(resp.HeldFor)
	resp.HeldFor = slices.Compact(resp.HeldFor)
	_, err := e.proposer(e.commands.unhold, false)(ctx, req)
	return resp, err
}

// Witness waits for a second site, without which a change would be lost with this one.
func (e *Expiry) Witness(ctx context.Context) (*api.Kept, error) {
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
	return kept, nil
}

// confirm is Witness for a change that keeps some snapshots.
func (e *Expiry) confirm(ctx context.Context, ids []record.ID) (*api.Kept, error) {
	kept, err := e.Witness(ctx)
	if err != nil {
		return nil, err
	}
	if kept.Lost, err = e.awaitCopies(ctx, ids); err != nil || len(kept.Lost) == 0 {
		return kept, err
	}
	outsiders, err := e.outsiders(ctx)
	if err != nil {
		return nil, err
	}
	kept.Coming, err = e.those(ctx, kept.Lost, func(entry *catalog.Entry) bool { return heldByAny(entry, outsiders) })
	kept.Lost = slices.DeleteFunc(kept.Lost, func(id record.ID) bool { return slices.Contains(kept.Coming, id) })
	return kept, err
}

// awaitCopies returns those of the snapshots that no member has. It waits a little, since machines that have just returned may be about to offer them.
func (e *Expiry) awaitCopies(ctx context.Context, ids []record.ID) (lost []record.ID, err error) {
	for deadline := time.Now().Add(syncTime); ; {
		changed := e.config.Group.Changed()
		lost, err = e.those(ctx, ids, (*catalog.Entry).Lost)
		if err != nil || len(lost) == 0 || !time.Now().Before(deadline) || !wait.Nap(ctx, time.Until(deadline), changed) {
			return lost, err
		}
	}
}

// outsiders returns the holders that are no members, and from which the sites fetch.
func (e *Expiry) outsiders(ctx context.Context) (names []string, err error) {
	contacts, err := e.config.Gossip.LeaderContacts(ctx)
	e.config.Group.Look(func(r kv.Reader) {
		for _, f := range machines.Formers(r) {
			names = append(names, f.Name())
		}
		retired := members.Retired(r)
		for _, contact := range contacts {
			if contact.Up && retired[contact.Site] {
				names = append(names, contact.Site)
			}
		}
	})
	return names, err
}

// those returns the known snapshots among some that match.
func (e *Expiry) those(ctx context.Context, ids []record.ID, match func(*catalog.Entry) bool) (found []record.ID, err error) {
	err = e.config.Group.Read(ctx, func(r kv.Reader) error {
		found = matching(e.config.Catalog, r, ids, match)
		return nil
	})
	return found, err
}

func matching(c *catalog.Catalog, r kv.Reader, ids []record.ID, match func(*catalog.Entry) bool) []record.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id record.ID) bool {
		entry, known := c.Snapshots.Lookup(r, id)
		return !known || !match(&entry)
	})
}
