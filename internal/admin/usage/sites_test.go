package usage_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

const mib = 1 << 20

// underQuota starts sites that are in contact, and at which every host may add 5 MiB.
func underQuota(t *testing.T, options meshtest.Options) (*gossiptest.Mesh, []*meshtest.Site) {
	m, sites := meshtest.Start(t, options)
	quota := api.Quota{Name: "all", Hosts: []string{"*"}, NightlyBytes: 5 * mib}
	meshtest.Must(t, sites[0].Lead().Gossip.Set(t.Context(), usage.QuotaTopic, quota.Name, kv.Encode(quota)))
	for _, s := range sites {
		s.Eventually("the quota and contact", func() bool {
			contacts := s.Lead().Gossip.Contacts()
			return s.Lead().Meter.HasQuota("h") && len(contacts) == len(sites)-1 && !slices.ContainsFunc(contacts, func(c gossip.Contact) bool { return !c.Up })
		})
	}
	return m, sites
}

func patient(_ *meshtest.Site, n *meshtest.Node) { n.Meter.BePatient() }

// endTogether makes a backup of each size at the sites in turn, ends them at once, and returns how many were let through.
func endTogether(t *testing.T, sites []*meshtest.Site, host string, sizes ...uint64) (saved int) {
	t.Helper()
	endings, errs := make([]usage.Ending, len(sizes)), make([]error, len(sizes))
	for i, size := range sizes {
		endings[i] = usage.Ending{Backup: usage.Backup{Host: host, Key: record.NewKey()}, Changed: size}
		meshtest.Must(t, sites[i%len(sites)].Lead().Meter.Charge(t.Context(), usage.Upload{Backup: endings[i].Backup, Sent: size, Plain: size, Added: size}))
	}
	var calls sync.WaitGroup
	for i, ending := range endings {
		meter := sites[i%len(sites)].Lead().Meter
		calls.Go(func() { _, errs[i] = meter.Settle(t.Context(), ending) })
	}
	calls.Wait()
	for _, err := range errs {
		if err == nil {
			saved++
		} else if rpc.CodeOf(err) != rpc.Conflict {
			t.Fatal(err)
		}
	}
	return saved
}

func TestBackupsThatEndTogetherAtSeveralSitesShareOneQuota(t *testing.T) {
	virtual.Test(t, testBackupsThatEndTogetherAtSeveralSitesShareOneQuota)
}

func testBackupsThatEndTogetherAtSeveralSitesShareOneQuota(t *testing.T) {
	_, sites := underQuota(t, meshtest.Options{Sites: 3, Nodes: 1, Setup: patient})
	for host, c := range map[string]struct {
		sizes []uint64
		saved int
	}{
		"one-fits":  {slices.Repeat([]uint64{4 * mib}, 3), 1},
		"two-fit":   {slices.Repeat([]uint64{2 * mib}, 6), 2},
		"all-fit":   {slices.Repeat([]uint64{mib}, 5), 5},
		"small-one": {[]uint64{4 * mib, 4 * mib, mib / 2}, 2},
	} {
		if saved := endTogether(t, sites, host, c.sizes...); saved != c.saved {
			t.Errorf("%s: %d were let through, want %d", host, saved, c.saved)
		}
	}
}

func TestASiteThatIsCutOffKeepsAQuotaByItself(t *testing.T) {
	virtual.Test(t, testASiteThatIsCutOffKeepsAQuotaByItself)
}

func testASiteThatIsCutOffKeepsAQuotaByItself(t *testing.T) {
	m, sites := underQuota(t, meshtest.Options{Sites: 2, Nodes: 1})
	m.Cut(sites[0].Site, sites[1].Site)
	if saved := endTogether(t, sites[:1], "h", 4*mib, 4*mib); saved != 1 {
		t.Errorf("%d were let through", saved)
	}
}

// noise returns a snapshot's worth of chunks, of 64 KiB each.
func noise(seed byte, size int) *meshtest.Snapshot {
	snap := meshtest.Build(nil)
	for random := rand.NewChaCha8([32]byte{seed}); size > 0; size -= 64 << 10 {
		data := make([]byte, 64<<10)
		_, _ = random.Read(data) // It never fails.
		snap.Chunks[chunk.Sum(data)] = data
	}
	return snap
}

func TestAHostIsNotChargedForWhatItsSiteHasYetToFetch(t *testing.T) {
	virtual.Test(t, testAHostIsNotChargedForWhatItsSiteHasYetToFetch)
}

func testAHostIsNotChargedForWhatItsSiteHasYetToFetch(t *testing.T) {
	_, sites := underQuota(t, meshtest.Options{Sites: 2, Idle: []string{"replicate"}, Setup: patient})
	old := sites[0].Save(noise(1, 8*mib))
	behind := sites[1]
	behind.Eventually("news of the snapshot", func() bool { e, _ := behind.Lookup(old.ID); return len(e.Sites) > 0 })
	backUp := func(blocks []block.Block) (record.Added, error) {
		meter, b := behind.Lead().Meter, usage.Backup{Host: old.Host, Key: record.NewKey()}
		for _, one := range blocks {
			size := uint64(len(one.Encoded))
			upload := usage.Upload{Backup: b, Sent: size, Plain: size, Added: size, Names: one.Chunks[0].Name, Lacking: []block.Block{one}}
			if err := meter.Charge(t.Context(), upload); err != nil {
				return record.Added{}, err
			}
		}
		return meter.Settle(t.Context(), usage.Ending{Backup: b})
	}
	if added, err := backUp(append(old.Blocks(), noise(2, mib).Blocks()...)); err != nil || added.Stored/mib != 1 {
		t.Errorf("1 MiB that is new to the mesh cost %+v: %v", added, err)
	}
	whole := usage.Upload{Backup: usage.Backup{Host: old.Host, Key: record.NewKey()}, Lacking: old.Blocks()}
	for _, one := range whole.Lacking {
		whole.Sent += uint64(len(one.Encoded))
	}
	whole.Plain, whole.Added = whole.Sent, whole.Sent
	if err := behind.Lead().Meter.Charge(t.Context(), whole); err != nil {
		t.Errorf("one upload that is larger than the quota, and all old: %v", err)
	}
	if _, err := backUp(noise(3, 8*mib).Blocks()); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("8 MiB that are new to the mesh: %v", err)
	}
}

// Each wait for it would use up the time in which the others' claims are heard.
func TestABackupAsksASilentSiteOnlyOnce(t *testing.T) {
	virtual.Test(t, testABackupAsksASilentSiteOnlyOnce)
}

func testABackupAsksASilentSiteOnlyOnce(t *testing.T) {
	_, sites := underQuota(t, meshtest.Options{Sites: 3, Nodes: 1, Setup: patient})
	var asked atomic.Int64
	sites[2].Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path != "/usage/page" {
			return handle()
		}
		asked.Add(1)
		time.Sleep(100 * time.Millisecond) // so that the claims meet
		return rpc.Errorf(rpc.Internal, "it gives no answer")
	})
	sizes := slices.Repeat([]uint64{4 * mib}, 4)
	if saved := endTogether(t, sites[:2], "h", sizes...); saved != 1 || asked.Load() > int64(len(sizes)) {
		t.Errorf("%d were let through, and the silent site was asked %d times", saved, asked.Load())
	}
}

func TestARebuildingSiteAllowsForASnapshotWhoseOnlyHolderIsSilent(t *testing.T) {
	virtual.Test(t, testARebuildingSiteAllowsForASnapshotWhoseOnlyHolderIsSilent)
}

func testARebuildingSiteAllowsForASnapshotWhoseOnlyHolderIsSilent(t *testing.T) {
	_, sites := underQuota(t, meshtest.Options{Sites: 3, Idle: []string{"replicate"}, Setup: patient})
	silent, rebuilt := sites[0], sites[2]
	large, small := silent.Upload(noise(1, 64<<10)), sites[1].Save(noise(2, 64<<10))
	silent.Eventually("a commit", func() bool {
		proof := silent.Prove(large, record.ID{})
		if proof == nil {
			return false
		}
		var err error
		large.ID, err = silent.Lead().Commit(t.Context(), record.Snapshot{Host: large.Host, Dataset: "large", Key: record.Key{1}, Bytes: 8 * mib}, proof, record.Added{})
		return err == nil
	})
	silent.Intercept(meshtest.Refuse("/usage/holds"))
	for i := range rebuilt.Nodes {
		rebuilt.Wipe(i)
	}
	rebuilt.Restart(0, 1, 2)
	rebuilt.Eventually("the catalog", func() bool {
		var stage rebuild.Stage
		rebuilt.View(func(r kv.Reader) { stage = rebuild.StatusOf(rebuilt.Catalog.Mesh, r).Stage })
		one, _ := rebuilt.Lookup(large.ID)
		other, _ := rebuilt.Lookup(small.ID)
		return stage == rebuild.Fetching && len(one.Sites) > 0 && len(other.Sites) > 0 && rebuilt.Lead().Meter.HasQuota(large.Host)
	})
	for _, c := range []struct {
		size uint64
		want rpc.Code
	}{{14 * mib, rpc.Conflict}, {12 * mib, ""}} {
		upload := usage.Upload{Backup: usage.Backup{Host: large.Host, Key: record.NewKey()}, Sent: c.size, Plain: c.size, Added: c.size, Lacking: large.Blocks()}
		if err := rebuilt.Lead().Meter.Charge(t.Context(), upload); rpc.CodeOf(err) != c.want {
			t.Errorf("%d MiB give %v", c.size/mib, err)
		}
	}
}
