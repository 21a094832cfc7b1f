package usage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestLastNightIncludesASnapshotThatHasBeenFreed(t *testing.T) {
	virtual.Test(t, testLastNightIncludesASnapshotThatHasBeenFreed)
}

func testLastNightIncludesASnapshotThatHasBeenFreed(t *testing.T) {
	_, sites := underQuota(t, meshtest.Options{Sites: 2, Setup: patient})
	s, backup := sites[0], usage.Backup{Host: "h", Key: record.NewKey()}
	meshtest.Must(t, s.Lead().Meter.Charge(t.Context(), usage.Upload{Backup: backup, Sent: mib, Plain: mib, Added: mib}))
	added, err := s.Lead().Meter.Settle(t.Context(), usage.Ending{Backup: backup})
	meshtest.Must(t, err)
	saved, err := s.Lead().Commit(t.Context(), record.Snapshot{Host: "h", Dataset: "d", Key: backup.Key, Time: time.Now()}, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), added)
	meshtest.Must(t, err)
	expect := func(when string) {
		if got := *meshtest.Ask(s, api.Usage, api.UsageRequest{}); len(got) != 1 || got[0].AddedBytes != mib || got[0].UnsavedBytes != 0 {
			t.Errorf("%s: %+v", when, got)
		}
	}
	expect("listed")
	meshtest.Ask(s, api.Forget, api.IDs{IDs: []record.ID{saved}})
	s.Eventually("the snapshot to be freed", func() bool { _, known := s.Lookup(saved); return !known })
	expect("freed")
	s = sites[1]
	s.Eventually("the other site to free it", func() bool { _, known := s.Lookup(saved); return !known })
	expect("freed at the other site")
}

func TestOtherSitesCountAFreedSnapshotOfAHostWithoutAQuota(t *testing.T) {
	virtual.Test(t, testOtherSitesCountAFreedSnapshotOfAHostWithoutAQuota)
}

func testOtherSitesCountAFreedSnapshotOfAHostWithoutAQuota(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2})
	s, backup := sites[0], usage.Backup{Host: "h", Key: record.NewKey()}
	meshtest.Must(t, s.Lead().Meter.Charge(t.Context(), usage.Upload{Backup: backup, Sent: mib, Plain: mib, Added: mib}))
	added, err := s.Lead().Meter.Settle(t.Context(), usage.Ending{Backup: backup})
	meshtest.Must(t, err)
	saved, err := s.Lead().Commit(t.Context(), record.Snapshot{Host: "h", Dataset: "d", Key: backup.Key, Time: time.Now()}, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), added)
	meshtest.Must(t, err)
	other := sites[1]
	other.Eventually("the record to arrive", func() bool { _, known := other.Lookup(saved); return known })
	meshtest.Ask(s, api.Forget, api.IDs{IDs: []record.ID{saved}})
	other.Eventually("the snapshot to be freed", func() bool { _, known := other.Lookup(saved); return !known })
	other.Eventually("the backup to count", func() bool {
		got := *meshtest.Ask(other, api.Usage, api.UsageRequest{})
		return len(got) == 1 && got[0].AddedBytes == mib
	})
}

func TestANewLeaderCountsAFreedSnapshotUntilItIsADayOld(t *testing.T) {
	virtual.Test(t, testANewLeaderCountsAFreedSnapshot)
}

func testANewLeaderCountsAFreedSnapshot(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
	s := sites[0]
	// The meter hears nothing of these backups, as if they were made under another leader.
	commit := func(host string, later time.Duration) record.ID {
		snapshot := record.Snapshot{Host: host, Dataset: "d", Key: record.NewKey(), Time: time.Now().Add(later)}
		saved, err := s.Lead().Commit(t.Context(), snapshot, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), record.Added{Stored: mib})
		meshtest.Must(t, err)
		return saved
	}
	saved := commit("h", 0)
	meshtest.Ask(s, api.Forget, api.IDs{IDs: []record.ID{saved}})
	s.Eventually("the snapshot to be freed", func() bool { _, known := s.Lookup(saved); return !known })
	if got := *meshtest.Ask(s, api.Usage, api.UsageRequest{}); len(got) != 1 || got[0].AddedBytes != mib || got[0].WouldFreeBytes != 0 {
		t.Errorf("the usage is %+v", got)
	}
	for _, c := range []struct {
		later time.Duration
		rows  int
	}{{23 * time.Hour, 1}, {25 * time.Hour, 0}} {
		commit("other", c.later)
		s.Eventually("the cost to stay or go", func() (right bool) {
			s.Lead().Group.Look(func(r kv.Reader) {
				right = len(slices.Collect(catalog.FreedCosts(r, time.Time{}, time.Now()))) == c.rows &&
					len(slices.Collect(catalog.FreedCostsOf(r, "h", time.Time{}, time.Now()))) == c.rows
			})
			return right
		})
	}
}

func TestAQuotaCountsAFreedSnapshotOnce(t *testing.T) {
	virtual.Test(t, testAQuotaCountsAFreedSnapshotOnce)
}

func testAQuotaCountsAFreedSnapshotOnce(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
	s := sites[0]
	// The hosts have no quota yet, so their attempts are not in the catalog.
	hosts := []string{"new-leader", "same-leader"}
	for _, host := range hosts {
		backup := usage.Backup{Host: host, Key: record.NewKey()}
		meshtest.Must(t, s.Lead().Meter.Charge(t.Context(), usage.Upload{Backup: backup, Sent: 3 * mib, Plain: 3 * mib, Added: 3 * mib}))
		added, err := s.Lead().Meter.Settle(t.Context(), usage.Ending{Backup: backup})
		meshtest.Must(t, err)
		saved, err := s.Lead().Commit(t.Context(), record.Snapshot{Host: host, Dataset: "d", Key: backup.Key, Time: time.Now()}, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), added)
		meshtest.Must(t, err)
		if host == "new-leader" {
			s.Lead().Meter.Forget()
		}
		meshtest.Ask(s, api.Forget, api.IDs{IDs: []record.ID{saved}})
		s.Eventually("the snapshot to be freed", func() bool { _, known := s.Lookup(saved); return !known })
	}
	meshtest.Ask(s, api.SetQuota, api.Quota{Name: "all", Hosts: []string{"*"}, NightlyBytes: 5 * mib})
	for _, host := range hosts {
		tooLarge := usage.Upload{Backup: usage.Backup{Host: host, Key: record.NewKey()}, Sent: 2*mib + 1, Plain: 2*mib + 1, Added: 2*mib + 1}
		if err := s.Lead().Meter.Charge(t.Context(), tooLarge); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("%s: an upload past the quota got %v", host, err)
		}
		if saved := endTogether(t, sites, host, 2*mib, 2*mib); saved != 1 {
			t.Errorf("%s: %d backups were let through, with room for one", host, saved)
		}
	}
}

func TestWhatNoSnapshotAccountsForEndsAfterANight(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
		s, snapshot := sites[0], record.Snapshot{Host: "h", Dataset: "d", Key: record.NewKey(), Time: time.Now().Add(time.Minute - api.Night)}
		saved, err := s.Lead().Commit(t.Context(), snapshot, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), record.Added{Stored: mib})
		meshtest.Must(t, err)
		meshtest.Ask(s, api.Forget, api.IDs{IDs: []record.ID{saved}})
		for _, hosts := range []int{1, 0} {
			time.Sleep(40 * time.Second)
			if got := *meshtest.Ask(s, api.Usage, api.UsageRequest{}); len(got) != hosts {
				t.Errorf("%v after the backup: %+v", time.Since(snapshot.Time), got)
			}
		}
	})
}

func TestSitesThatFreeManySnapshotsAtOnceShareTheTelling(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const count = 150
		_, sites := meshtest.Start(t, meshtest.Options{Sites: 3, Idle: []string{"replicate"}})
		s := sites[0]
		var all api.IDs
		for range count {
			all.IDs = append(all.IDs, begin(t, s).save(1000).saved)
		}
		records := func() (sum uint64) {
			time.Sleep(20 * time.Second)
			s.View(func(r kv.Reader) {
				for _, last := range ledger.Vector(r) {
					sum += last
				}
			})
			return sum
		}
		before := records()
		meshtest.Ask(s, api.Forget, all)
		if made := records() - before; made < count || made > 2*count {
			t.Errorf("the sites made %d records for %d snapshots", made, count)
		}
	})
}
