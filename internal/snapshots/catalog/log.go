package catalog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Log signs this site's records, takes in those of other sites, and applies both. The other parts write through it.
type Log struct {
	*rules
	onLetGo   []OnLetGo
	snapshots *Snapshots

	key ed25519.PrivateKey
}

// Open starts a new log. The site calls it before it answers anything,
// whenever its state may be older than what it has told other sites.
func (lg *Log) Open(tx kv.Tx, nonce [16]byte) {
	u := lg.begin(tx)
	u.Synced = false
	u.openLog(nonce[:])
	u.appendSeen()
	u.finish()
}

// Continue starts a new log for a new leader, of a site that has forgotten nothing.
// An old disk may hold commands of the last leader that were never committed. If
// the site is rolled back to it, their records lengthen the last leader's log, and
// so must not find their positions taken.
func (lg *Log) Continue(tx kv.Tx, term uint64) {
	u := lg.begin(tx)
	seed := sha256.Sum256(table.Heads.Key().Log(u.Log).Number(term))
	last := u.Log
	u.openLog(seed[:])
	u.appendSeenMore(last)
	u.finish()
}

func (u *update) openLog(random []byte) {
	u.Log, u.History.Writing = ledger.UnusedLog(u.tx, random), nil
}

// Receive takes a batch's records, as far as it holds what they must come
// after. It returns why it refused one, if it did. The records before that one
// stay, so this is the one method whose error does not mean "nothing happened".
func (lg *Log) Receive(tx kv.Tx, batch ledger.Batch) error {
	u := lg.begin(tx)
	if batch.To != u.Log {
		return nil
	}
	defer u.finish()
	defer u.reap()
	readRecordsAhead(tx, batch.Steps)
	for i, step := range batch.Steps {
		if ledger.Short(tx, step.After) > 0 {
			return nil
		}
		accepted, err := ledger.Accept(members.KeyOf, tx, &u.State, step.Record, i < batch.Verified)
		if err != nil {
			return err
		}
		if accepted == nil {
			continue
		}
		if err := formats.Admit(tx, lg.Site, accepted.Record); err != nil {
			return err
		}
		u.store(accepted)
	}
	return nil
}

// Append implements ledger.Appender.
func (lg *Log) Append(tx kv.Tx, body record.Body) {
	u := lg.begin(tx)
	u.append(body)
	u.finish()
}

// Reconsider implements members.Writer.
func (lg *Log) Reconsider(tx kv.Tx) {
	u := lg.begin(tx)
	u.notePlacement(false) // A summary may have brought rules.
	u.reconsider()
	u.finish()
}

// append signs a record, adds it to this site's log and applies it.
func (u *update) append(body record.Body) {
	u.store(ledger.Sign(u.tx, &u.State, u.Site, u.log.key, body))
}

// appendBatches appends items in as many records as they need.
func appendBatches[T any](u *update, items []T, body func([]T) record.Body) {
	for batch := range slices.Chunk(items, u.limits.batch) {
		u.append(body(batch))
	}
}

func (u *update) appendSeen() {
	if ledger.Superseded(u.tx) {
		return // It would close the log of the site's present machines.
	}
	u.append(record.Body{Seen: &record.Seen{Vector: ledger.Vector(u.tx), Synced: u.Synced}})
	u.acknowledge, u.elected = false, false
}

// appendSeenMore is appendSeen for an election. If it can, it names only the logs that have grown since the last acknowledgement in a log of this site.
func (u *update) appendSeenMore(log record.Log) {
	last, open := kv.Load[members.Ack](u.tx, table.Acks.Key().Log(log))
	arrival := ledger.Arrival(u.tx, last.At)
	if !open || !last.Seen.Synced || arrival == 0 || !u.Synced || formats.BetweenSites(u.tx) < 6 || ledger.Superseded(u.tx) {
		u.appendSeen()
		return
	}
	u.append(record.Body{SeenMore: &record.SeenMore{Since: last.At, Grown: ledger.Grown(u.tx, &u.State, arrival-1)}})
	u.elected = false
}

// store adds a record to its log, and applies it.
func (u *update) store(a *ledger.Accepted) {
	ledger.Store(u.tx, &u.State, a)
	switch r := a.Record; {
	case r.At.Log == u.Log:
	case r.Site == u.Site, a.OpensLog() && !u.beginsSynced(r):
		// This site has learnt what it said before, or another waits to be admitted.
		u.acknowledge = true
	case a.OpensLog() && !rebuild.LacksHistory(u.tx): // A history has a log for every election. They are acknowledged at its end.
		u.elected = true
	}
	if a.FollowsGap() {
		u.noteGap(a.Record.At.Log)
	}
	u.apply(a.Record)
}

// beginsSynced reports whether the first record of a log shows that the log waits for nobody. Before format 6 none is taken to.
func (u *update) beginsSynced(first *record.Record) bool {
	return kv.Format(u.tx) >= 6 && (first.Body.SeenMore != nil || first.Body.Seen != nil && first.Body.Seen.Synced)
}

// apply makes the tables reflect a record. It cannot fail: a record that makes
// no sense has no effect, at any site, and so does not hold up its log.
func (u *update) apply(r *record.Record) {
	switch b := &r.Body; {
	case b.Commit != nil:
		u.applyCommit(r)
	case b.Listed != nil:
		u.applyClaims(r, b.Listed, true)
	case b.Unlisted != nil:
		u.applyClaims(r, b.Unlisted, false)
	case b.Verdicts != nil:
		u.applyVerdicts(b.Verdicts, r.At.Log != u.Log)
	case b.Expire != nil:
		u.applyExpire(r)
		u.forgetStandIns(r)
	case b.Revive != nil:
		u.applyRevive(r)
	case b.Covered != nil:
		u.applyCovered(r)
	case b.Spared != nil:
		u.applySpared(b.Spared)
	case b.Unhold != nil:
		u.applyUnhold(b.Unhold)
	case b.Release != nil:
		u.applyRelease(r)
	case b.Seen != nil:
		members.ApplySeen(u.tx, r)
		u.startDatedTerms() // Every log begins with such a record.
		u.reconsider()
	case b.SeenMore != nil:
		members.ApplySeenMore(u.tx, r)
		u.startDatedTerms()
		u.reconsider()
	case b.Introduce != nil:
		if members.ApplyIntroduce(u.tx, r) {
			u.membersChanged()
		}
	case b.Join != nil:
		u.applyJoin(r)
	case b.Retire != nil:
		if members.ApplyRetire(u.tx, r) {
			u.membersChanged()
		}
		u.noteRetirement(b.Knew)
	case b.Setting != nil:
		if u.applySetting(r) && len(b.Knew) > 0 {
			u.noteChange(r)
		}
		if settings.Concerns(r, members.PlacementTopic) {
			u.notePlacement(true)
			u.acknowledge = true // So each site can tell which others go by the rule.
		}
		if started := u.noteTerms(r); started != nil {
			u.coverUnheard(started, r)
		}
	case b.Event != nil:
		events.Apply(u.tx, r, u.limits.events)
	case b.Survivors != nil:
		u.applySurvivors(r)
	case b.Checkpoint != nil:
		u.applyCheckpoint(r)
	case b.Lacks != nil:
		u.applyLacks(r)
	case b.Repeats != nil:
		u.applyRepeats(b.Repeats)
	}
}
