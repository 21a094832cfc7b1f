package catalog

import (
	"iter"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// history is the state of checkpointing, which keeps the logs in proportion to
// the snapshots that exist.
//
// A checkpoint is a series of records that lists the lives which are not gone.
// Once every member has acknowledged it, each site drops the records that
// speak only of other lives. A site that is new, rebuilt or rolled back reads
// the remaining records like any others, and the checkpoint among them removes
// the lives whose expiry it will never see. So there is one way to catch up.
type history struct {
	// Lives counts the lives that exist, and Gone the rows of goneTable.
	Lives, Gone uint64
	// Kept is the number of records after the last trim.
	Kept int64
	// Writing is the span of the checkpoint that this site is writing, if it is,
	// and Next the first position that its next page covers.
	Writing record.Vector
	Next    record.Dot
	// Pages covers every record of a checkpoint that has been applied.
	Pages record.Vector
	// Spanned covers the span of every complete checkpoint.
	Spanned record.Vector
	// Trim, if not nil, is where a pass that drops records resumes.
	Trim []byte
}

func sortedLogs(v record.Vector) []record.Log { return slices.Sorted(maps.Keys(v)) }

// Untidy reports whether Tidy has work to do.
func (c *Catalog) Untidy(r kv.Reader) bool {
	s := loadState(r)
	return s.Reap != nil || s.History.Writing != nil || c.mayTrim(r, &s) || c.wantsCheckpoint(r, &s)
}

// Tidy does one bounded step of the catalog's background work: freeing
// snapshots, writing a checkpoint, or dropping the records that it replaces.
func (c *Catalog) Tidy(tx kv.Tx) {
	u := c.begin(tx)
	switch {
	case u.Reap != nil:
		u.reap()
	case u.History.Writing != nil:
		u.writePage()
	case c.mayTrim(tx, &u.state):
		u.trim()
	case c.wantsCheckpoint(tx, &u.state):
		u.History.Writing, u.History.Next = c.Vector(tx), record.Dot{}
	}
	u.finish()
}

// TidyAsFirstRelease is Tidy for the entries that the first release left in a site's
// log, which must have the effect that they had. It waited longer with a checkpoint.
func (c *Catalog) TidyAsFirstRelease(tx kv.Tx) {
	old := *c
	old.limits.slack = 10_000
	old.TidyAsSecondRelease(tx)
}

// TidyAsSecondRelease is the same for the second release, which ended a rebuild sooner and rescued nothing.
func (c *Catalog) TidyAsSecondRelease(tx kv.Tx) {
	old := *c
	old.limits.hasty, old.limits.heedless = true, true
	old.TidyAsThirdRelease(tx)
}

// TidyAsThirdRelease is the same for the third release, in which it also ended a rebuild.
func (c *Catalog) TidyAsThirdRelease(tx kv.Tx) {
	c.EndRebuild(tx)
	c.Tidy(tx)
}

// wantsCheckpoint reports whether this site should start a checkpoint. One site
// writes for all, and only after enough has changed to pay for a pass over
// everything, so the cost of each snapshot is constant.
func (c *Catalog) wantsCheckpoint(r kv.Reader, s *state) bool {
	h := &s.History
	grown := uint64(max(0, s.Counts.Records-2*h.Kept))
	if !s.Synced || h.Trim != nil || h.Gone < h.Lives/2+c.limits.slack && grown < 10*c.limits.slack {
		return false
	}
	members := c.loadAgreement(r).members()
	return len(members) > 0 && members[0] == c.Site
}

// writePage appends the next record of the checkpoint that this site is writing.
func (u *update) writePage() {
	h := &u.History
	logs := sortedLogs(h.Writing)
	i, _ := slices.BinarySearch(logs, h.Next.Log)
	if i == len(logs) {
		u.append(record.Body{Checkpoint: h.Writing})
		h.Writing = nil
		return
	}
	page := &record.Survivors{Log: logs[i], From: max(h.Next.Seq, 1), To: h.Writing[logs[i]]}
	h.Next = record.Dot{Log: page.Log + 1}
	weight := 0
	for k, id := range spanned(u.tx, lifeIndex, page) {
		born, s := lastDot(k), load(u.tx, record.ID(id))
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
}

// maxBridged bounds the ancestors of one survivor, so that a page fits in a record.
const maxBridged = 10_000

// spanned yields the rows of a table, keyed by dot, that a page speaks for.
func spanned(r kv.Reader, t table, page *record.Survivors) iter.Seq2[[]byte, []byte] {
	return r.Scan(t.key().log(page.Log).number(page.From), after(t.key().log(page.Log).number(max(page.From, page.To))))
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
	for _, known := range take(spanned(u.tx, lifeIndex, page), -1) {
		if born := lastDot(known.key); !survives[born.Seq] {
			u.changeLife(born, u.abandon)
		}
	}
	for _, gone := range take(spanned(u.tx, goneTable, page), -1) {
		if !survives[lastNumber(gone.key)] {
			u.tx.Delete(gone.key)
			u.History.Gone--
		}
	}
}

// abandon deals with a life that another site calls gone. No site's word frees
// another's copy: if this site lists the snapshot and knows of no release of
// its own, the snapshot goes through its trash like any other. So it does if it
// was released for a successor that the site no longer has, as after a rollback.
func (u *update) abandon(s *stored, l *life) {
	l.Abandoned, l.Held = true, false
	if !l.expired() {
		l.Successors = []record.ID{{}}
		u.noteDroppedExpiry(s, l)
	}
	if !u.limits.heedless && s.Listed && s.expired() && !s.Covered && !succeeded(u.tx, l.Successors) {
		l.Releases = slices.DeleteFunc(l.Releases, func(r release) bool { return r.Site == u.Site })
	}
	if !s.Listed || l.releasedBy(u.Site) {
		u.end(s, l)
	}
}

func (u *update) applyCheckpoint(r *record.Record) {
	u.notePage(r)
	u.History.Spanned.Merge(r.Body.Checkpoint)
	u.doubtDroppedExpiries(r.At)
	u.History.Trim, u.acknowledge = recordTable.key(), true
}

// mayTrim reports whether records are to be dropped, and every member has the
// checkpoints that allow it. A site that turns up with a new log after that is
// acknowledged after them too, so it has read them by the time it is synced.
func (c *Catalog) mayTrim(r kv.Reader, s *state) bool {
	if s.History.Trim == nil {
		return false
	}
	agreed := c.loadAgreement(r)
	for log, seq := range s.History.Pages {
		if len(agreed.lacking(record.Dot{Log: log, Seq: seq})) > 0 {
			return false
		}
	}
	return true
}

// trim continues the pass that drops records.
func (u *update) trim() {
	h := &u.History
	rows := take(u.tx.Scan(h.Trim, kv.PrefixEnd(recordTable.key())), u.limits.batch)
	for work := 0; len(rows) > 0 && work < 4*u.limits.batch; rows = rows[1:] {
		_, signed := splitRecord(rows[0].value)
		r, err := signed.Decode()
		if err == nil && h.Spanned.Has(r.At) && r.At.Seq < loadHead(u.tx, r.At.Log).Seq && !u.matters(r) {
			u.tx.Delete(rows[0].key)
			u.state.Counts.Records--
		}
		h.Trim, work = after(rows[0].key), work+1+len(signed)/256
	}
	if len(take(u.tx.Scan(h.Trim, kv.PrefixEnd(recordTable.key())), 1)) == 0 {
		h.Trim, h.Kept = nil, u.state.Counts.Records
	}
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
	case b.Seen != nil:
		last, _ := kv.Load[ack](u.tx, ackTable.key().log(r.At.Log))
		return last.At == r.At
	case b.Setting != nil:
		k := settingKey(b.Setting.Topic, b.Setting.Key)
		current, aside := kv.Load[storedSetting](u.tx, recordedTable.rekey(k))
		if !aside {
			current, _ = kv.Load[storedSetting](u.tx, k)
		}
		return current.Stamp.At == r.At
	case b.Event != nil:
		_, kept := u.tx.Get(eventKey(r))
		return kept
	case b.Survivors != nil, b.Checkpoint != nil:
		return false // the checkpoint that spans it says more
	}
	return true
}

// lifeMatters reports whether a life exists, or is gone and no checkpoint says so yet.
func (u *update) lifeMatters(born record.Dot) bool {
	_, exists := u.tx.Get(lifeIndex.key().dot(born))
	_, undeclared := u.tx.Get(goneTable.key().dot(born))
	return exists || undeclared
}
