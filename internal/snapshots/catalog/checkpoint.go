package catalog

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Untidy reports whether Tidy has work to do.
func (lg *Log) Untidy(r kv.Reader) bool {
	s := table.LoadState(r)
	return lg.Pressing(r) || s.History.Writing != nil || lg.owesAnswer(r, &s) || lg.wantsReview(r, &s) || lg.mayTrim(r, &s) || lg.wantsCheckpoint(r, &s)
}

// Pressing reports whether the next step of Tidy sorts or frees snapshots, or records locks. Its other work is upkeep of the logs.
func (lg *Log) Pressing(r kv.Reader) bool {
	s := table.LoadState(r)
	return s.Placement.Next != nil || s.Reap != nil || lg.hasDueCovers(r)
}

// Tidy does one bounded step of the catalog's background work: sorting snapshots by new placement rules, freeing snapshots,
// recording policies' locks, filling or finding holes in the logs, writing a checkpoint, or dropping the records that it replaces.
func (lg *Log) Tidy(tx kv.Tx) {
	u := lg.begin(tx)
	switch {
	case u.Placement.Next != nil:
		u.sortSome()
	case u.Reap != nil:
		u.reap()
	case lg.hasDueCovers(tx):
		u.coversChanged = true
	case u.History.Writing != nil:
		u.writePages()
	case lg.owesAnswer(tx, &u.State):
		u.answer()
	case lg.wantsReview(tx, &u.State):
		u.review()
	case lg.mayTrim(tx, &u.State):
		ledger.Trim(tx, &u.State, lg.step(tx), u.matters)
	case lg.wantsCheckpoint(tx, &u.State):
		u.History.Writing, u.History.Next = ledger.Vector(tx), record.Dot{}
	}
	u.finish()
}

// wantsCheckpoint reports whether this site should start a checkpoint. One site
// writes for all, and only after enough has changed to pay for a pass over
// everything, so the cost of each snapshot is constant.
func (lg *Log) wantsCheckpoint(r kv.Reader, s *table.State) bool {
	h := &s.History
	grown := uint64(max(0, s.Counts.Records-2*h.Kept))
	if !s.Synced || h.Trim != nil || h.Gone < h.Lives/2+lg.limits.slack && grown < 10*lg.limits.slack {
		return false
	}
	members := lg.Mesh.Agreement(r).Members()
	return len(members) > 0 && members[0] == lg.Site
}

// writePages goes on with the checkpoint that this site is writing. Each log has a page, and most have few lives or none.
func (u *update) writePages() {
	logs := ledger.SortedLogs(u.History.Writing)
	for work := u.writePage(logs); work < u.limits.batch/4 && u.History.Writing != nil && kv.Format(u.tx) >= 6; {
		work += u.writePage(logs)
	}
}

// writePage appends the next record of the checkpoint, which spans these logs. It returns the work done, in lives.
func (u *update) writePage(logs []record.Log) int {
	h := &u.History
	i, _ := slices.BinarySearch(logs, h.Next.Log)
	if i == len(logs) {
		u.append(record.Body{Checkpoint: h.Writing})
		h.Writing = nil
		return 0
	}
	page := &record.Survivors{Log: logs[i], From: max(h.Next.Seq, 1), To: h.Writing[logs[i]]}
	h.Next = record.Dot{Log: page.Log + 1}
	weight := 0
	for k, id := range spanned(u.tx, table.LifeIndex, page) {
		born, s := table.LastDot(k), load(u.tx, record.ID(id))
		if weight >= u.limits.batch {
			h.Next, page.To = born, born.Seq-1
			break
		}
		if !s.life(born).Abandoned {
			bridged := slices.DeleteFunc(s.Up, func(id record.ID) bool { return slices.Contains(s.snapshot.Parents, id) })
			bridged = bridged[:min(len(bridged), maxBridged)]
			page.Lives = append(page.Lives, record.Survivor{Seq: born.Seq, Ancestors: bridged})
			weight += max(1, len(bridged))
		}
	}
	u.append(record.Body{Survivors: page})
	return weight + 2
}

// maxBridged bounds the ancestors of one survivor, so that a page fits in a record.
const maxBridged = 10_000

// spanned yields the rows of a table, keyed by dot, that a page speaks for.
func spanned(r kv.Reader, t table.Table, page *record.Survivors) iter.Seq2[[]byte, []byte] {
	return r.Scan(t.Key().Log(page.Log).Number(page.From), table.After(t.Key().Log(page.Log).Number(max(page.From, page.To))))
}

func (u *update) notePage(r *record.Record) {
	if len(u.History.Pages) == 0 {
		u.History.Pages, u.History.Spanned = record.Vector{}, record.Vector{}
	}
	u.History.Pages[r.At.Log] = r.At.Seq
}

func (u *update) applySurvivors(r *record.Record) {
	page := r.Body.Survivors
	u.notePage(r)
	survives := map[uint64]bool{}
	for _, survivor := range page.Lives {
		survives[survivor.Seq] = true
		if s := u.edit(loadLife(u.tx, record.Dot{Log: page.Log, Seq: survivor.Seq})); s != nil {
			if known := len(s.Up); len(survivor.Ancestors) > 0 {
				u.link(s, survivor.Ancestors)
				if len(s.Up) > known {
					u.write(s)
				}
			}
		}
	}
	view := u.viewer(u.tx)
	for _, known := range table.Take(spanned(u.tx, table.LifeIndex, page), -1) {
		if born := table.LastDot(known.Key); !survives[born.Seq] {
			if kv.Format(u.tx) < 5 { // Release 0.4 judges each life after the changes to those before it.
				view = u.viewer(u.tx)
			}
			u.changeLife(born, func(s *stored, l *life) { u.abandon(view, s, l) })
		}
	}
	for _, gone := range table.Take(spanned(u.tx, table.Gone, page), -1) {
		if !survives[table.LastNumber(gone.Key)] {
			u.tx.Delete(gone.Key)
			u.History.Gone--
		}
	}
}

// abandon deals with a life that another site calls gone. No site's word frees
// another's copy: if this site lists the snapshot and knows of no release of
// its own, the snapshot goes through its trash like any other. So it does if it
// was released for a successor that the site no longer has, as after a rollback.
func (u *update) abandon(view *viewer, s *stored, l *life) {
	l.Abandoned, l.Held = true, false
	if !l.expired() {
		l.Successors = []record.ID{{}}
		u.noteDroppedExpiry(s, l)
	}
	if !u.old.FreeUnreplaced && s.Listed && s.expired() && !view.succeeded(s, l.Successors) && !view.coveredFor(s, s) {
		l.Releases = slices.DeleteFunc(l.Releases, func(r release) bool { return r.Site == u.Site })
	}
	if !s.Listed || l.releasedBy(u.Site) {
		u.end(s, l)
	}
}

func (u *update) applyCheckpoint(r *record.Record) {
	u.notePage(r)
	ledger.Span(u.tx, &u.History, r.Body.Checkpoint)
	u.doubtDroppedExpiries(r.At)
	u.History.Trim, u.acknowledge = table.Records.Key(), true
}

// mayTrim reports whether records are to be dropped, and every member has the
// checkpoints that allow it. A site that turns up with a new log after that is
// acknowledged after them too, so it has read them by the time it is synced.
func (lg *Log) mayTrim(r kv.Reader, s *table.State) bool {
	if s.History.Trim == nil {
		return false
	}
	agreed := lg.Mesh.Agreement(r)
	for log, seq := range s.History.Pages {
		if len(agreed.Lacking(record.Dot{Log: log, Seq: seq})) > 0 {
			return false
		}
	}
	return true
}

// matters reports whether a site that catches up needs a record which a
// complete checkpoint spans.
func (u *update) matters(r *record.Record) bool {
	switch b := &r.Body; {
	case b.Commit != nil, b.Revive != nil:
		return u.lifeMatters(r.At)
	case b.Expire != nil:
		return slices.ContainsFunc(b.Expire, func(e record.Expiry) bool { return u.lifeMatters(e.Life) })
	case b.Unhold != nil, b.Release != nil:
		return slices.ContainsFunc(slices.Concat(b.Unhold, b.Release), u.lifeMatters)
	case b.Listed != nil, b.Unlisted != nil:
		return slices.ContainsFunc(slices.Concat(b.Listed, b.Unlisted), func(id record.ID) bool {
			s := load(u.tx, id)
			return s != nil && s.claim(r.Site).Stamp.At == r.At
		})
	case b.Verdicts != nil:
		return slices.ContainsFunc(b.Verdicts, func(j record.Judgement) bool { return load(u.tx, j.ID) != nil })
	case b.Seen != nil, b.SeenMore != nil:
		// Each member has answered the checkpoint with a whole Seen. The last word of a retired site may build on its earlier ones.
		return members.IsLastAck(u.tx, r) || kv.Format(u.tx) >= 6 && u.retired(r.Site)
	case b.Setting != nil:
		return settings.InEffect(u.tx, r)
	case b.Event != nil:
		return events.Kept(u.tx, r)
	case b.Repeats != nil:
		first := u.repeated(b.Repeats)
		return first != nil && u.matters(first)
	case b.Covered != nil, b.Spared != nil:
		return false // Every member has acknowledged the policy, so the locks have records of their own.
	case b.Survivors != nil, b.Checkpoint != nil, b.Lacks != nil:
		return false // the checkpoint that spans it says more
	}
	return true
}

// lifeMatters reports whether a life exists, or is gone and no checkpoint says so yet.
func (u *update) lifeMatters(born record.Dot) bool {
	_, exists := u.tx.Get(table.LifeIndex.Key().Dot(born))
	_, undeclared := u.tx.Get(table.Gone.Key().Dot(born))
	return exists || undeclared
}
