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
	return longestOfPolicies(r, func(policy settings.Change, _ []settings.Change) time.Duration { return lockBy(policy.Value, s) })
}

// longestOfPolicies returns the longest lock that any policy gives, cut to the LongestLock.
// A policy may ask for more if the two were set apart. lock gets each last change of a policy, and all of them.
func longestOfPolicies(r kv.Reader, lock func(policy settings.Change, apart []settings.Change) time.Duration) (length time.Duration) {
	for _, apart := range settings.LastChanges(r, PolicyTopic) {
		for _, policy := range apart {
			length = max(length, lock(policy, apart))
		}
	}
	if length == 0 || kv.Format(r) < 5 {
		return length
	}
	return min(length, LongestLock(r))
}

func lockBy(policy []byte, s *record.Snapshot) time.Duration {
	p := decodePolicy(policy)
	if s.Kind == record.KindSeal || !p.Covers(s.Host, s.Dataset) {
		return 0
	}
	return p.Lock()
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
