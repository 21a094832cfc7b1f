package catalog_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Sites that all write to a bucket make such a history: each snapshot builds on the last of every site.
func TestFreeingABraidedHistoryTakesWorkInProportionToItsLength(t *testing.T) {
	for name, test := range map[string]struct {
		trash     time.Duration
		restarted bool
	}{"with no trash period": {}, "after a trash period": {trash: time.Hour}, "after a restart": {restarted: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, c, talk := lockers(t)
			for _, site := range []locker{a, b, c} {
				site.SetBatch(50)
			}
			var ids []record.ID
			for range 60 {
				parents := ids[max(len(ids)-3, 0):]
				for _, site := range []locker{a, b, c} {
					site.Listings.List(site.Disk, parents...)
					ids = append(ids, site.commit("db", parents...))
				}
				talk()
			}
			if err := a.Lives.Forget(a.Disk, ids...); err != nil {
				t.Fatal(err)
			}
			talk()

			release := func(site locker, tx kv.Tx) {
				for now := time.Hour; now < 9*time.Hour; now += time.Hour {
					site.Trash.Tick(tx, now)
					site.Trash.Release(tx, site.Trash.Due(tx, test.trash), test.trash)
				}
			}
			tx := &counting{Tx: a.Disk}
			release(a, tx)
			release(b, b.Disk)
			release(c, c.Disk)
			if test.restarted {
				a.StartOn(a.Disk) // It frees nothing until the others have acknowledged its new log.
			}
			for range 3 {
				a.Hear(tx, b.Site)
				a.Hear(tx, c.Site)
				if test.restarted {
					b.Hear(b.Disk, a.Site)
					c.Hear(c.Disk, a.Site)
				}
			}
			for a.Log.Untidy(tx) {
				a.Log.Tidy(tx)
			}
			if left := a.Snapshots.Counts(a.Disk).Trashed; left > 0 || tx.reads > 60*len(ids) {
				t.Errorf("%d of %d snapshots are left after %d reads", left, len(ids), tx.reads)
			}
		})
	}
}
