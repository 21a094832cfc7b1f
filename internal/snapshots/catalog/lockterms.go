package catalog

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// A locking policy covers every backup that is not causally before its start or after its end.
//
// A site that knows of the start locks its own commits, until it knows of the end. So what is left to cover are
// the commits that were made apart from the start. Records arrive in causal order, so a site finds each such pair,
// whichever of the two arrives first:
//
//   - The start's record says which commits its author knew.
//   - Each site acknowledges a start at once, ahead of its next commit.
//
// No date decides that. The lock also brings back a snapshot that was expired apart, unless that is dated before the start
// and lockages.go proves the dates' order. journal/policy-locks.md has the argument.

// lockTerm is the time of one version of a locking policy. It stays until all sites have acknowledged its end.
type lockTerm struct {
	// Start and End are the positions of the records that made and replaced the version. End is zero while that stands.
	Start, End record.Dot
	Policy     []byte
	DateMillis int64
	// Own means that this site wrote the start, and has not forgotten that.
	Own bool
	// Gaps are the logs in which this site has passed over records since the start, and so perhaps over an acknowledgement.
	Gaps []record.Log
	// Author is the site that wrote the start. If the term is Own, Ran is State.Elapsed at the start.
	Author string        `cbor:",omitzero" format:"7"`
	Ran    time.Duration `cbor:",omitzero" format:"7"`
}

func (t *lockTerm) ended() bool { return t.End != record.Dot{} }

func (t *lockTerm) key() table.Key { return table.LockTerms.Key().Dot(t.Start) }

func lockTerms(r kv.Reader) (all []*lockTerm) {
	for _, value := range table.LockTerms.Key().All(r) {
		all = append(all, new(kv.Decode[lockTerm](value)))
	}
	return all
}

// A cover is a lock that a term gives a snapshot, and that this site enforces but has yet to put in a record.
// Its stage is the first number of its key in table.Covers.
const (
	// revives is for a snapshot that is dated after the start. The record is due at once.
	revives = iota
	// awaitsAcks is for any other. It is due when all sites have acknowledged the start, since
	// until then the start's author may turn out to have listed the snapshot before a rollback.
	awaitsAcks
	// untold is a second row of a cover that awaitsAcks, until a Covered record names it. A replay judges
	// no commit again, so a site that is rebuilt or new learns of the cover only from that record.
	untold
	// awaitsAges follows awaitsAcks if the snapshot has expired by then. See AgeQuestion.
	awaitsAges
	// isSpared is no cover, but marks a snapshot that a Spared record has named.
	isSpared
)

// enforced are the stages in which a cover locks its snapshot.
var enforced = []uint64{revives, awaitsAcks, awaitsAges}

func (t *lockTerm) covers(stage uint64) table.Key {
	return table.Covers.Key().Number(stage).Dot(t.Start)
}

// noteGap is for a log of which this site has passed over records that a checkpoint has dropped.
func (u *update) noteGap(log record.Log) {
	for _, t := range lockTerms(u.tx) {
		if !slices.Contains(t.Gaps, log) {
			t.Gaps = append(t.Gaps, log)
			kv.Store(u.tx, t.key(), t)
		}
	}
}

// noteTerms ends the terms that a Setting record replaces, and returns the one that it starts, or nil.
func (u *update) noteTerms(r *record.Record) (started *lockTerm) {
	if kv.Format(u.tx) < 6 || !settings.Concerns(r, PolicyTopic) {
		return nil
	}
	standing := standingPolicies(u.tx)
	for _, t := range lockTerms(u.tx) {
		if !t.ended() && !slices.ContainsFunc(standing, func(c settings.Change) bool { return c.At == t.Start }) {
			t.End, u.acknowledge = r.At, true
			kv.Store(u.tx, t.key(), t)
		}
	}
	for _, c := range standing {
		if c.At == r.At && c.Causal && decodePolicy(c.Value).Lock() > 0 {
			started = &lockTerm{Start: r.At, Policy: c.Value, DateMillis: c.Date, Own: r.At.Log == u.Log}
			if kv.Format(u.tx) >= 7 {
				if started.Author = r.Site; started.Own {
					started.Ran = duration(u.State.Elapsed)
				}
			}
			kv.Store(u.tx, started.key(), started)
		}
	}
	return started
}

// startDatedTerms gives a term to each standing policy that went by dates, once all sites have format 6 on. That judges no
// earlier commit again. It covers those of a site that loses the policy later, by a rollback or with its disks.
func (u *update) startDatedTerms() {
	if formats.BetweenSites(u.tx) < 6 || table.LoadRebuild(u.tx).Replaying() {
		return
	}
	for _, c := range standingPolicies(u.tx) {
		t := &lockTerm{Start: c.At, Policy: c.Value, DateMillis: c.Date}
		if _, has := u.tx.Get(t.key()); !has && !c.Causal && decodePolicy(c.Value).Lock() > 0 {
			kv.Store(u.tx, t.key(), t)
		}
	}
}

func standingPolicies(r kv.Reader) []settings.Change {
	return slices.Concat(settings.LastChanges(settings.Recorded(r), PolicyTopic)...)
}

// coverUnheard covers the commits that have arrived ahead of a term's start, and that its author had not heard of.
// A replay leaves that to the sites which have the history.
func (u *update) coverUnheard(t *lockTerm, start *record.Record) {
	if table.LoadRebuild(u.tx).Replaying() {
		return
	}
	for _, log := range ledger.SortedLogs(ledger.Vector(u.tx).Beyond(start.Body.Knew)) {
		lives := func() table.Key { return table.LifeIndex.Key().Log(log) }
		for _, life := range table.Take(u.tx.Scan(lives().Number(start.Body.Knew[log]+1), kv.PrefixEnd(lives())), -1) {
			// What the author's site has once listed came before the start, even if a rollback has made it forget that.
			if s := load(u.tx, record.ID(life.Value)); s.claim(start.Site).Site == "" && ledger.IsCommit(u.tx, table.LastDot(life.Key)) {
				u.coverBy(t, s)
			}
		}
	}
}

// coverNewcomer covers a commit from another log by the terms of which that log had not heard.
// In a replay, only the terms that this site has started itself may be new to a commit.
func (u *update) coverNewcomer(s *stored, commit *record.Record) {
	terms := lockTerms(u.tx)
	if len(terms) == 0 {
		return
	}
	replaying := table.LoadRebuild(u.tx).Replaying()
	ack, open := members.AckOf(u.tx, commit.At.Log)
	for _, t := range terms {
		switch {
		case t.Start.Log == commit.At.Log || open && ack.Has(t.Start):
		case replaying && (!t.Own || commit.Site == u.Site):
		case slices.Contains(t.Gaps, commit.At.Log) || t.ended() && !open: // The commit may be from long after the end.
		default:
			u.coverBy(t, s)
		}
	}
}

func (u *update) coverBy(t *lockTerm, s *stored) {
	length := u.presentPolicies().lockBy(t.Policy, &s.snapshot)
	if length > 0 {
		length = min(length, LongestLock(u.tx))
	}
	stage := uint64(awaitsAcks)
	if !committedAt(&s.snapshot).Before(time.UnixMilli(t.DateMillis)) {
		stage = revives
	}
	l := record.NewLock(s.snapshot.LockFrom(), length)
	if !u.lacksLock(s, length) || s.snapshot.LockedUntil.Unix() >= l.UntilMillis/1000 || !mayBringBack(u.tx, stage) && s.expired() {
		return
	}
	if _, spared := u.tx.Get(t.covers(isSpared).ID(s.id)); spared {
		return
	}
	kv.Store(u.tx, t.covers(stage).ID(s.id), l)
	if stage == awaitsAcks && formats.Highest(u.tx) >= 6 { // No site takes the record ahead of that format's mark.
		u.tx.Set(t.covers(untold).ID(s.id), nil)
	}
	u.enforceCovers(s.id)
	u.coversChanged = true
}

// mayBringBack reports whether a cover can take a snapshot out of the trash. Before format 7 that went by its date alone.
func mayBringBack(r kv.Reader, stage uint64) bool { return stage == revives || kv.Format(r) >= 7 }

// applyCovered takes on the covers that a Covered record names. They need no second such record.
func (u *update) applyCovered(r *record.Record) {
	t, stands := kv.Load[lockTerm](u.tx, table.LockTerms.Key().Dot(r.Body.Covered.Start))
	if !stands || r.At.Log == u.Log {
		return
	}
	for _, id := range r.Body.Covered.Snapshots {
		if s := load(u.tx, id); s != nil {
			u.coverBy(&t, s)
			u.tx.Delete(t.covers(untold).ID(id))
		}
	}
}

// dropSettledCovers is for a snapshot that has just got a new life. A replay settles no cover before its end, so it must drop
// one that the other sites have settled: by recording the lock, or because the snapshot had expired when all had acknowledged the start.
func (u *update) dropSettledCovers(s *stored) {
	if l, _ := loadLock(u.tx, s.id); l.CoveredMillis == 0 {
		return
	}
	wasExpired := !slices.ContainsFunc(s.Lives[:len(s.Lives)-1], func(l life) bool { return !l.expired() })
	for _, t := range lockTerms(u.tx) {
		cover, covered := kv.Load[record.Lock](u.tx, t.covers(awaitsAcks).ID(s.id))
		if covered && (!u.lacksLock(s, cover.Length) || wasExpired && u.acknowledgedByOthers(u.tx, t.Start)) {
			u.tx.Delete(t.covers(awaitsAcks).ID(s.id))
		}
	}
	u.enforceCovers(s.id)
}

// defendCovers is for an unexpired snapshot, of which an expiry has arrived. An author that had heard of a term's start did
// not make that apart from it, but lacks the cover, as after a rebuild. So the lock wins, and its record is due at once.
func (u *update) defendCovers(s *stored, expiry *record.Record) {
	if l, _ := loadLock(u.tx, s.id); l.CoveredMillis == 0 {
		return
	}
	ack, open := members.AckOf(u.tx, expiry.At.Log)
	for _, t := range lockTerms(u.tx) {
		if cover, covered := kv.Load[record.Lock](u.tx, t.covers(awaitsAcks).ID(s.id)); covered && open && ack.Has(t.Start) {
			u.tx.Delete(t.covers(awaitsAcks).ID(s.id))
			kv.Store(u.tx, t.covers(revives).ID(s.id), &cover)
			u.coversChanged = true
		}
	}
}

// uncover is for a snapshot that this site had listed before its rollback, and so before any term that it has started since.
func (u *update) uncover(id record.ID) {
	for _, t := range lockTerms(u.tx) {
		for _, stage := range enforced {
			if _, covered := u.tx.Get(t.covers(stage).ID(id)); covered && t.Own {
				u.tx.Delete(t.covers(stage).ID(id))
				if load(u.tx, id) != nil {
					u.enforceCovers(id)
				}
			}
		}
	}
}

// enforceCovers makes a known snapshot's lock reflect the covers that it has now.
func (u *update) enforceCovers(id record.ID) {
	l := takeLock(u.tx, id)
	l.CoveredMillis = 0
	for _, t := range lockTerms(u.tx) {
		for _, stage := range enforced {
			cover, _ := kv.Load[record.Lock](u.tx, t.covers(stage).ID(id))
			l.CoveredMillis = max(l.CoveredMillis, cover.UntilMillis)
		}
	}
	if l.recorded() || l.CoveredMillis != 0 {
		l.store(u.tx, id)
	}
}

// acknowledgedByOthers reports whether every other member has acknowledged a record.
func (c *rules) acknowledgedByOthers(r kv.Reader, at record.Dot) bool {
	return !slices.ContainsFunc(c.Mesh.Agreement(r).Lacking(at), func(site string) bool { return site != c.Site })
}

// mayRecordCovers reports whether there are covers, and this site may write of them. In a replay it may not, since later records may free their snapshots.
func (c *rules) mayRecordCovers(r kv.Reader) bool {
	return !isEmpty(r, table.Covers.Key()) && !table.LoadRebuild(r).Replaying() && c.Mesh.MaySpeak(r) == nil
}

// dueCovers yields the covers that can be settled.
func (c *rules) dueCovers(r kv.Reader) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		if !c.mayRecordCovers(r) {
			return
		}
		due := []table.Key{table.Covers.Key().Number(revives)}
		for _, t := range lockTerms(r) {
			if !isEmpty(r, t.covers(awaitsAcks)) && c.acknowledgedByOthers(r, t.Start) {
				due = append(due, t.covers(awaitsAcks))
			}
		}
		for _, rows := range due {
			for k, v := range rows.All(r) {
				if !yield(k, v) {
					return
				}
			}
		}
	}
}

// hasDueCovers reports whether settleCovers has a cover to settle or to tell of.
func (c *rules) hasDueCovers(r kv.Reader) bool {
	return len(table.Take(c.dueCovers(r), 1)) > 0 || c.mayRecordCovers(r) && !isEmpty(r, table.Covers.Key().Number(untold))
}

// tellCovers names a batch of a term's untold covers in a record, if they still await acknowledgements.
func (u *update) tellCovers(t *lockTerm) {
	if !u.mayRecordCovers(u.tx) {
		return
	}
	var ids []record.ID
	for _, row := range table.Take(t.covers(untold).All(u.tx), u.limits.batch) {
		u.tx.Delete(row.Key)
		if _, covered := u.tx.Get(t.covers(awaitsAcks).ID(table.LastID(row.Key))); covered {
			ids = append(ids, table.LastID(row.Key))
		}
	}
	if len(ids) > 0 {
		u.append(record.Body{Covered: &record.Covered{Start: t.Start, Snapshots: ids}})
	}
}

func isEmpty(r kv.Reader, rows table.Key) bool { return len(table.Take(rows.All(r), 1)) == 0 }

// settleCovers records a batch of the covers that are due, or drops them. It tells of the others, and drops the terms that can cover no more.
func (u *update) settleCovers() {
	for _, row := range table.Take(u.dueCovers(u.tx), u.limits.batch) {
		u.tx.Delete(row.Key)
		s, l := load(u.tx, table.LastID(row.Key)), kv.Decode[record.Lock](row.Value)
		if s == nil {
			continue
		}
		stage := table.LastNumber(row.Key[:len(table.Covers.Key().Number(revives))])
		switch {
		case !u.lacksLock(s, l.Length) || !u.mayRevive(s):
		case stage == revives || !s.expired():
			u.giveLock(s, &l)
		case mayBringBack(u.tx, stage):
			t := lockTerm{Start: table.LastDot(row.Key[:len(row.Key)-len(s.id)])}
			kv.Store(u.tx, t.covers(awaitsAges).ID(s.id), &l)
		}
		u.enforceCovers(s.id)
	}
	for _, t := range lockTerms(u.tx) {
		u.tellCovers(t)
		hasRows := func(stage uint64) bool { return !isEmpty(u.tx, t.covers(stage)) }
		if t.ended() && !slices.ContainsFunc(enforced, hasRows) && !hasRows(untold) && u.acknowledgedByOthers(u.tx, t.End) {
			for _, row := range table.Take(t.covers(isSpared).All(u.tx), -1) {
				u.tx.Delete(row.Key)
			}
			u.tx.Delete(t.key())
		}
	}
}
