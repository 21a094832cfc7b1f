package usage_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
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
	saved, err := s.Lead().Gate.Commit(t.Context(), record.Snapshot{Host: "h", Dataset: "d", Key: backup.Key, Time: time.Now()}, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), added)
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
	saved, err := s.Lead().Gate.Commit(t.Context(), record.Snapshot{Host: "h", Dataset: "d", Key: backup.Key, Time: time.Now()}, s.Prove(s.Upload(meshtest.Build(nil)), record.ID{}), added)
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
