package catalog_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestPagesOfTheTrashNameEachSnapshotOnceWhileItsStateChanges(t *testing.T) {
	for _, mostSorted := range []int{100, 3} {
		a, _, _, _ := lockers(t)
		a.commit("stays")
		var want, got []record.ID
		for range 20 {
			id := a.commit("h")
			a.forgets(id, true)
			want = append(want, id)
		}
		for position, more := []byte(nil), true; more; {
			more = false
			for trashed := range catalog.TrashAfter(a.Trash, a.Disk, position, mostSorted) {
				got, position, more = append(got, trashed.ID), trashed.Position, true
				break
			}
			due := a.Trash.Due(a.Disk, 0) // Between two pages, the last of those is released.
			a.Trash.Release(a.Disk, due[max(0, len(due)-1):], 0)
		}
		if slices.SortFunc(want, record.ID.Compare); !slices.Equal(got, want) {
			t.Errorf("sorting up to %d, the pages have %d snapshots of %d", mostSorted, len(got), len(want))
		}
	}
}
