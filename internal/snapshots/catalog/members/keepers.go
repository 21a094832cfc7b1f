package members

import (
	"reflect"
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// Placement says which sites keep a host's snapshots and buckets. Code about data asks it, and not for the
// members, which the linter enforces. Without rules, every member keeps every host.
type Placement struct {
	sites []string
	rules []Rule
}

// Share is what the rules say of one host. The caller may change its slices.
type Share struct {
	// Keepers are the members that keep the host's data, by name.
	Keepers []string
	// Copies is how many keepers the host should have. Fences and retirements may leave it fewer.
	Copies int
	// Fence, if the host is Fenced, has the only sites that may have its data, by name. It may be empty.
	Fenced bool
	Fence  []string
	// Recent is how many of each job's newest snapshots a site that is no keeper keeps, if it took them.
	Recent int
	// Rules names those that count for the host, in order. It is empty if none does.
	Rules []string
}

// Keeps reports whether a site is one of the Keepers.
func (s Share) Keeps(site string) bool { return slices.Contains(s.Keepers, site) }

// Allows reports whether a site may have the host's data.
func (s Share) Allows(site string) bool { return !s.Fenced || slices.Contains(s.Fence, site) }

// Enough reports whether the keepers are as many as the rules ask for.
func (s Share) Enough() bool { return len(s.Keepers) >= max(s.Copies, 1) }

// PlacementAmong returns the placement without rules in a mesh of these members, which are in order.
func PlacementAmong(sites ...string) Placement { return Placement{sites: sites} }

// Under returns the placement of the same members under other rules, which are in order of name.
func (p Placement) Under(rules ...Rule) Placement { return Placement{p.sites, rules} }

// Placement reads the placement, for a caller that asks about many hosts.
func (mesh Mesh) Placement(r kv.Reader) Placement { return Placement{mesh.MemberNames(r), Rules(r)} }

// RecordedPlacement is the placement without the node's configuration, which is all that a command may go by.
func RecordedPlacement(r kv.Reader) Placement { return Placement{Unretired(AllRecorded(r)), Rules(r)} }

// Of returns a host's share. Rules that overlap, or were set apart, all count: their fences intersect,
// each one's sites are cut to that, their keepers unite, and the largest numbers win.
func (p Placement) Of(host string) Share {
	var rules []Rule
	for _, rule := range p.rules {
		if rule.covers(host) {
			rules = append(rules, rule)
		}
	}
	if len(rules) == 0 {
		rules = p.defaults()
	}
	return p.merge(rules)
}

func (p Placement) defaults() []Rule {
	return slices.DeleteFunc(slices.Clone(p.rules), func(rule Rule) bool { return rule.Name != DefaultRule })
}

func (p Placement) merge(rules []Rule) Share {
	if len(rules) == 0 {
		return Share{Keepers: slices.Clone(p.sites), Copies: len(p.sites), Recent: 1}
	}
	var s Share
	for _, rule := range rules {
		s.Copies, s.Recent, s.Rules = max(s.Copies, rule.Copies), max(s.Recent, rule.Recent), append(s.Rules, rule.Name)
		if len(rule.Only) > 0 {
			s.Fence, s.Fenced = sorted(slices.DeleteFunc(slices.Clone(rule.Only), func(site string) bool { return !s.Allows(site) })), true
		}
	}
	for _, rule := range rules {
		able := slices.DeleteFunc(slices.Clone(rule.Sites), func(site string) bool { return !s.Allows(site) || !slices.Contains(p.sites, site) })
		s.Keepers = append(s.Keepers, able[:min(rule.Copies, len(able))]...)
	}
	s.Keepers, s.Rules = sorted(s.Keepers), slices.Compact(s.Rules)
	return s
}

func sorted(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// Ruled reports whether there is any rule.
func (p Placement) Ruled() bool { return len(p.rules) > 0 }

// Keepers returns the sites that keep a host's data, by name. The caller may change the slice.
func (mesh Mesh) Keepers(r kv.Reader, host string) []string { return mesh.Placement(r).Keepers(host) }

// Keepers returns the sites that keep a host's data, by name. The caller may change the slice.
func (p Placement) Keepers(host string) []string { return p.Of(host).Keepers }

// AllKeepers returns the sites that may keep some host's data, by name. The caller may change the slice.
// Since a fence of one rule can make a keeper of a site that stands by in another, it has those too if there is any fence.
func (p Placement) AllKeepers() []string {
	all := p.merge(p.defaults()).Keepers
	fenced := slices.ContainsFunc(p.rules, func(rule Rule) bool { return len(rule.Only) > 0 })
	for _, rule := range p.rules {
		if fenced {
			rule.Copies = len(rule.Sites)
		}
		all = append(all, p.merge([]Rule{rule}).Keepers...)
	}
	return sorted(all)
}

// Equal reports whether both have the same members and rules.
func (p Placement) Equal(other Placement) bool {
	return slices.Equal(p.sites, other.sites) && slices.EqualFunc(p.rules, other.rules, func(a, b Rule) bool { return reflect.DeepEqual(a, b) })
}
