package catalog_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestOnlyBackupsThatWereMadeApartAreSiblings(t *testing.T) {
	known := map[record.ID]catalog.Entry{}
	made := func(site string, key record.Key, parents ...record.ID) *catalog.Entry {
		s := record.Snapshot{Origin: site, Key: key, Order: uint64(len(known) + 1), Parents: parents}
		known[s.ID()] = catalog.Entry{ID: s.ID(), Snapshot: s}
		return new(known[s.ID()])
	}
	base := made("a", record.NewKey())
	first := made("a", record.NewKey(), base.ID)
	for name, c := range map[string]struct {
		other *catalog.Entry
		want  bool
	}{
		"at another site":        {made("b", record.NewKey(), base.ID), true},
		"at the same site":       {made("a", record.NewKey(), base.ID), false},
		"the same backup again":  {made("b", first.Snapshot.Key, base.ID), false},
		"an unlinked grandchild": {made("b", record.NewKey(), made("b", record.NewKey(), first.ID).ID), false},
	} {
		lookup := func(id record.ID) catalog.Entry { return known[id] }
		if catalog.Apart(first, c.other, lookup) != c.want || catalog.Apart(c.other, first, lookup) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
