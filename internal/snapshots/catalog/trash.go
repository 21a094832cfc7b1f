package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Lost yields the snapshots in the trash that this site fetches again: see State.Refetched. If there are any, it reads all of the trash.
func (tr *Trash) Lost(r kv.Reader) iter.Seq[Entry] {
	return tr.trashWhere(r, func(t Tally) bool { return t.Refetched() })
}

// Elsewhere yields the snapshots that are Undeletable, and not Listed. If there are any, it reads all of the trash.
func (tr *Trash) Elsewhere(r kv.Reader) iter.Seq[Entry] {
	return tr.trashWhere(r, func(t Tally) bool { return t.Undeletable && !t.Listed() })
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
