package catalog

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// mostSorted is the largest trash whose IDs are sorted for each page. For a larger one it is less work to read every snapshot once.
const mostSorted = 50_000

// positionMark begins a Position. It sorts before every key, so a node of release 0.6 that is given one starts again and leaves nothing out.
const positionMark = 0

// After is All in the order of the IDs, from a Position that is empty at first. It is for pages, since a snapshot
// moves within the order of All while it is in the trash.
func (tr *Trash) After(r kv.Reader, trash time.Duration, position []byte) iter.Seq[Trashed] {
	return tr.after(r, trash, position, mostSorted)
}

func (tr *Trash) after(r kv.Reader, trash time.Duration, position []byte, most int) iter.Seq[Trashed] {
	var last record.ID
	if len(position) == 1+len(last) && position[0] == positionMark {
		last = record.ID(position[1:])
	}
	return tr.describe(r, trash, func(yield func(*stored) bool) {
		ids, few := trashedAfter(r, last, most)
		if few {
			for _, id := range ids {
				if !yield(load(r, id)) {
					return
				}
			}
			return
		}
		for k, v := range table.Snapshots.Key().AllAfter(r, table.Snapshots.Key().ID(last)) {
			if !yield(decodeStored(table.LastID(k), v)) {
				return
			}
		}
	})
}

// trashedAfter returns in order the later IDs that have an expired life, unless the trash has over most.
func trashedAfter(r kv.Reader, last record.ID, most int) (ids []record.ID, few bool) {
	rows := 0
	for _, index := range []table.Table{table.ReleasedIndex, table.TrashIndex} {
		for _, id := range index.Key().All(r) {
			if rows++; rows > most {
				return nil, false
			}
			if record.ID(id).Compare(last) > 0 {
				ids = append(ids, record.ID(id))
			}
		}
	}
	slices.SortFunc(ids, record.ID.Compare)
	return slices.Compact(ids), true
}
