package members

import (
	"encoding/json"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	// PlacementTopic holds each Rule under its name, as JSON. A site assigns one only once it uses format 6 between sites.
	PlacementTopic = "placement/1"
	// DefaultRule names the rule for the hosts that no other covers.
	DefaultRule = "default"
)

// Rule says which sites keep some hosts' snapshots and buckets. Only Placement acts on one.
type Rule struct {
	Name string `json:"name"`
	// Hosts are patterns. The DefaultRule has none.
	Hosts []string `json:"hosts,omitempty"`
	// Sites are in order of preference. The first Copies members are the keepers, and the rest stand by for a retirement.
	Sites  []string `json:"sites"`
	Copies int      `json:"copies"`
	// Only, unless it is empty, is the fence: the only sites that may have the hosts' data.
	Only []string `json:"only,omitempty"`
	// Recent is how many of each job's newest snapshots a site that is no keeper keeps, if it took them.
	Recent int `json:"recent"`
}

// Check refuses a rule that makes no sense in any mesh.
func (rule Rule) Check() error {
	for _, pattern := range rule.Hosts {
		if _, err := glob.Compile(pattern); err != nil {
			return rpc.Errorf(rpc.Invalid, "%w", err)
		}
	}
	for i, site := range rule.Sites {
		if slices.Contains(rule.Sites[:i], site) {
			return rpc.Errorf(rpc.Invalid, "the rule names site %.80q twice", site)
		}
		if len(rule.Only) > 0 && !slices.Contains(rule.Only, site) {
			return rpc.Errorf(rpc.Invalid, "site %.80q can't keep these hosts, since --only leaves it out", site)
		}
	}
	switch {
	case rule.Name == "":
		return rpc.Errorf(rpc.Invalid, "a rule needs a name")
	case rule.Name == DefaultRule && len(rule.Hosts) > 0:
		return rpc.Errorf(rpc.Invalid, "the default rule is for the hosts that no other covers, and takes no --host")
	case rule.Name != DefaultRule && len(rule.Hosts) == 0:
		return rpc.Errorf(rpc.Invalid, "a rule needs --host, unless it is named %q", DefaultRule)
	case rule.Copies < 1 || rule.Copies > len(rule.Sites):
		return rpc.Errorf(rpc.Invalid, "the rule asks for %d copies at %d sites", rule.Copies, len(rule.Sites))
	case rule.Recent < 1:
		return rpc.Errorf(rpc.Invalid, "--recent must be at least 1")
	}
	return nil
}

func (rule Rule) covers(host string) bool {
	return slices.ContainsFunc(rule.Hosts, func(pattern string) bool { return glob.Match(pattern, host) })
}

// Assignment returns the change that sets the rule. The caller fills in its Try.
func (rule Rule) Assignment() settings.Assignment {
	a := Removal(rule.Name)
	a.Value, _ = json.Marshal(rule) // Strings and numbers can't fail.
	return a
}

// Removal returns the change that removes a rule. The caller fills in its Try.
// A rule says which site applies the policies, so the expiries that a change has not heard of are judged again.
func Removal(name string) settings.Assignment {
	return settings.Assignment{Topic: PlacementTopic, Name: name, Label: "placement rule " + name, Retains: true}
}

// Rules returns the rules in force, by name. A name that was set at sites that were apart comes once for each value.
func Rules(r kv.Reader) (rules []Rule) {
	if kv.Format(r) < 6 {
		return nil
	}
	for _, versions := range settings.Assigned(r, PlacementTopic) {
		for _, value := range versions.Values {
			var rule Rule
			if json.Unmarshal(value, &rule) == nil && rule.Check() == nil { // Nonsense has no effect, at any site.
				rules = append(rules, rule)
			}
		}
	}
	return rules
}

// RulePositions covers the records of the changes to rules that none has replaced, including the removals, and all that their authors had Heard.
func RulePositions(r kv.Reader) record.Vector {
	positions := record.Vector{}
	for _, changes := range settings.LastChanges(r, PlacementTopic) {
		for _, c := range changes {
			positions.Merge(c.Heard)
			positions[c.At.Log] = max(positions[c.At.Log], c.At.Seq)
		}
	}
	return positions
}

// Fencing returns the names of the rules that give a host its fence.
func Fencing(r kv.Reader, host string) (names []string) {
	rules := Rules(r)
	counting := Placement{rules: rules}.Of(host).Rules
	for _, rule := range rules {
		if len(rule.Only) > 0 && slices.Contains(counting, rule.Name) {
			names = append(names, rule.Name)
		}
	}
	return slices.Compact(names)
}

// ChangedSince reports whether a rule has a change that some RulePositions do not cover, and that was made in the knowledge of all that
// the members had. Those of the positions that this site lacks were then lost before that change.
func ChangedSince(r kv.Reader, name string, positions record.Vector) bool {
	return slices.ContainsFunc(settings.VersionsOf(r, PlacementTopic, name).All(), func(c settings.Change) bool {
		return c.Level && positions[c.At.Log] < c.At.Seq
	})
}
