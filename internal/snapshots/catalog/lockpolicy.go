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

// policyLock returns for how long the policies lock a snapshot that this site commits, or zero.
func policyLock(r kv.Reader, s *record.Snapshot) time.Duration {
	return longestOfPolicies(r, func(policy settings.Change, _ []settings.Change) time.Duration { return lockBy(policy.Value, s) })
}

// lateLock is policyLock for a commit of another site, as it is applied. Records arrive in causal order, so no
// policy here was set in the knowledge of it. But one may have been set apart, and only the dates tell which was first.
// If the site had acknowledged a change that shortens or removes a lock, no date can put the commit before that.
func (u *update) lateLock(policies kv.Reader, s *record.Snapshot) time.Duration {
	committed := s.Time
	if !s.ImportedAt.IsZero() {
		committed = s.LockFrom() // That date is in whole seconds.
	}
	return longestOfPolicies(policies, func(policy settings.Change, apart []settings.Change) time.Duration {
		valueThen := policy.ValueOn(policies, committed)
		then, now := lockBy(valueThen, s), lockBy(policy.Value, s)
		if now < then && slices.ContainsFunc(apart, func(c settings.Change) bool {
			return lockBy(c.Value, s) < then && c.Knew(policies, valueThen) && len(u.agreement().LackingAmong([]string{s.Origin}, c.At)) == 0
		}) {
			return now
		}
		return then
	})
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
	var p api.Policy
	if s.Kind == record.KindSeal || json.Unmarshal(policy, &p) != nil || !p.Covers(s.Host, s.Dataset) {
		return 0
	}
	return p.Lock()
}

// newcomer is a snapshot whose commit has arrived from another log, and its lateLock.
type newcomer struct {
	*stored
	lock time.Duration
}

// noteNewcomer decides the lock of a snapshot from another log. A rolled-back site may be the only one that
// has a policy. During its replay it only notes such locks, since later records may free their snapshots.
func (u *update) noteNewcomer(s *stored) {
	came := newcomer{stored: s}
	switch b := table.LoadRebuild(u.tx); {
	case !b.Replaying():
		came.lock = u.lateLock(u.tx, &s.snapshot)
	case b.RolledBack && kv.Format(u.tx) >= 5:
		// A summary has brought settings early. Each view may lack the change that excuses the commit, and a wrong lock stays.
		if owed := min(u.lateLock(settings.Recorded(u.tx), &s.snapshot), u.lateLock(u.tx, &s.snapshot)); u.lacksLock(s, owed) {
			kv.Store(u.tx, table.OwedLocks.Key().ID(s.id), &owed)
		}
	}
	u.newcomers = append(u.newcomers, came)
}

// oweNoLock is for a snapshot that this site knew before its rollback. It gave any lock then, and knew more.
func (u *update) oweNoLock(id record.ID) {
	key := table.OwedLocks.Key().ID(id)
	if _, owed := u.tx.Get(key); owed {
		u.tx.Delete(key)
	}
}

func (u *update) lacksLock(s *stored, length time.Duration) bool {
	return length > 0 && lockedUntil(u.tx, s.id).Before(s.snapshot.LockFrom().Add(length))
}

// giveOwedLocks gives the locks that were noted during the replay, which has just ended.
func (u *update) giveOwedLocks() {
	u.newcomers = nil
	for _, row := range table.Take(table.OwedLocks.Key().All(u.tx), -1) {
		u.tx.Delete(row.Key)
		if s := load(u.tx, table.LastID(row.Key)); s != nil {
			u.newcomers = append(u.newcomers, newcomer{s, kv.Decode[time.Duration](row.Value)})
		}
	}
	u.lockNewcomers()
}

// lockNewcomers locks the snapshots that have just arrived from a site which had not heard of a locking policy.
func (u *update) lockNewcomers() {
	if len(u.newcomers) == 0 || table.LoadRebuild(u.tx).Replaying() || u.Mesh.MaySpeak(u.tx) != nil {
		return
	}
	for _, came := range u.newcomers {
		from, length := came.snapshot.LockFrom(), came.lock
		if kv.Format(u.tx) < 5 { // All nodes must apply the log alike.
			length = policyLock(u.tx, &came.snapshot)
		}
		if !u.lacksLock(came.stored, length) {
			continue
		}
		if s := load(u.tx, came.id); s != nil && u.mayRevive(s) {
			u.giveLock(s, record.NewLock(from, length))
		}
	}
}
