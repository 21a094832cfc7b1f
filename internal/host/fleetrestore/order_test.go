package fleetrestore

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/restore"
)

func TestTheJobWithTheNewerFilesGoesOnTop(t *testing.T) {
	job := func(source string, began, order uint64, ordersAt, stockAt int64) *locatedJob {
		file := func(sec int64) mt.Item { return mt.File("text").With(func(e *manifest.Entry) { e.ModTime.Sec = sec }) }
		store := chunk.Map{}
		root := mt.Tree{"/srv/db/orders": file(ordersAt), "/srv/db/stock": file(stockAt)}.Build(store)
		info := &api.SnapshotInfo{Snapshot: record.Snapshot{Began: began, Order: order, Root: root}}
		return &locatedJob{info: info, layer: restore.NewLayer(&info.Snapshot, []string{source}, store)}
	}
	for name, c := range map[string]struct {
		nightly        *locatedJob
		onTop, doubted bool
	}{
		"it read the folder first":          {job("/srv", 7, 9, 1, 2), false, false},
		"it read the folder last":           {job("/srv", 7, 9, 3, 2), true, false},
		"it read some first, and some last": {job("/srv", 7, 9, 1, 3), true, true},
		"it began after a rollback":         {job("/srv", 8, 9, 1, 1), true, false},
	} {
		sorted := byFreshness(t.Context(), []*locatedJob{job("/srv/db", 7, 7, 2, 2), c.nightly})
		if onTop, doubted := sorted[1] == c.nightly, c.nightly.caveat != ""; onTop != c.onTop || doubted != c.doubted {
			t.Errorf("%s: on top is %v, and the caveat is %q", name, onTop, c.nightly.caveat)
		}
	}
}
