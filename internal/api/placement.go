package api

import (
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls about placement rules, which say which sites keep which hosts.
var (
	ListPlacement = rpc.Method[PlacementRequest, []PlacementState]{
		Path: "/v1/placement/list", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	// PlanPlacement completes a rule's list of sites, and says what setting it would do.
	PlanPlacement = rpc.Method[PlacementPlanRequest, PlacementPlan]{
		Path: "/v1/placement/plan", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	// SetPlacement and RemovePlacement take the site's own credentials, which the recovery kit can make and no profile has.
	SetPlacement = rpc.Method[SetPlacementRequest, rpc.Empty]{
		Path: "/v1/placement/set", Allow: rpc.SiteNodes, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	RemovePlacement = rpc.Method[PolicyName, rpc.Empty]{
		Path: "/v1/placement/remove", Allow: rpc.SiteNodes, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
)

// PlacementRule is a members.Rule.
type PlacementRule struct {
	Name   string   `json:"name"`
	Hosts  []string `json:"hosts"`
	Sites  []string `json:"sites"`
	Copies int      `json:"copies"`
	Only   []string `json:"only"`
	Recent int      `json:"recent"`
}

// WithoutNulls returns the rule with lists that JSON shows as arrays.
func (r PlacementRule) WithoutNulls() PlacementRule {
	r.Hosts, r.Only = append([]string{}, r.Hosts...), append([]string{}, r.Only...)
	r.Sites = slices.Clone(r.Sites)
	return r
}

// SetPlacementRequest adds a rule, or replaces the one of the same name.
type SetPlacementRequest struct {
	Change
	Rule PlacementRule
}

// PlacementRequest asks for the rules that count for a host, or for all if Host is empty.
type PlacementRequest struct{ Host string }

// PlacementState is a rule, and how far the sites have come with it.
type PlacementState struct {
	PlacementRule
	// Keepers are those that the rule gives by itself, or those of the host that was asked about.
	Keepers []string `json:"keepers"`
	// Unaware are the members that have not acknowledged the rule.
	Unaware []string `json:"unaware"`
	// Missing counts the snapshots that each keeper lacks, and Surplus those that each other site has yet to drop.
	Missing map[string]int `json:"missing"`
	Surplus map[string]int `json:"surplus"`
}

// PlacementPlanRequest has a rule as an operator gave it, or only the name of one to remove.
type PlacementPlanRequest struct {
	Rule   PlacementRule
	Remove bool
	// Figures asks for PlacementPlan.Sites, which takes a reading of the whole catalog.
	Figures bool
}

// PlacementPlan is what a change of the rules would do.
type PlacementPlan struct {
	Rule     PlacementRule
	Keepers  []string
	Sites    []PlacementFigures
	Warnings []string
}

// PlacementFigures are estimates for one site. FetchBytes and DropBytes are of compressed data, before parity.
type PlacementFigures struct {
	Site       string `json:"site"`
	FetchBytes uint64 `json:"fetch_bytes"`
	DropBytes  uint64 `json:"drop_bytes"`
	// NightlyBytes is what the site would fetch in a night like the last.
	NightlyBytes uint64 `json:"nightly_bytes"`
	// NightSeconds is the least time in which its links can carry that. It is nil if they have yet to show their speed.
	NightSeconds *float64 `json:"night_s"`
}

// PlacementStatus is what the rules leave to be done about at one site.
type PlacementStatus struct {
	// TooFewKeepers counts the hosts that have fewer keepers than their rules ask for.
	TooFewKeepers int `json:"too_few_keepers" cbor:"too_few_keepers,omitzero"`
	// Misplaced counts the snapshots that the site lists although it is outside their fence. MisplacedIn has their hosts and datasets.
	Misplaced   int64       `json:"misplaced" cbor:"misplaced,omitzero"`
	MisplacedIn [][2]string `json:"-" cbor:"misplaced_in,omitzero"`
}
