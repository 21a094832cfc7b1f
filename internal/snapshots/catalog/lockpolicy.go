package catalog

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	// PolicyTopic holds each api.Policy under its name, as JSON.
	PolicyTopic = "policy"
	// LongestLockTopic holds one time.Duration, if the recovery kit has set it.
	LongestLockTopic = "longest-lock"

	defaultLongestLock = 3653 * 24 * time.Hour // ten years
)

// LongestLock returns the most that a new lock may last. Of values that were set apart, the least counts.
func LongestLock(r kv.Reader) time.Duration {
	if set := settings.InForce[time.Duration](r, LongestLockTopic); len(set) > 0 {
		return slices.Min(set)
	}
	return defaultLongestLock
}

// CheckLockLength refuses a length that no new lock may have.
func CheckLockLength(r kv.Reader, length time.Duration) error {
	switch longest := LongestLock(r); {
	case length <= 0:
		return rpc.Errorf(rpc.Invalid, "a lock needs a length above zero")
	case length > longest:
		return rpc.Errorf(rpc.Invalid, "this mesh allows locks of at most %s: see `meshvault policy longest-lock --help`", config.Duration(longest))
	}
	return nil
}

// policyLock returns for how long the policies lock a snapshot that this site commits, or zero.
func policyLock(r kv.Reader, s *record.Snapshot) time.Duration {
	p := readPolicies(r)
	return p.longest(func(policy settings.Change, _ []settings.Change) time.Duration { return p.lockBy(policy.Value, s) })
}

// policies are a state's retention policies, read once for all the commits of a batch.
type policies struct {
	r       kv.Reader
	changes [][]settings.Change
	decoded map[string]*api.Policy
}

func readPolicies(r kv.Reader) *policies {
	return &policies{r, settings.LastChanges(r, PolicyTopic), map[string]*api.Policy{}}
}

// presentPolicies returns the policies as the update has left them so far.
func (u *update) presentPolicies() *policies {
	if u.policies == nil {
		u.policies = readPolicies(u.tx)
	}
	return u.policies
}

// applySetting is settings.Apply.
func (u *update) applySetting(r *record.Record) bool {
	u.policies = nil
	return settings.Apply(u.tx, r)
}

// longest returns the longest lock that any policy gives, cut to the LongestLock.
// A policy may ask for more if the two were set apart. lock gets each last change of a policy, and all of them.
func (p *policies) longest(lock func(policy settings.Change, apart []settings.Change) time.Duration) (length time.Duration) {
	for _, apart := range p.changes {
		for _, policy := range apart {
			length = max(length, lock(policy, apart))
		}
	}
	if length == 0 || kv.Format(p.r) < 5 {
		return length
	}
	return min(length, LongestLock(p.r))
}

// lockBy returns for how long any value of a policy locks a snapshot.
func (p *policies) lockBy(value []byte, s *record.Snapshot) time.Duration {
	policy := p.decoded[string(value)]
	if policy == nil {
		policy = decodePolicy(value)
		p.decoded[string(value)] = policy
	}
	if s.Kind == record.KindSeal || policy.Lock() == 0 || !policy.Covers(s.Host, s.Dataset) {
		return 0
	}
	return policy.Lock()
}

// decodePolicy returns a policy that locks nothing if the value is none.
func decodePolicy(value []byte) *api.Policy {
	var p api.Policy
	if json.Unmarshal(value, &p) != nil {
		return &api.Policy{}
	}
	return &p
}

// committedAt returns the date of a snapshot's commit, which for an import is rounded up to a second.
func committedAt(s *record.Snapshot) time.Time {
	if s.ImportedAt.IsZero() {
		return s.Time
	}
	return s.LockFrom()
}
