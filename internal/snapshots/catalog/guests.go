package catalog

import (
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// A pin lapses soon after its holder is killed or cut off. Other holders then start over, but a guest that runs on a served
// disk can't. So an expired snapshot gets a whole trash period from the last time that its server was heard.

// NoteGuest records that a disk of a snapshot is being served, if the snapshot has expired or may be dropped.
func (tr *Trash) NoteGuest(tx kv.Tx, id record.ID) {
	if s := load(tx, id); s != nil && (s.expired() || !tr.snapshots.Keeps(tx, s.snapshot.Host)) {
		kv.Store(tx, table.Guests.Key().ID(id), uint64(0))
	}
}

// guests yields when the period of each served snapshot began, or zero if the next Tick will begin it.
func guests(r kv.Reader) iter.Seq2[record.ID, uint64] {
	return func(yield func(record.ID, uint64) bool) {
		for k := range table.Guests.Key().All(r) {
			if since, _ := kv.Load[uint64](r, k); !yield(table.LastID(k), since) {
				return
			}
		}
	}
}

// guestLeft returns the rest of that period.
func guestLeft(r kv.Reader, now *table.State, id record.ID, trash time.Duration) time.Duration {
	since, was := kv.Load[uint64](r, table.Guests.Key().ID(id))
	if !was {
		return 0
	}
	return trashLeft(now, &life{Since: since}, trash)
}
