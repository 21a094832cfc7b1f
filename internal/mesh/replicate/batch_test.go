package replicate_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// startBatching returns two sites that fetch in batches.
func startBatching(t *testing.T) (m *gossiptest.Mesh, a, b *meshtest.Site) {
	m, sites := start(t, 2)
	awaitBatching(sites[1])
	return m, sites[0], sites[1]
}

func awaitBatching(s *meshtest.Site) {
	s.Eventually("format 7", func() (on bool) {
		s.View(func(r kv.Reader) { on = formats.BetweenSites(r) >= 7 })
		return on
	})
}

// saveLine saves snapshots of a host, each with a small chunk that no other has.
func saveLine(s *meshtest.Site, host string, count int) (line []*meshtest.Snapshot) {
	for i := range count {
		line = append(line, s.Save(ofHost(host, manifesttest.File("shared", fmt.Sprint(host, " ", i)))))
	}
	return line
}

func ownChunk(host string, i int) chunk.Name { return chunk.Sum(fmt.Append(nil, host, " ", i)) }

// countRequests counts those for plans and segments that a site gets.
func countRequests(s *meshtest.Site) *atomic.Int64 {
	requests := new(atomic.Int64)
	s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if _, asked := replicate.Asked(call); asked {
			requests.Add(1)
		}
		return handle()
	})
	return requests
}

func TestALongHistoryCostsFewRequestsPacksAndEntries(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		m.Cut(a.Site, b.Site)
		line, requests := saveLine(a, "h", 300), countRequests(a)
		before := b.Leader().Group.Applied()
		m.Heal()
		for _, snap := range line {
			b.AwaitListed(snap, 1)
		}
		packs, entries := b.Lead().Store.Table.Summary().Packs, b.Leader().Group.Applied()-before
		if requests.Load() > 60 || packs > 60 || entries > 200 {
			t.Errorf("300 snapshots took %d requests, %d packs and %d entries", requests.Load(), packs, entries)
		}
		b.Restore(line...)
	})
}

func TestManySmallDatasetsShareTheirRequests(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		m.Cut(a.Site, b.Site)
		var all []*meshtest.Snapshot
		for host := range 80 {
			all = append(all, saveLine(a, fmt.Sprint("host", host), 3)...)
		}
		requests := countRequests(a)
		m.Heal()
		arrives(b, all...)
		if requests.Load() > 80 {
			t.Errorf("240 snapshots of 80 hosts took %d requests", requests.Load())
		}
	})
}

// As when each is fetched alone, the newest has all that was written, and the oldest all that was overwritten.
func TestABatchIsFetchedAgainstBothNeighbours(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const nights, chunks, edit = 8, 16, 2000
		m, a, b := startBatching(t)
		file := noise(0, chunks)
		arrives(b, a.Save(ofHost("h", file)))
		m.Cut(a.Site, b.Site)
		before := received(t, b)
		var missed []*meshtest.Snapshot
		for night := range nights {
			next, at := manifesttest.File(), 100+night*2*edit
			for i, c := range storetest.Chunks(uint64(night+1), chunks, edit) {
				old := file.Parts[i].(string)
				next.Parts = append(next.Parts, old[:at]+string(c.Data)+old[at+edit:])
			}
			file, missed = next, append(missed, a.Save(ofHost("h", next)))
		}
		var batched atomic.Bool
		a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			batched.CompareAndSwap(false, call.Path == segmentPath && replicate.OfBatch(call))
			return handle()
		})
		m.Heal()
		arrives(b, missed...)
		if moved, written := received(t, b)-before, int64(nights*chunks*edit); moved > written*108/100 || !batched.Load() {
			t.Errorf("%d bytes crossed the link, and %d were written. In a batch: %t", moved, written, batched.Load())
		}
	})
}

func TestASnapshotThatItsHolderCannotServeHoldsUpNoOtherOfItsBatch(t *testing.T) {
	for _, lacking := range []string{"chunk", "manifest"} {
		virtual.Run(t, lacking, func(t *testing.T) {
			m, a, b := startBatching(t)
			m.Cut(a.Site, b.Site)
			line, others := saveLine(a, "h", 40), saveLine(a, "other", 40)
			bad, name := line[25], ownChunk("h", 25)
			if lacking == "manifest" {
				name = chunk.Name(bad.ID)
			}
			var met atomic.Bool
			a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if _, asked := replicate.Asked(call); asked && bytes.Contains(kv.Encode(call.Body), name[:]) {
					met.CompareAndSwap(false, replicate.OfBatch(call))
					return rpc.Errorf(rpc.NotFound, "it has rotted")
				}
				return handle()
			})
			m.Heal()
			arrives(b, slices.Concat(line[:25], line[26:], others)...)
			if e, _ := b.Lookup(bad.ID); e.Listed() || !met.Load() {
				t.Errorf("the bad snapshot is listed: %t. It was in a batch: %t", e.Listed(), met.Load())
			}
			a.Intercept(nil)
			arrives(b, bad)
		})
	}
}

// hangBatches makes the site hold back the segments of batches, until release is closed.
func hangBatches(s *meshtest.Site) (asked, release chan struct{}) {
	asked, release = make(chan struct{}, 1), make(chan struct{})
	s.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if call.Path == segmentPath && replicate.OfBatch(call) {
			wait.Wake(asked)
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return handle()
	})
	return asked, release
}

func TestNoSnapshotOfTonightWaitsForABatch(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		m.Cut(a.Site, b.Site)
		var missed []*meshtest.Snapshot
		for host := range 8 {
			missed = append(missed, saveLine(a, fmt.Sprint("host", host), 2)...)
		}
		asked, release := hangBatches(a)
		m.Heal()
		<-asked
		began := time.Now()
		for host := range 8 {
			fresh := a.Upload(ofHost(fmt.Sprint("host", host), noise(uint64(host), 1)))
			fresh.Key = record.NewKey()
			a.Lead().Replicator.Offer(t.Context(), fresh.Host, fresh.Key, fresh.Blocks(), nil)
			arrives(b, a.Admit(fresh, record.ID{}))
		}
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("tonight's snapshots took %v", took)
		}
		close(release)
		arrives(b, missed...)
	})
}

func TestASnapshotThatIsHurriedLeavesItsBatch(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		m.Cut(a.Site, b.Site)
		line := saveLine(a, "h", 20)
		asked, release := hangBatches(a)
		m.Heal()
		<-asked
		began := time.Now()
		for _, snap := range []*meshtest.Snapshot{line[9], line[3]} {
			meshtest.Ask(b, api.Hurry, api.HurryRequest{Spec: snap.ID.String()})
			arrives(b, snap)
		}
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("the hurried snapshots took %v", took)
		}
		close(release)
		arrives(b, line...)
	})
}

func TestASnapshotThatIsForgottenInABatchIsNotListed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		m.Cut(a.Site, b.Site)
		line := saveLine(a, "h", 20)
		asked, release := hangBatches(a)
		m.Heal()
		<-asked
		meshtest.Ask(a, api.Forget, api.IDs{IDs: []record.ID{line[5].ID}})
		b.Eventually("the expiry", func() bool { e, _ := b.Lookup(line[5].ID); return e.Expired() })
		close(release)
		arrives(b, slices.Concat(line[:5], line[6:])...)
		if e, _ := b.Lookup(line[5].ID); e.Listed() {
			t.Error("the site lists a snapshot that it no longer wanted")
		}
	})
}

func TestABatchSurvivesAChangeOfLeader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		m.Cut(a.Site, b.Site)
		line := saveLine(a, "h", 30)
		asked, release := hangBatches(a)
		m.Heal()
		<-asked
		b.Restart(b.Leader().Index)
		close(release)
		arrives(b, line...)
	})
}

// The cut fails the batches that are under way, and has the rest of the history wait for a holder.
func TestAHistoryThatACutInterruptsStillComesInBatches(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		m.Cut(a.Site, b.Site)
		line := saveLine(a, "h", 200)
		asked, release := hangBatches(a)
		m.Heal()
		<-asked
		m.Cut(a.Site, b.Site)
		time.Sleep(time.Minute)
		close(release)
		requests := countRequests(a)
		m.Heal()
		arrives(b, line...)
		if requests.Load() > 40 {
			t.Errorf("200 snapshots took %d requests", requests.Load())
		}
	})
}

// missBehindACap has eight hosts each add much and then little while a is cut off. It returns their newest snapshots.
func missBehindACap(t *testing.T, m *gossiptest.Mesh, a, capped *meshtest.Site, chunks int, others ...*gossiptest.Site) (newest []*meshtest.Snapshot) {
	meshtest.Ask(capped, api.SetLimit, api.Limit{Site: "a", Peer: capped.Catalog.Site, BitsPerSecond: 1 << 20})
	capped.Eventually("the cap", func() bool { r := report(t, capped); return len(r.Links) > 0 && r.Links[0].Limit > 0 })
	m.Cut(a.Site, append(others, capped.Site)...)
	for host := range uint64(8) {
		name, file := fmt.Sprint("host", host), noise(100+host, chunks)
		a.Save(ofHost(name, file))
		newest = append(newest, a.Save(ofHost(name, manifesttest.File(append(file.Parts, name)...))))
	}
	return newest
}

func TestASmallSnapshotOfTonightPassesABatchThatNeedsMuch(t *testing.T) {
	for name, chunks := range map[string]int{"each needs little": 24, "each needs much": 64} {
		virtual.Run(t, name, func(t *testing.T) {
			m, a, b := startBatching(t)
			missBehindACap(t, m, a, b, chunks)
			m.Heal()
			b.Eventually("the backlog to be under way", func() bool { return received(t, b) > 512<<10 })
			before := received(t, b)
			b.AwaitListed(a.Save(ofHost("fresh", noise(1, 4))), 1)
			if moved := received(t, b) - before; moved > 3<<20 {
				t.Errorf("%d bytes crossed before a snapshot of %d", moved, 4*chunkSize)
			}
		})
	}
}

func TestABatchLeavesASlowLinkOnceAnotherSiteHasItAll(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := start(t, 3)
		a, relay, c := sites[0], sites[1], sites[2]
		awaitBatching(c)
		newest := missBehindACap(t, m, a, c, 24, relay.Site)
		m.Heal()
		m.Cut(a.Site, relay.Site)
		relay.Intercept(meshtest.Refuse(settlePath))
		c.Eventually("the backlog to be under way", func() bool { return received(t, c) > 512<<10 })
		m.Heal()
		relay.Intercept(nil)
		for _, snap := range newest {
			c.AwaitListed(snap, 1)
		}
		if slow := report(t, c).Links[0].ReceivedBytes; slow > 4<<20 {
			t.Errorf("%d bytes came over the capped link", slow)
		}
	})
}

// The copyist's new files are edits of the owner's old ones, which are bases in the same batch.
func TestABatchStoresNoPatchOnAnotherHostsChunk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, a, b := startBatching(t)
		file := noise(1, 24)
		arrives(b, a.Save(ofHost("owner", file)))
		owners := b.Lead().Store.Table.Summary().Last
		hosts := []string{"copyist", "other", "third"}
		for _, host := range hosts {
			arrives(b, saveLine(a, host, 1)...)
		}
		m.Cut(a.Site, b.Site)
		copied := manifesttest.File()
		for _, part := range file.Parts {
			copied.Parts = append(copied.Parts, "copy"+part.(string))
		}
		for _, host := range append(hosts, "owner") { // So that the newest of each has missed a parent.
			a.Save(ofHost(host, manifesttest.File("missed", host)))
		}
		newest := []*meshtest.Snapshot{a.Save(ofHost("owner", edited(file))), a.Save(ofHost("copyist", copied))}
		for _, host := range hosts[1:] {
			newest = append(newest, a.Save(ofHost(host, manifesttest.File("newest", host))))
		}
		var batched atomic.Bool
		a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			name := chunk.Sum([]byte(copied.Parts[0].(string)))
			batched.CompareAndSwap(false, replicate.OfBatch(call) && bytes.Contains(kv.Encode(call.Body), name[:]))
			return handle()
		})
		m.Heal()
		arrives(b, newest...)
		onOwners := func(file manifesttest.Item) bool {
			found, err := b.Lead().Store.Locator.Have(t.Context(), []chunk.Name{chunk.Sum([]byte(file.Parts[0].(string)))}, b.Leader().Group.Applied())
			meshtest.Must(t, err)
			return slices.ContainsFunc(b.Lead().Store.Table.Pack(found[0].Pack).Dependencies, func(d packtable.Dependency) bool { return d.Pack <= owners })
		}
		if !batched.Load() || onOwners(copied) || !onOwners(edited(file)) {
			t.Errorf("in a batch: %t. Patches on the owner's chunks: the copyist's %t, its own %t", batched.Load(), onOwners(copied), onOwners(edited(file)))
		}
	})
}
