package api

import (
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls that manage retention policies, which hold at every site. The recovery kit calls as one of the site's nodes.
var (
	ListPolicies = rpc.Method[rpc.Empty, Policies]{
		Path: "/v1/policy/list", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	SetPolicy = rpc.Method[SetPolicyRequest, rpc.Empty]{
		Path: "/v1/policy/set", Allow: rpc.Admins | rpc.SiteNodes, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	RemovePolicy = rpc.Method[PolicyName, rpc.Empty]{
		Path: "/v1/policy/remove", Allow: rpc.Admins | rpc.SiteNodes, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	SetPolicyZone = rpc.Method[PolicyName, rpc.Empty]{
		Path: "/v1/policy/zone", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	// PlanPolicies says what ApplyPolicies would do, and why.
	PlanPolicies = rpc.Method[PlanRequest, PlanResponse]{
		Path: "/v1/policy/plan", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	ApplyPolicies = rpc.Method[PlanRequest, PlanResponse]{
		Path: "/v1/policy/apply", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	TurnFloorOn = rpc.Method[FloorRequest, rpc.Empty]{
		Path: "/v1/policy/floor-on", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	// TurnFloorOff takes the site's own credentials, which the recovery kit can make and no profile has.
	TurnFloorOff = rpc.Method[FloorRequest, rpc.Empty]{
		Path: "/v1/policy/floor-off", Allow: rpc.SiteNodes, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
)

// FloorRequest turns the floor on or off for the hosts that match a pattern.
type FloorRequest struct {
	Change
	Hosts string
}

// Floor says which hosts have the floor. The first rule is for all hosts, and the last that matches one decides.
type Floor []FloorRule

// FloorRule is the state of the floor for the hosts that match a pattern.
type FloorRule struct {
	Hosts string `json:"hosts"`
	On    bool   `json:"on"`
}

// String returns the rules, as in "on for *, off for db-*".
func (f Floor) String() string {
	rules := make([]string, len(f))
	for i, rule := range f {
		if rules[i] = "off for " + rule.Hosts; rule.On {
			rules[i] = "on for " + rule.Hosts
		}
	}
	return strings.Join(rules, ", ")
}

// Period is a way to group snapshots by time. The newest of a group stands for it.
type Period string

// The periods. Under Last, each snapshot is a group of its own.
const (
	Last    Period = "last"
	Hourly  Period = "hourly"
	Daily   Period = "daily"
	Weekly  Period = "weekly"
	Monthly Period = "monthly"
	Yearly  Period = "yearly"
)

// Periods returns them all, from the shortest.
func Periods() []Period { return []Period{Last, Hourly, Daily, Weekly, Monthly, Yearly} }

// Unlimited is the count in Policy.Keep that keeps one snapshot of every period.
const Unlimited = -1

// Policy says which snapshots to keep, of each dataset that it covers.
type Policy struct {
	Name string `json:"name"`
	// Hosts, ExceptHosts and Datasets are patterns, as in a shell. No Datasets means all.
	Hosts       []string `json:"hosts"`
	ExceptHosts []string `json:"except_hosts,omitempty"`
	Datasets    []string `json:"datasets,omitempty"`
	// Keep is how many of the latest periods that have a snapshot keep one.
	Keep map[Period]int `json:"keep,omitempty"`
	// Within is for how long before the newest snapshot every period keeps one,
	// written as "2y5m7d3h".
	Within map[Period]string `json:"keep_within,omitempty"`
	// Tags keeps the snapshots that have all the tags of one of its lists.
	Tags [][]string `json:"keep_tags,omitempty"`
	// LockSeconds is for how long each new snapshot is locked. A policy that has only this expires nothing.
	LockSeconds uint32 `json:"lock_s,omitempty"`
	// DeleteAfterSeconds is the age at which every snapshot expires, whatever else keeps it but a hold or a lock.
	DeleteAfterSeconds uint32 `json:"delete_after_s,omitempty" cbor:"delete_after_s,omitzero"`
	// WithKit says that the recovery kit has set that limit. Otherwise the floor wins.
	WithKit bool `json:"with_kit,omitempty" cbor:"with_kit,omitzero"`
}

// Lock returns LockSeconds as a duration.
func (p *Policy) Lock() time.Duration { return time.Duration(p.LockSeconds) * time.Second }

// DeleteAfter returns DeleteAfterSeconds as a duration.
func (p *Policy) DeleteAfter() time.Duration {
	return time.Duration(p.DeleteAfterSeconds) * time.Second
}

// Covers reports whether the policy's patterns match a dataset.
func (p *Policy) Covers(host, dataset string) bool {
	return !record.IsSealsDataset(dataset) && matchesAny(p.Hosts, host) && !matchesAny(p.ExceptHosts, host) &&
		(len(p.Datasets) == 0 || matchesAny(p.Datasets, dataset))
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return glob.Match(pattern, name) })
}

// Policies is everything that decides retention.
type Policies struct {
	// Zone is the IANA time zone in which hours, days and weeks begin.
	Zone string `json:"zone"`
	// OtherZones were set too, at sites that were apart. A snapshot stays if it would in any of them.
	OtherZones []string `json:"other_zones,omitempty"`
	Policies   []Policy `json:"policies"`
	// Disputed names those that were changed at several sites while these were apart. Policies has each
	// version, and a snapshot stays if any keeps it. AlsoRemoved names those for which one change was a removal.
	Disputed    []string `json:"disputed,omitempty"`
	AlsoRemoved []string `json:"also_removed,omitempty"`
	Floor       Floor    `json:"floor"`
	// LongestLockSeconds is the most that a new lock may last.
	LongestLockSeconds float64 `json:"longest_lock_s"`
}

// PolicyName names a policy or a time zone.
type PolicyName struct {
	Change
	Name string
}

// SetPolicyRequest adds a policy, or replaces the one of the same name.
type SetPolicyRequest struct {
	Change
	Policy Policy
	// Force accepts patterns and tags that match nothing yet.
	Force bool
}

// PlanRequest asks about a page of datasets.
type PlanRequest struct {
	// Host and Dataset narrow the work unless they are empty.
	Host, Dataset string
	// With and Without plan as if a policy had been set or removed.
	With    *SetPolicyRequest `json:",omitempty"`
	Without string            `json:",omitempty"`
	// Retiring plans for those hosts alone, as if they were retired now and their time had then run out.
	Retiring *Retirement `json:",omitempty" cbor:",omitzero"`
	// After is empty, or the Next of the page before.
	After [2]string `json:",omitzero"`
}

// PlanResponse holds the unexpired snapshots of some datasets that a policy
// covers, newest first. Next is empty on the last page.
type PlanResponse struct {
	Verdicts []Verdict
	Next     [2]string
	// Floor is for the datasets of this page. Only PlanPolicies gives it.
	Floor FloorCost
	// ExpiringBytes estimates what only the expiring snapshots of this page hold. Only PlanPolicies gives it.
	ExpiringBytes uint64 `cbor:",omitzero"`
}

// FloorCost is what the floor keeps beyond the policies: now, and once the jobs have gone on
// as they are for a year. The bytes are estimates of compressed data, before parity.
type FloorCost struct {
	Snapshots         int    `json:"snapshots"`
	Bytes             uint64 `json:"bytes"`
	EventualSnapshots int    `json:"eventual_snapshots"`
	EventualBytes     uint64 `json:"eventual_bytes"`
}

// Add adds the cost for other datasets.
func (c *FloorCost) Add(other FloorCost) {
	c.Snapshots += other.Snapshots
	c.Bytes += other.Bytes
	c.EventualSnapshots += other.EventualSnapshots
	c.EventualBytes += other.EventualBytes
}

// Verdict is what the policies make of one snapshot.
type Verdict struct {
	Brief
	Keep    bool     `json:"keep"`
	Reasons []string `json:"reasons"`
}
