package catalog

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Lost yields the snapshots that are Refetched. If there are any, it reads all of the trash.
func (tr *Trash) Lost(r kv.Reader) iter.Seq[Entry] {
	return tr.trashWhere(r, func(t Tally) bool { return t.Refetched })
}

// Elsewhere yields the snapshots that are Undeletable, and not Listed. If there are any, it reads all of the trash.
func (tr *Trash) Elsewhere(r kv.Reader) iter.Seq[Entry] {
	return tr.trashWhere(r, func(t Tally) bool { return t.Undeletable && !t.Listed })
}

func (tr *Trash) trashWhere(r kv.Reader, match func(Tally) bool) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if rebuild.Halfway(r) || !tr.tallies.mayHave(r, true, match) {
			return
		}
		seen := map[record.ID]bool{}
		for _, index := range []table.Table{table.TrashIndex, table.ReleasedIndex} {
			for e := range tr.entries(r, index.Key().All(r), idInValue) {
				if match(tallyOf(&e, nil, total{})) && !seen[e.ID] {
					if seen[e.ID] = true; !yield(e) {
						return
					}
				}
			}
		}
	}
}

// Orphaned returns the snapshots that a policy has expired for a successor which an operator had forgotten here before
// this site heard of that. Neither knew of the other, and each counted on what the other took away. It looks at
// some lives, and at those whose trash period has begun since a value of Elapsed. It returns the value for the next call.
func (rt *Retrials) Orphaned(r kv.Reader, lives []record.Dot, since time.Duration) (ids []record.ID, next time.Duration) {
	u, fit := rt.rescuer(r)
	if !fit {
		return nil, since
	}
	lives = slices.Clone(lives)
	for k := range r.Scan(table.TrashIndex.Key().Number(max(nanos(since), 1)), kv.PrefixEnd(table.TrashIndex.Key())) {
		lives = append(lives, table.LastDot(k))
	}
	for _, born := range lives {
		s := loadLife(r, born)
		l := s.life(born)
		mayBeCountedOn := func(id record.ID) bool {
			successor := load(r, id)
			return successor == nil || slices.ContainsFunc(successor.Lives, func(other life) bool {
				return !slices.Contains(other.Successors, record.ID{}) || other.Since == 0 || l.Since != 0 && other.Since >= l.Since
			})
		}
		if s.expired() && !slices.ContainsFunc(l.Successors, mayBeCountedOn) && u.mayRevive(s) {
			ids = append(ids, s.id)
		}
	}
	if len(ids) > 0 {
		return ids[:min(len(ids), rt.limits.batch)], since
	}
	return nil, duration(u.State.Elapsed)
}

// rescuer returns an update that only reads, and whether the site knows enough to undelete of its own accord.
func (rt *Retrials) rescuer(r kv.Reader) (u *update, fit bool) {
	u = &update{rules: rt.rules, log: rt.log, tx: readOnly{r}, State: table.LoadState(r)}
	return u, u.Synced && u.mayPromise(nil) == nil
}

// readOnly lets the rules of an update answer a question.
type readOnly struct{ kv.Reader }

func (readOnly) Set(_, _ []byte) { panic("catalog: a question has written") }
func (readOnly) Delete([]byte)   { panic("catalog: a question has written") }

// Of returns what keeps some snapshots now: their commits, undeletes and holds.
func (lv *Lives) Of(r kv.Reader, ids []record.ID) (lives []record.Dot) {
	for _, id := range ids {
		if s := load(r, id); s != nil {
			for _, l := range s.Lives {
				lives = append(lives, l.Born)
			}
		}
	}
	return lives
}

// Check refuses if one of the snapshots has been undeleted or held since Of returned these.
// So a request that has waited at a paused node can't undo a later one.
func (lv *Lives) Check(r kv.Reader, ids []record.ID, lives []record.Dot) error {
	known := make(map[record.Dot]bool, len(lives))
	for _, born := range lives {
		known[born] = true
	}
	for _, id := range ids {
		if s := load(r, id); s != nil && slices.ContainsFunc(s.Lives, func(l life) bool { return !l.expired() && !known[l.Born] }) {
			return rpc.Errorf(rpc.Conflict, "snapshot %s has been undeleted or held since this command began", id.Short())
		}
	}
	return nil
}
