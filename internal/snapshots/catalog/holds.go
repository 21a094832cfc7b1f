package catalog

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Hold is HoldFor without a reason.
func (lv *Lives) Hold(tx kv.Tx, ids ...record.ID) error { return lv.HoldFor(tx, "", ids...) }

// HoldFor keeps snapshots from expiring until UnholdFor that reason, and undeletes them if need be.
func (lv *Lives) HoldFor(tx kv.Tx, reason string, ids ...record.ID) error {
	if !KeepsReasons(tx) {
		reason = ""
	}
	return lv.revive(tx, ids, !lv.old.ReviveOnlySynced, func(u *update, s *stored) {
		u.append(record.Body{Revive: &record.Revive{Snapshot: s.Encoded, Hold: true}, Reason: reason})
		u.unhold(repeatedHolds(tx, s, reason))
	})
}

// repeatedHolds returns the holds that a new one for the same reason replaces, so that a list reads one record for each reason.
func repeatedHolds(r kv.Reader, s *stored, reason string) []record.Dot {
	if !KeepsReasons(r) {
		return nil
	}
	ofClash, _ := s.clashHold(r)
	return slices.DeleteFunc(s.holdsFor(r, reason), func(born record.Dot) bool { return born == ofClash })
}

func (s *stored) holdsFor(r kv.Reader, reason string) (lives []record.Dot) {
	for _, l := range s.Lives {
		if l.Held && reasonOf(r, l.Born) == reason {
			lives = append(lives, l.Born)
		}
	}
	return lives
}

// KeepsReasons reports whether a new hold's record has its reason. That does not wait for other sites:
// one with release 0.6 stores the record as it came, and reads the reason once it is upgraded.
func KeepsReasons(r kv.Reader) bool { return kv.Format(r) >= 7 }

// Unhold is UnholdFor the holds that have no reason.
func (lv *Lives) Unhold(tx kv.Tx, ids ...record.ID) error { return lv.UnholdFor(tx, "", ids...) }

// UnholdFor removes those holds on snapshots that this site knows of, and that have exactly this reason.
func (lv *Lives) UnholdFor(tx kv.Tx, reason string, ids ...record.ID) error {
	all, err := loadAll(tx, ids)
	if err != nil {
		return err
	}
	var lives []record.Dot
	for _, s := range all {
		lives = append(lives, s.holdsFor(tx, reason)...)
	}
	u := lv.log.begin(tx)
	u.unhold(lives)
	u.finish()
	return nil
}

func (u *update) unhold(lives []record.Dot) {
	appendBatches(u, lives, func(batch []record.Dot) record.Body { return record.Body{Unhold: batch} })
}

func (u *update) applyUnhold(lives []record.Dot) {
	for _, born := range lives {
		u.changeLife(born, func(_ *stored, l *life) { l.Held = false })
	}
}

// reasonOf returns the reason of the hold that began a life. No checkpoint drops that record while the life lasts.
func reasonOf(r kv.Reader, born record.Dot) string {
	for began := range ledger.Within(r, record.Span{Log: born.Log, From: born.Seq, To: born.Seq}) {
		return began.Body.Reason
	}
	return ""
}

// HeldFor returns the reasons of the holds on a snapshot, in order and each once. That of a hold without one is "".
func (lv *Lives) HeldFor(r kv.Reader, e *Entry) (reasons []string) {
	if !e.Held {
		return nil
	}
	for _, l := range load(r, e.ID).Lives {
		if l.Held {
			reasons = append(reasons, reasonOf(r, l.Born))
		}
	}
	slices.Sort(reasons)
	return slices.Compact(reasons)
}

// Rescuable reports whether Retrials.Rescue would take a snapshot out of the trash, once the site is synced.
func (tr *Trash) Rescuable(r kv.Reader, id record.ID) bool {
	s, now := load(r, id), table.LoadState(r)
	return s != nil && s.expired() && (s.Listed || tr.mayReviveIn(r, &now, s))
}

// Released yields the snapshots in the trash that this site has released, and has yet to free.
func (tr *Trash) Released(r kv.Reader) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		view := tr.viewer(r)
		for k, id := range table.ReleasedIndex.Key().All(r) {
			if s := load(r, record.ID(id)); s.Lives[0].Born == table.LastDot(k) && s.releasedBy(tr.Site) && !yield(view.entry(s)) {
				return
			}
		}
	}
}

// OfLife returns the snapshot that a life belongs to, or false if the life is gone.
func (tr *Trash) OfLife(r kv.Reader, born record.Dot) (Entry, bool) {
	s := loadLife(r, born)
	if s == nil {
		return Entry{}, false
	}
	return tr.viewer(r).entry(s), true
}
