package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// A site that catches up passes over the records that its source has dropped, and reads the checkpoint that makes up
// for them last. If the source is rolled back before that, the checkpoint may be lost and the records matter again.
// Yet nobody sends what a vector covers.
//
// So a site that has passed over records reviews its logs once it is synced. It applies what had no effect because it
// came ahead of its snapshot, and names the holes. The others say again whatever in those still matters.
// Where the checkpoint did arrive, neither finds anything.

// The rounds of a review, each a pass over all records. A life is unheld before it expires, and expires before it is released.
const (
	reviewClaims = iota + 1
	reviewExpiries
	reviewReleases
)

// wantsReview reports whether review has work to do.
func (lg *Log) wantsReview(r kv.Reader, s *table.State) bool {
	return s.Synced && formats.BetweenSites(r) >= 5 && (s.Review.Round > 0 || ledger.PassedOver(r) > s.Review.PassedOver) &&
		lg.Mesh.Agreement(r).MayPromise(r, s.Log, true, nil) == nil
}

// review goes on with a review, for a batch of records.
func (u *update) review() {
	v := &u.Review
	if v.Round == 0 {
		*v = table.Review{Round: reviewClaims, PassedOver: ledger.PassedOver(u.tx)}
	}
	var holes []record.Span
	records := ledger.After(u.tx, v.Last, u.limits.batch)
	for _, r := range records {
		if r.At.Log != v.Last.Log {
			v.Last = record.Dot{Log: r.At.Log}
		}
		if v.Round == reviewReleases && r.At.Seq > v.Last.Seq+1 {
			holes = append(holes, record.Span{Log: r.At.Log, From: v.Last.Seq + 1, To: r.At.Seq - 1})
		}
		if v.Last = r.At; r.At.Log != u.Log {
			u.applyLate(r, v.Round)
		}
	}
	if len(holes) > 0 {
		u.append(record.Body{Lacks: holes})
	}
	if len(records) == 0 {
		v.Round, v.Last = (v.Round+1)%(reviewReleases+1), record.Dot{}
	}
}

// applyLate applies those parts of a record that the tables do not reflect.
func (u *update) applyLate(r *record.Record, round int) {
	// What was said before an undelete may be about a copy that has been freed since.
	original := func(s *stored) bool { return s != nil && s.Undeleted == 0 }
	switch b := &r.Body; round {
	case reviewClaims:
		u.applyUnhold(b.Unhold)
		u.applyVerdicts(slices.DeleteFunc(b.Verdicts, func(j record.Judgement) bool { return !original(load(u.tx, j.ID)) }), true)
		u.applyClaims(r, slices.DeleteFunc(slices.Concat(b.Listed, b.Unlisted), func(id record.ID) bool {
			s := load(u.tx, id)
			return !original(s) || !ledger.StampOf(r).Beats(s.claim(r.Site).Stamp)
		}), b.Listed != nil)
	case reviewExpiries:
		b.Expire = slices.DeleteFunc(b.Expire, func(e record.Expiry) bool {
			_, l := u.standingLife(e.Life)
			return l == nil || l.expired()
		})
		u.applyExpire(r)
	case reviewReleases:
		b.Release = slices.DeleteFunc(b.Release, func(born record.Dot) bool {
			_, l := u.standingLife(born)
			return l == nil || l.releasedBy(r.Site)
		})
		u.applyRelease(r)
	}
}

// standingLife returns nil for a life that is gone or abandoned.
func (u *update) standingLife(born record.Dot) (*stored, *life) {
	if s := loadLife(u.tx, born); s != nil && !s.life(born).Abandoned {
		return s, s.life(born)
	}
	return nil, nil
}

func (u *update) applyLacks(lacks *record.Record) {
	answers := u.Mesh.MaySpeak(u.tx) == nil && lacks.Site != u.Site && !u.retired(u.Site)
	// A site that may be reading this among the history that it has forgotten saves its snapshots, and says the rest once it is synced.
	current := u.Synced || len(u.agreement().LackingAmong([]string{lacks.Site}, record.Dot{Log: u.Log, Seq: 1})) == 0
	if answers && !current {
		kv.Store(u.tx, table.Unanswered.Key().Dot(lacks.At), lacks.Body.Lacks)
	}
	for _, hole := range lacks.Body.Lacks {
		for r, signed := range ledger.Within(u.tx, hole) {
			if answers {
				u.beginAgain(r)
			}
			if answers && current {
				u.sayAgain(r, signed)
			}
			// The author will never release this life, nor correct these claims.
			if _, l := u.standingLife(r.At); l != nil {
				u.changeLife(r.At, func(s *stored, l *life) { u.abandon(u.viewer(u.tx), s, l) })
			}
			if r.Site == lacks.Site {
				u.applyClaims(lacks, u.claimedBy(r), false)
			}
		}
	}
}

// owesAnswer reports whether answer has work to do.
func (lg *Log) owesAnswer(r kv.Reader, s *table.State) bool {
	return s.Synced && len(table.Take(table.Unanswered.Key().All(r), 1)) > 0 && lg.Mesh.Agreement(r).MayPromise(r, s.Log, true, nil) == nil
}

// answer says again what matters of the holes in one record that came before the site was synced.
func (u *update) answer() {
	owed := table.Take(table.Unanswered.Key().All(u.tx), 1)[0]
	u.tx.Delete(owed.Key)
	for _, hole := range kv.Decode[[]record.Span](owed.Value) {
		for r, signed := range ledger.Within(u.tx, hole) {
			u.sayAgain(r, signed)
		}
	}
}

// claimedBy returns the snapshots of which a Listed or Unlisted record is its site's last word.
func (u *update) claimedBy(r *record.Record) []record.ID {
	return slices.DeleteFunc(slices.Concat(r.Body.Listed, r.Body.Unlisted), func(id record.ID) bool {
		s := load(u.tx, id)
		return s == nil || s.claim(r.Site).Stamp.At != r.At
	})
}

// beginAgain replaces the life that a record began, if that still keeps a snapshot here.
func (u *update) beginAgain(r *record.Record) {
	b := &r.Body
	if s, l := u.standingLife(r.At); l != nil && s.Listed && !l.expired() { // That is as good as a commit.
		again := record.Body{Revive: &record.Revive{Snapshot: s.Encoded, Hold: l.Held}}
		if l.Held && KeepsReasons(u.tx) {
			again.Reason = b.Reason
		}
		if locked(u.tx, s) {
			if again.Lock = b.Lock; b.Commit != nil {
				again.Lock = s.snapshot.Lock()
			}
		}
		u.append(again)
		kv.Store(u.tx, table.StandIns.Key().Dot(record.Dot{Log: u.Log, Seq: ledger.HeadOf(u.tx, u.Log).Seq}), r.At)
	}
}

// forgetStandIns extends another log's forget to the lives that this site has begun in place of one that the forget knew.
// Those are no undeletes, and must not win over it.
func (u *update) forgetStandIns(r *record.Record) {
	if r.At.Log == u.Log || len(table.Take(table.StandIns.Key().All(u.tx), 1)) == 0 || u.Mesh.MaySpeak(u.tx) != nil || u.retired(u.Site) {
		return
	}
	for _, e := range r.Body.Expire {
		s := loadLife(u.tx, e.Life)
		if s == nil || !e.Successor.IsZero() || locked(u.tx, s) {
			continue
		}
		for _, l := range s.Lives {
			if missed, ok := kv.Load[record.Dot](u.tx, table.StandIns.Key().Dot(l.Born)); ok && r.Body.Knew.Has(missed) && !l.Held && !l.expired() {
				u.append(record.Body{Expire: []record.Expiry{{Life: l.Born}}, Knew: r.Body.Knew})
			}
		}
	}
}

// sayAgain appends what else a site that lacks a record needs in its place.
func (u *update) sayAgain(r *record.Record, signed record.Signed) {
	b := &r.Body
	if r.Site == u.Site {
		u.restate = append(u.restate, u.claimedBy(r)...)
	}
	for _, j := range b.Verdicts {
		u.revived = append(u.revived, j.ID)
	}
	switch {
	case b.Survivors != nil && !ledger.Spanned(u.tx, &u.History, r.At):
		u.append(*b)
		u.append(record.Body{Checkpoint: record.Vector{u.Log: 1}}) // No site trims until all have acknowledged the page.
	case b.Repeats != nil && u.matters(r):
		u.append(*b)
	case (b.Setting != nil || b.Event != nil) && u.matters(r):
		u.append(record.Body{Repeats: signed})
	}
	u.endAgain(b)
}

// repeated returns nil unless a record is a setting or an event that its author has signed.
func (u *update) repeated(signed record.Signed) *record.Record {
	r, err := signed.Decode()
	if err != nil || r.Body.Setting == nil && r.Body.Event == nil {
		return nil
	}
	if key, known := members.KeyOf(u.tx, r.Site); !known || !signed.SignedBy(key) {
		return nil
	}
	return r
}

func (u *update) applyRepeats(signed record.Signed) {
	switch r := u.repeated(signed); {
	case r == nil:
	case r.Body.Setting != nil:
		u.applySetting(r)
		u.noteTerms(r) // It comes out of causal order, so the commits that are here may be later than it.
	case !events.Kept(u.tx, r):
		events.Apply(u.tx, r, u.limits.events)
	}
}

// endAgain repeats a step towards the end of some lives, and the later steps, which had no effect without it.
func (u *update) endAgain(b *record.Body) {
	steps := slices.Clone(b.Expire)
	for _, born := range slices.Concat(b.Unhold, b.Release) {
		steps = append(steps, record.Expiry{Life: born})
	}
	var unheld, released []record.Dot
	var expiries []record.Expiry
	for _, e := range steps {
		_, l := u.standingLife(e.Life)
		_, gone := u.tx.Get(table.Gone.Key().Dot(e.Life))
		switch {
		case l != nil:
			for _, successor := range l.Successors {
				expiries = append(expiries, record.Expiry{Life: e.Life, Successor: successor})
			}
		case !gone: // A checkpoint speaks for it.
			continue
		case b.Expire != nil:
			expiries = append(expiries, e)
		}
		if b.Unhold != nil {
			unheld = append(unheld, e.Life)
		}
		if gone || l.releasedBy(u.Site) {
			released = append(released, e.Life)
		}
	}
	appendBatches(u, unheld, func(batch []record.Dot) record.Body { return record.Body{Unhold: batch} })
	appendBatches(u, expiries, func(batch []record.Expiry) record.Body { return record.Body{Expire: batch} })
	appendBatches(u, released, func(batch []record.Dot) record.Body { return record.Body{Release: batch} })
}
