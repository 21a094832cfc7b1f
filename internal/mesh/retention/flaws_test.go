package retention

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestASnapshotKeptForReturnedFilesKeepsNoEarlierOnes(t *testing.T) {
	var earlier, kept, newest candidate
	for i, c := range []*candidate{&earlier, &kept, &newest} {
		c.ID, c.Snapshot.Order, c.Snapshot.Spoiling = record.ID{byte(i + 1)}, uint64(i+1), 1
	}
	k := record.SparedOf(kept.ID, &kept.Snapshot, 1)
	k.Returned = true
	newest.Snapshot.Spares, newest.named = []record.Spared{k}, []*candidate{&kept}
	for _, kept.counts = range []bool{true, false} {
		if !newest.spares(&kept) || newest.spares(&earlier) == kept.counts {
			t.Errorf("it is at every site: %v; it is spared: %v, and the earlier one: %v", kept.counts, newest.spares(&kept), newest.spares(&earlier))
		}
	}
}
