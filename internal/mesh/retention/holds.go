package retention

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// holdTopic has an api.HostHold under its pattern and reason. One that is set and removed at sites that are apart stays.
const holdTopic = "retention/1/holds"

// Holds are those on whole hosts. No policy or limit expires their snapshots, `forget` refuses them, and a site undeletes one rather than release it.
type Holds []api.HostHold

// HoldChanges follows the holds on hosts.
var HoldChanges = settings.AnyChange(holdTopic)

// StoredHolds returns those in force.
func StoredHolds(r kv.Reader) Holds { return settings.InForce[api.HostHold](r, holdTopic) }

// On returns a hold on a snapshot's host, or nil. A bucket's seals go by themselves, and its restore points are held.
func (all Holds) On(s *record.Snapshot) *api.HostHold {
	for i := range all {
		if s.Host != "" && s.Kind != record.KindSeal && glob.Match(all[i].Hosts, s.Host) {
			return &all[i]
		}
	}
	return nil
}

// Released returns the snapshots of held hosts that this site has released and not freed: those that it still has,
// and those that it lacks and no member can undelete. One of those is saved only if a site that has it hears of the hold in time.
func (all Holds) Released(c *catalog.Catalog, r kv.Reader) (here, pastSaving []record.ID) {
	if len(all) == 0 {
		return nil, nil
	}
	for e := range c.Trash.Released(r) {
		switch {
		case all.On(&e.Snapshot) == nil:
		case e.Listed():
			here = append(here, e.ID)
		case !e.Undeletable:
			pastSaving = append(pastSaving, e.ID)
		}
	}
	return here, pastSaving
}

func (t *Retention) listHolds(ctx context.Context, _ *rpc.Empty) (*[]api.HostHold, error) {
	all := new([]api.HostHold)
	return all, t.config.Group.Read(ctx, func(r kv.Reader) error {
		*all = StoredHolds(r)
		return nil
	})
}

// holdHosts waits for a second site to hear of a new hold, as a hold on a snapshot does.
func (t *Retention) holdHosts(ctx context.Context, req *api.HostHold) (*api.Kept, error) {
	if _, err := gossip.Changing(t.config.Gossip, gossip.WithCatalog(t.config.Gossip, t.assignHold))(ctx, req); err != nil || req.Remove {
		return &api.Kept{}, err
	}
	var released []record.ID
	t.config.Group.Look(func(r kv.Reader) { _, released = Holds{*req}.Released(t.config.Catalog, r) })
	kept, err := t.config.Witness(ctx)
	if err != nil {
		return nil, err
	}
	kept.Released = released[:min(len(released), api.MaxIDs)]
	return kept, nil
}

func (t *Retention) assignHold(ctx context.Context, req *api.HostHold) (*rpc.Empty, error) {
	if err := api.CheckHostPatterns(req.Hosts); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	a := settings.Assignment{Topic: holdTopic, Name: req.Hosts + " " + req.Reason, Label: "a hold on " + req.Hosts, Retains: true}
	if !req.Remove {
		a.Value = kv.Encode(api.HostHold{Hosts: req.Hosts, Reason: req.Reason, Since: clock.Now().UTC()})
	}
	if err := t.config.Group.Read(ctx, func(r kv.Reader) error {
		switch {
		case req.Reason == "" || len(req.Reason) > api.MaxReason:
			return rpc.Errorf(rpc.Invalid, "a hold on hosts takes a --reason of up to %d bytes", api.MaxReason)
		case formats.BetweenSites(r) < 6:
			return rpc.Errorf(rpc.Conflict, "hosts can be put on hold only once every node of every site is upgraded: hold their snapshots instead")
		case req.Remove && !settings.IsAssigned(r, holdTopic, a.Name):
			return rpc.Errorf(rpc.NotFound, "there is no hold on %s for %q: see `meshvault hold --list`", req.Hosts, req.Reason)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, t.config.Gossip.Assign(ctx, a)
}
