package retention

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/snapshots/detect"
)

// The catalog holds each policy under its name, as JSON, and the zone's name.
const (
	policyTopic = catalog.PolicyTopic
	zoneTopic   = "policy-zone"
)

// stored returns the policies and their zone. A policy with a field that this
// version doesn't know is an error, since that field may keep snapshots.
func stored(r kv.Reader) (*api.Policies, error) {
	all := &api.Policies{Zone: "UTC", Policies: []api.Policy{}, Floor: storedFloor(r), LongestLockSeconds: catalog.LongestLock(r).Seconds()}
	for _, zone := range settings.Assigned(r, zoneTopic) {
		all.Zone = string(zone.Values[0])
		for _, other := range zone.Values[1:] {
			all.OtherZones = append(all.OtherZones, string(other))
		}
	}
	for _, v := range settings.Assigned(r, policyTopic) {
		if v.Disputed() {
			all.Disputed = append(all.Disputed, v.Name)
		}
		if v.Removed {
			all.AlsoRemoved = append(all.AlsoRemoved, v.Name)
		}
		for _, value := range v.Values {
			var p api.Policy
			decoder := json.NewDecoder(bytes.NewReader(value))
			decoder.DisallowUnknownFields()
			if err := decoder.Decode(&p); err != nil {
				return nil, rpc.Errorf(rpc.Conflict, "policy %q is from a newer version: upgrade this site, or remove it: %w", v.Name, err)
			}
			all.Policies = append(all.Policies, p)
		}
	}
	return all, nil
}

// Covered returns a test of whether some policy covers a dataset.
func Covered(r kv.Reader) func(catalog.DatasetName) bool {
	all, err := stored(r)
	return func(name catalog.DatasetName) bool {
		return err == nil && slices.ContainsFunc(all.Policies, func(p api.Policy) bool { return (&policy{Policy: p}).covers(name) })
	}
}

// planner returns a planner for the stored policies, as the request amends them.
func (t *Retention) planner(r kv.Reader, req *api.PlanRequest, now time.Time) (*planner, error) {
	all, err := stored(r)
	if err != nil {
		return nil, err
	}
	p := &planner{placed: t.config.Catalog.Mesh.Placement(r), floor: all.Floor, now: now, elapsed: t.config.Catalog.Trash.Elapsed(r)}
	if p.register = t.config.Register; req.Retiring != nil {
		if err := p.asIfRetired(r, req.Retiring); err != nil {
			return nil, err
		}
	}
	p.holds, p.byDates = StoredHolds(r), req.With != nil || req.Without != "" || req.Retiring != nil
	p.upgrading = !detect.MayReopen(r)
	p.full = slices.DeleteFunc(p.placed.AllKeepers(), func(site string) bool { return !catalog.IsFull(r, site) })
	for _, name := range append([]string{all.Zone}, all.OtherZones...) {
		zone, err := clock.Zone(name)
		if err != nil {
			return nil, err
		}
		p.zones = append(p.zones, zone)
	}
	if req.Without != "" {
		if err := t.exists(r, req.Without); err != nil {
			return nil, err
		}
	}
	amended := func(name string) bool { return name == req.Without || req.With != nil && name == req.With.Policy.Name }
	all.Policies = slices.DeleteFunc(all.Policies, func(old api.Policy) bool { return amended(old.Name) })
	p.removed = slices.DeleteFunc(all.AlsoRemoved, amended)
	p.stalls = slices.DeleteFunc(storedStalls(r), func(s stall) bool {
		return s.kit.Policy == nil && req.Retiring != nil || s.kit.Policy != nil && amended(s.kit.Policy.Name)
	})
	if req.With != nil {
		all.Policies = append(all.Policies, req.With.Policy)
		if req.After == [2]string{} {
			if err := t.vet(r, req.With); err != nil {
				return nil, err
			}
		}
	}
	for _, source := range all.Policies {
		compiled, err := compile(source)
		if err != nil {
			return nil, err
		}
		p.policies = append(p.policies, compiled)
	}
	p.policies = append(p.policies, defaultPolicy)
	return p, nil
}

// vet refuses a policy that is malformed, or has a pattern or tag that matches
// nothing. A mistyped one would leave unprotected what it was meant to keep.
func (t *Retention) vet(r kv.Reader, req *api.SetPolicyRequest) error {
	p, err := compile(req.Policy)
	if err == nil && p.LockSeconds > 0 {
		err = catalog.CheckLockLength(r, p.Lock())
	}
	if err == nil && p.DeleteAfterSeconds > 0 {
		err = checkLimit(r, p.DeleteAfter(), p.WithKit)
	}
	if err != nil || req.Force {
		return err
	}
	c := t.config.Catalog
	hosts, datasets, tags := slices.Concat(p.Hosts, p.ExceptHosts), slices.Clone(p.Datasets), slices.Clone(p.Tags)
	hosts = slices.DeleteFunc(hosts, func(pattern string) bool { return pattern == "*" })
	for name := range c.Snapshots.Datasets(r, catalog.DatasetName{}) {
		hosts = slices.DeleteFunc(hosts, func(pattern string) bool { return glob.Match(pattern, name.Host) })
		if !p.Covers(name.Host, name.Dataset) {
			continue
		}
		datasets = slices.DeleteFunc(datasets, func(pattern string) bool { return glob.Match(pattern, name.Dataset) })
		for e := range c.Snapshots.Dataset(r, name.Host, name.Dataset) {
			if tags = slices.DeleteFunc(tags, func(list []string) bool { return hasAll(e.Snapshot.Tags, list) }); len(tags) == 0 {
				break
			}
		}
	}
	const advice = ": check the spelling, or add --force if it is yet to come"
	switch {
	case len(hosts) > 0:
		return rpc.Errorf(rpc.Invalid, "no host with a snapshot matches %q"+advice, hosts[0])
	case len(datasets) > 0:
		return rpc.Errorf(rpc.Invalid, "no dataset of these hosts matches %q"+advice, datasets[0])
	case len(tags) > 0:
		return rpc.Errorf(rpc.Invalid, "no snapshot of these datasets has the tag %q"+advice, strings.Join(tags[0], ","))
	}
	return nil
}

func (t *Retention) exists(r kv.Reader, name string) error {
	if !settings.IsAssigned(r, policyTopic, name) {
		return rpc.Errorf(rpc.NotFound, "there is no policy %.80q: see `meshvault policy list`", name)
	}
	return nil
}

func (t *Retention) list(ctx context.Context, _ *rpc.Empty) (all *api.Policies, err error) {
	err = t.config.Group.Read(ctx, func(r kv.Reader) error {
		all, err = stored(r)
		return err
	})
	return all, err
}

func (t *Retention) set(ctx context.Context, req *api.SetPolicyRequest) (*rpc.Empty, error) {
	if err := checkKit(ctx, req.Policy.WithKit); err != nil {
		return nil, err
	}
	return t.assign(ctx, req.Policy.Name, &req.Policy, func(r kv.Reader) error { return t.vet(r, req) })
}

func (t *Retention) remove(ctx context.Context, req *api.PolicyName) (*rpc.Empty, error) {
	return t.assign(ctx, req.Name, nil, func(r kv.Reader) error { return t.exists(r, req.Name) })
}

// assign sets a policy, or with a nil next removes it, unless check refuses that.
func (t *Retention) assign(ctx context.Context, name string, next *api.Policy, check func(kv.Reader) error) (_ *rpc.Empty, err error) {
	a := settings.Assignment{Topic: policyTopic, Name: name, Label: "policy " + name, Try: gossip.TryOf(ctx), Retains: true}
	if next != nil {
		if a.Value, err = json.Marshal(next); err != nil {
			return nil, err
		}
	}
	var notes []settings.Assignment
	if err := t.config.Group.Read(ctx, func(r kv.Reader) error {
		if err := check(r); err != nil {
			return err
		}
		a.Causal, a.CausalOnly = kv.Format(r) >= 6, formats.BetweenSites(r) >= 6
		if next != nil && next.WithKit {
			a.Heard = positionsOf(storedLifts(r))
		}
		if byKit(ctx) {
			return nil
		}
		notes = notesOf(r, a.Try, liftOfPolicy(r, name, next))
		return t.checkUncovering(r, name, next)
	}); err != nil {
		return nil, err
	}
	if next != nil && next.Lock() > 0 { // The site notes its running time with the start of a lock.
		t.tick(ctx)
	}
	if t.config.Group.Format() >= 5 { // A site with an earlier release ignores the date.
		a.Date = clock.Now().UnixMilli()
	}
	if len(notes) > 0 {
		return retireCommand(t.config.Catalog).Propose(ctx, t.config.Group, &retiring{Assignments: append([]settings.Assignment{a}, notes...)})
	}
	return &rpc.Empty{}, t.config.Gossip.Assign(ctx, a)
}

func (t *Retention) setZone(ctx context.Context, req *api.PolicyName) (*rpc.Empty, error) {
	if _, err := clock.Zone(req.Name); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	return &rpc.Empty{}, t.config.Gossip.Assign(ctx, settings.Assignment{Topic: zoneTopic, Value: []byte(req.Name), Label: "the policies' time zone", Retains: true})
}
