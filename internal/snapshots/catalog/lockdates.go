package catalog

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// A policy that was set before all sites had format 6 on keeps the meaning that it had then: it locks a backup
// that was made apart if the dates say that it held. The rule from format 6 on is in lockterms.go.
// That also covers the backups that arrive once all sites have format 6 on.

// lateLock is policyLock for a commit of another site, as it is applied. Records arrive in causal order, so no
// policy here was set in the knowledge of it. But one may have been set apart, and only the dates tell which was first.
// If the site had acknowledged a change that shortens or removes a lock, no date can put the commit before that.
func (u *update) lateLock(p *policies, s *record.Snapshot) time.Duration {
	return p.longest(func(policy settings.Change, apart []settings.Change) time.Duration {
		if policy.CausalOnly {
			return 0
		}
		valueThen := policy.ValueOn(p.r, committedAt(s))
		then, now := p.lockBy(valueThen, s), p.lockBy(policy.Value, s)
		if now < then && slices.ContainsFunc(apart, func(c settings.Change) bool {
			return p.lockBy(c.Value, s) < then && c.Knew(p.r, valueThen) && len(u.agreement().LackingAmong([]string{s.Origin}, c.At)) == 0
		}) {
			return now
		}
		return then
	})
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
		came.lock = u.lateLock(u.presentPolicies(), &s.snapshot)
	case b.RolledBack && kv.Format(u.tx) >= 5:
		// A summary has brought settings early. Each view may lack the change that excuses the commit, and a wrong lock stays.
		if owed := min(u.lateLock(readPolicies(settings.Recorded(u.tx)), &s.snapshot), u.lateLock(u.presentPolicies(), &s.snapshot)); u.lacksLock(s, owed) {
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
