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
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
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

// policyLock returns for how long the policies lock a new snapshot, or zero.
func policyLock(r kv.Reader, s *record.Snapshot) (length time.Duration) {
	if s.Kind == record.KindSeal {
		return 0
	}
	for _, versions := range settings.Assigned(r, PolicyTopic) {
		for _, value := range versions.Values {
			var p api.Policy
			if json.Unmarshal(value, &p) == nil && p.Lock() > length && p.Covers(s.Host, s.Dataset) {
				length = p.Lock()
			}
		}
	}
	return length
}

// lockNewcomers locks the snapshots that have just arrived from a site which had not heard of a locking policy.
// Records arrive in causal order, so none of these is older than the policy, except in a rebuild, whose summaries bring policies early.
func (u *update) lockNewcomers() {
	if len(u.newcomers) == 0 || table.LoadRebuild(u.tx).Replaying() || u.Mesh.MaySpeak(u.tx) != nil {
		return
	}
	for _, came := range u.newcomers {
		from, length := came.snapshot.LockFrom(), policyLock(u.tx, &came.snapshot)
		if length == 0 || !lockedUntil(u.tx, came.id).Before(from.Add(length)) {
			continue
		}
		if s := load(u.tx, came.id); s != nil && u.mayRevive(s) {
			u.giveLock(s, record.NewLock(from, length))
		}
	}
}
