package replicate

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
)

func TestTheNewestListsOfKeysAreFoundInABacklogOfAnyLength(t *testing.T) {
	here, maker, _ := catalogtest.Found(t)
	want := map[sealer]record.ID{}
	for range 3 {
		for _, s := range []record.Snapshot{
			{Dataset: "files"}, {Dataset: record.SealsDataset("one"), Kind: record.KindSeal}, {Dataset: record.SealsDataset("two"), Kind: record.KindSeal},
		} {
			s.Host, s.Key = "host", record.NewKey()
			id, err := maker.Listings.Commit(maker.Disk, s)
			if err != nil {
				t.Fatal(err)
			}
			if s.Kind == record.KindSeal {
				want[sealer{s.Host, s.Dataset, maker.Site}] = id
			}
		}
	}
	here.Hear(here.Disk, maker)
	for _, window := range []int{1, 100} {
		d, lists := &director{Replicator: &Replicator{Config: Config{Catalog: here.Catalog}, window: window}}, map[sealer]*keyList{}
		seq := d.updateKeyLists(here.Disk, lists, 0)
		for by, id := range want {
			if l := lists[by]; l == nil || l.seal != id || len(lists) != len(want) || seq != 9 {
				t.Errorf("with a window of %d, %v has %v of %d lists, and it goes on from %d", window, by, l, len(lists), seq)
			}
		}
	}
}
