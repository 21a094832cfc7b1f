package catalogtest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// CheckTallies compares a site's tallies with a scan of its unlisted and trashed snapshots.
func CheckTallies(c *catalog.Catalog, r kv.Reader) error {
	type totals map[string][2]uint64
	kept, scanned := totals{}, totals{}
	add := func(to totals, t catalog.Tally) {
		snapshots, bytes := uint64(t.Snapshots), t.Bytes
		t.Snapshots, t.Bytes = 0, 0
		kind := fmt.Sprint(t)
		to[kind] = [2]uint64{to[kind][0] + snapshots, to[kind][1] + bytes}
	}
	for _, t := range slices.AppendSeq(slices.Collect(c.Tallies.Unlisted(r)), c.Trash.Tallies(r)) {
		add(kept, t)
	}
	all := slices.Collect(c.Trash.All(r, 0))
	for e := range c.Snapshots.Unlisted(r, 0) {
		all = append(all, catalog.Trashed{Entry: e})
	}
	for _, e := range all {
		if e.Listed() {
			e.Sites, e.Holders = nil, nil
		}
		add(scanned, catalog.Tally{
			Snapshots: 1, Bytes: e.Snapshot.Bytes, State: e.State, Undeletable: e.Undeletable,
			Sites: e.Sites, Holders: e.Holders, Damaged: e.Damaged, WaitingFor: e.WaitingFor,
		})
	}
	if !maps.Equal(kept, scanned) {
		return fmt.Errorf("the tallies of %s are %v, and a scan finds %v", c.Site, kept, scanned)
	}
	return nil
}
