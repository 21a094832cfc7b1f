// Package placement serves the operators' commands about placement rules. What a rule means is in package members.
package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// Every host is matched against every pattern whenever a site decides on one of its snapshots.
const maxRules, maxPatterns = 200, 1000

// Service is one node's part.
type Service struct {
	Group   *consensus.Group
	Catalog *catalog.Catalog
	Gossip  *gossip.Gossip
	Chunks  *store.Reader
	// Sites returns each member's own status.
	Sites func(context.Context) []api.SiteReport
}

// Serve adds the calls to a Mux.
func (s *Service) Serve(mux *rpc.Mux) {
	askSamples.Handle(mux, s.serveSamples)
	api.ListPlacement.Handle(mux, gossip.WithCatalog(s.Gossip, s.list))
	api.PlanPlacement.Handle(mux, gossip.WithCatalog(s.Gossip, s.plan))
	api.SetPlacement.Handle(mux, gossip.Changing(s.Gossip, gossip.WithCatalog(s.Gossip, s.set)))
	api.RemovePlacement.Handle(mux, gossip.Changing(s.Gossip, gossip.WithCatalog(s.Gossip, s.remove)))
}

func (s *Service) members(r kv.Reader) []string {
	return s.Catalog.Mesh.MemberNames(r) //nolint:forbidigo // A rule may name any member.
}

func (s *Service) set(ctx context.Context, req *api.SetPlacementRequest) (*rpc.Empty, error) {
	rule := members.Rule(req.Rule)
	if err := s.Group.Read(ctx, func(r kv.Reader) error { return s.check(r, rule) }); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, s.assign(ctx, rule.Assignment())
}

func (s *Service) remove(ctx context.Context, req *api.PolicyName) (*rpc.Empty, error) {
	if err := s.Group.Read(ctx, func(r kv.Reader) error { return s.checkRemoval(r, req.Name) }); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, s.assign(ctx, members.Removal(req.Name))
}

// levelPatience is how long a change waits for the other members' records. It is made without them too.
const levelPatience = 3 * time.Second

// assign records with a change what it has heard of. By that a site can tell a host that a fence which it remembers has been lost and replaced.
func (s *Service) assign(ctx context.Context, change settings.Assignment) error {
	var others []string
	var records bool
	s.Group.Look(func(r kv.Reader) {
		others = slices.DeleteFunc(s.members(r), func(site string) bool { return site == s.Catalog.Site })
		records = formats.BetweenSites(r) >= 7
	})
	if records {
		answered := s.Gossip.Confirm(ctx, others, levelPatience)
		change.Level = !slices.ContainsFunc(others, func(site string) bool { return !answered[site] })
		s.Group.Look(func(r kv.Reader) { change.Heard = members.RulePositions(r) })
	}
	return s.Gossip.Assign(ctx, change)
}

func without(rules []members.Rule, name string) []members.Rule {
	return slices.DeleteFunc(slices.Clone(rules), func(rule members.Rule) bool { return rule.Name == name })
}

func (s *Service) checkRemoval(r kv.Reader, name string) error {
	if rules := members.Rules(r); len(without(rules, name)) == len(rules) {
		return rpc.Errorf(rpc.NotFound, "there is no placement rule %.80q; see `meshvault placement list`", name)
	}
	return nil
}

// check refuses a rule that this mesh can't follow.
func (s *Service) check(r kv.Reader, rule members.Rule) error {
	if err := trust.CheckName(rule.Name); err != nil {
		return rpc.Errorf(rpc.Invalid, "the rule's name: %w", err)
	}
	if err := api.CheckHostPatterns(rule.Hosts...); err != nil {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	}
	if rebuild.IsReplaying(r) { // It may have forgotten members and rules.
		return rebuild.StatusOf(s.Catalog.Mesh, r).Refusal()
	}
	if formats.BetweenSites(r) < 6 {
		return rpc.Errorf(rpc.Conflict, "placement rules need this release at every node of every site; `meshvault status` names those that lack it")
	}
	sites := s.members(r)
	for _, site := range slices.Concat(rule.Sites, rule.Only) {
		if !slices.Contains(sites, site) {
			return rpc.Errorf(rpc.Invalid, "the mesh has no site %.80q; its members are %s", site, strings.Join(sites, ", "))
		}
	}
	others, patterns := without(members.Rules(r), rule.Name), len(rule.Hosts)
	for _, other := range others {
		patterns += len(other.Hosts)
	}
	if len(others) >= maxRules || patterns > maxPatterns {
		return rpc.Errorf(rpc.Invalid, "that would make %d rules with %d patterns of hosts, and the limits are %d and %d", len(others)+1, patterns, maxRules, maxPatterns)
	}
	return rule.Check()
}

func (s *Service) plan(ctx context.Context, req *api.PlacementPlanRequest) (*api.PlacementPlan, error) {
	rule, plan, sites := members.Rule(req.Rule), &api.PlacementPlan{}, s.Sites(ctx)
	var found *survey
	err := s.Group.Read(ctx, func(r kv.Reader) (err error) {
		current, rules := s.Catalog.Mesh.Placement(r), without(members.Rules(r), rule.Name)
		if req.Remove {
			err = s.checkRemoval(r, rule.Name)
		} else if rule, err = complete(rule, members.Rules(r), s.members(r), sites); err == nil {
			err, rules = s.check(r, rule), append(rules, rule)
		}
		if err != nil {
			return err
		}
		slices.SortStableFunc(rules, func(a, b members.Rule) int { return cmp.Compare(a.Name, b.Name) })
		proposed := current.Under(rules...)
		plan.Rule, plan.Keepers, plan.Warnings = api.PlacementRule(rule), keepersOf(current, rule), s.warnings(r, current, proposed, rule)
		if req.Figures {
			found = s.survey(r, proposed, sites)
		}
		return nil
	})
	if found != nil {
		s.addFigures(ctx, found, plan)
	}
	return plan, err
}

// keepersOf returns those that a rule gives a host which no other covers.
func keepersOf(p members.Placement, rule members.Rule) []string {
	rule.Name, rule.Hosts = members.DefaultRule, nil
	return append([]string{}, p.Under(rule).Keepers("")...)
}

// complete fills in the defaults, and adds the default rule's sites inside the fence to the list: first those that
// the rule of that name has already, so that repeating a command moves nothing, and then the emptiest.
func complete(rule members.Rule, rules []members.Rule, all []string, sites []api.SiteReport) (members.Rule, error) {
	named := len(rule.Sites)
	rule.Copies, rule.Recent = cmp.Or(rule.Copies, named), cmp.Or(rule.Recent, 1)
	if rule.Copies < named {
		return rule, rpc.Errorf(rpc.Invalid, "--copies must be at least %d, one for each of --sites", named)
	}
	var earlier, defaults []string
	for _, other := range rules {
		if other.Name == rule.Name {
			earlier = append(earlier, keepersOf(members.PlacementAmong(all...), other)...)
		}
		if other.Name == members.DefaultRule {
			defaults = append(defaults, other.Sites...)
		}
	}
	free := map[string]int64{}
	for _, site := range sites {
		if site.Status != nil {
			free[site.Name] = site.Status.Storage.FreeBytes
		}
	}
	more := slices.DeleteFunc(slices.Clone(all), func(site string) bool {
		return rule.Name == members.DefaultRule || slices.Contains(rule.Sites, site) ||
			defaults != nil && !slices.Contains(defaults, site) || len(rule.Only) > 0 && !slices.Contains(rule.Only, site)
	})
	slices.SortStableFunc(more, func(a, b string) int { return cmp.Compare(free[b], free[a]) })
	isNew := func(site string) bool { return !slices.Contains(earlier, site) }
	kept := slices.DeleteFunc(slices.Clone(more), isNew)
	rule.Sites = slices.Concat(rule.Sites, kept, slices.DeleteFunc(more, func(site string) bool { return !isNew(site) }))
	if rule.Copies > len(rule.Sites) {
		return rule, rpc.Errorf(rpc.Invalid, "the rule asks for %d copies, but only %s can keep them; name more with --sites", rule.Copies, strings.Join(rule.Sites, ", "))
	}
	return rule, nil
}

// warnings names what an operator may not have meant.
func (s *Service) warnings(r kv.Reader, current, proposed members.Placement, rule members.Rule) (warnings []string) {
	var covered, overlapped, short, single, unfenced []string
	for host := range s.Catalog.Snapshots.Hosts(r) {
		was, is := current.Of(host), proposed.Of(host)
		if slices.Contains(is.Rules, rule.Name) {
			if covered = append(covered, host); len(is.Rules) > 1 {
				overlapped = append(overlapped, host)
			}
		}
		switch {
		case was.Enough() && !is.Enough():
			short = append(short, host)
		case len(was.Keepers) > 1 && len(is.Keepers) == 1:
			single = append(single, host)
		}
		if slices.ContainsFunc(s.members(r), func(site string) bool { return is.Allows(site) && !was.Allows(site) }) {
			unfenced = append(unfenced, host)
		}
	}
	warn := func(hosts []string, what string) {
		if len(hosts) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s, such as %s: %s", text.Count(len(hosts), "host"), hosts[0], what))
		}
	}
	warn(short, "the rules together leave fewer keepers than they ask for, so no site drops a copy")
	warn(unfenced, "sites that were outside the fence may now have the data")
	warn(single, "only one site keeps the backups, so they are lost with it")
	warn(overlapped, "another rule counts too, so the keepers of both keep the backups")
	if len(covered) == 0 && len(rule.Hosts) > 0 {
		warnings = append(warnings, "no host that matches "+strings.Join(rule.Hosts, " or ")+" has a snapshot yet")
	}
	return warnings
}
