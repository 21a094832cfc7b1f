package replicate_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestTheBacklogStaysBacklogWhenTheSiteRestarts(t *testing.T) {
	virtual.Test(t, testTheBacklogStaysBacklogWhenTheSiteRestarts)
}

func testTheBacklogStaysBacklogWhenTheSiteRestarts(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(planPath))
	for i := range uint64(3) {
		hears(b, a.Save(ofHost("h", noise(i, 1))), 1)
	}
	m.Cut(a.Site, b.Site)
	b.Restart(0, 1, 2)
	var r *api.Replication
	b.Eventually("the new leader to look", func() bool { r = report(t, b); return r.Fresh+r.Backlog == 3 })
	if r.Fresh != 0 {
		t.Errorf("%d old snapshots count as fresh, so tonight's would wait among them", r.Fresh)
	}
}

func TestHurryOvertakesADatasetsNewerSnapshots(t *testing.T) {
	virtual.Test(t, testHurryOvertakesADatasetsNewerSnapshots)
}

func testHurryOvertakesADatasetsNewerSnapshots(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	oldest, middle, newest := a.Save(ofHost("h", noise(1, 2))), a.Save(ofHost("h", noise(2, 2))), a.Save(ofHost("h", noise(3, 2)))
	// The newer ones' segments hang, and the dataset's backlog with them.
	asked, release := hang(a, storetest.Chunks(2, 2, chunkSize)[0].Name, storetest.Chunks(3, 2, chunkSize)[0].Name)
	m.Heal()
	<-asked
	if resp := meshtest.Ask(b, api.Hurry, api.HurryRequest{Spec: oldest.ID.Short()}); resp.ID != oldest.ID {
		t.Fatalf("hurry answered %+v", resp)
	}
	arrives(b, oldest)
	close(release)
	arrives(b, middle, newest)
	if !meshtest.Ask(b, api.Hurry, api.HurryRequest{Spec: oldest.ID.String()}).Listed {
		t.Error("hurry does not say that the snapshot is there")
	}
}

func TestAFreshSnapshotOvertakesTheBacklog(t *testing.T) {
	virtual.Test(t, testAFreshSnapshotOvertakesTheBacklog)
}

func testAFreshSnapshotOvertakesTheBacklog(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	// Under a cap, segments start one after another. The backlog has 24.
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "a", Peer: "b", BitsPerSecond: 8 << 20})
	b.Eventually("the cap", func() bool { r := report(t, b); return len(r.Links) > 0 && r.Links[0].Limit > 0 })
	m.Cut(a.Site, b.Site)
	old := a.Save(ofHost("old", noise(1, 768)))
	fresh := a.Upload(ofHost("fresh", noise(2, 32)))
	fresh.Key = record.NewKey()
	var oldAsked, ahead atomic.Int64
	missed := storetest.Chunks(1, 768, chunkSize)
	judged := make(chan struct{})
	a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if call.Path != segmentPath {
			return handle()
		}
		body := kv.Encode(call.Body)
		if !slices.ContainsFunc(missed, func(c chunk.Chunk) bool { return bytes.Contains(body, c.Name[:]) }) {
			ahead.Store(oldAsked.Load())
		} else if oldAsked.Add(1) > 21 { // The backlog's end is held back, so the fresh snapshot must be listed without it.
			select {
			case <-judged:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return handle()
	})
	m.Heal()
	b.Eventually("the backlog to be under way", func() bool { return oldAsked.Load() >= 9 })

	a.Lead().Replicator.Offer(t.Context(), "h", fresh.Key, fresh.Blocks(), nil)
	arrives(b, a.Admit(fresh, record.ID{}))
	if n := ahead.Load(); n == 0 || n > 20 {
		t.Errorf("the fresh snapshot was asked for after %d segments of the backlog", n)
	}
	var r *api.Replication
	b.Eventually("the leader to strike off what it has listed", func() bool { r = report(t, b); return r.Fresh+r.Backlog < 2 })
	if r.Backlog != 1 || r.QueuedBytes < 2<<20 {
		t.Errorf("the backlog is not shown as still to come: %+v", r)
	}
	close(judged)
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "b", Peer: "a"})
	arrives(b, old)
}

func TestALongLineOfOneDatasetIsFetchedSeveralAtATime(t *testing.T) {
	virtual.Test(t, testALongLineOfOneDatasetIsFetchedSeveralAtATime)
}

func testALongLineOfOneDatasetIsFetchedSeveralAtATime(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	var line []*meshtest.Snapshot
	for i := range 80 {
		line = append(line, a.Save(ofHost("busy", noise(uint64(i), 1))))
	}
	var open atomic.Int64
	var overlapped atomic.Bool
	a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if replicate.OfBatch(call) {
			return rpc.Errorf(rpc.NotFound, "these are too large for a batch")
		}
		if call.Path == planPath && !overlapped.Load() {
			if open.Add(1) > 1 {
				overlapped.Store(true)
			}
			time.Sleep(100 * time.Millisecond) // a round trip
			open.Add(-1)
		}
		return handle()
	})
	m.Heal()
	arrives(b, line...)
	if !overlapped.Load() {
		t.Error("each snapshot waited for the one before")
	}
}

func TestABacklogThatAThirdSiteTellsOfIsNotFresh(t *testing.T) {
	virtual.Test(t, testABacklogThatAThirdSiteTellsOfIsNotFresh)
}

func testABacklogThatAThirdSiteTellsOfIsNotFresh(t *testing.T) {
	m, sites := start(t, 3)
	a, b, c := sites[0], sites[1], sites[2]
	m.Cut(a.Site, c.Site)
	b.Intercept(meshtest.Refuse(planPath))
	for i := range uint64(3) {
		hears(c, a.Save(ofHost("h", noise(i, 1))), 2)
	}
	var r *api.Replication
	c.Eventually("the leader to look", func() bool { r = report(t, c); return r.Fresh+r.Backlog == 3 })
	if r.Fresh != 0 {
		t.Errorf("%d snapshots count as fresh, though their backups were not heard", r.Fresh)
	}
}

func TestADatasetsNewestDoesNotWaitForAnOlderOneThatHasBegun(t *testing.T) {
	virtual.Test(t, testADatasetsNewestDoesNotWaitForAnOlderOneThatHasBegun)
}

func testADatasetsNewestDoesNotWaitForAnOlderOneThatHasBegun(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	hanging := storetest.Chunks(1, 2, chunkSize)[0].Name
	asked, release := hang(a, hanging)
	old := a.Save(ofHost("h", noise(1, 2)))
	<-asked
	arrives(b, a.Save(ofHost("h", noise(2, 2))))
	close(release)
	arrives(b, old)
}

// hang makes the site hold back the segments with those chunks, until release is closed.
func hang(s *meshtest.Site, names ...chunk.Name) (asked, release chan struct{}) {
	asked, release = make(chan struct{}, 1), make(chan struct{})
	s.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		holds := func(name chunk.Name) bool { return bytes.Contains(kv.Encode(call.Body), name[:]) }
		if call.Path == segmentPath && slices.ContainsFunc(names, holds) {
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

// Each night overwrites another stretch of every chunk. The newest has all that was written,
// and the oldest all that was overwritten, so those between should cost no new bytes.
func TestHistoryIsFetchedAgainstBothNeighbours(t *testing.T) {
	virtual.Test(t, testHistoryIsFetchedAgainstBothNeighbours)
}

func testHistoryIsFetchedAgainstBothNeighbours(t *testing.T) {
	const nights, chunks, edit = 8, 16, 2000
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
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
	a.Intercept(meshtest.Refuse(planPath))
	m.Heal()
	hears(b, missed[nights-1], 1)
	a.Intercept(nil)
	arrives(b, missed...)
	if moved, written := received(t, b)-before, int64(nights*chunks*edit); moved > written*108/100 {
		t.Errorf("%d bytes crossed the link, and %d were written", moved, written)
	}
}

func TestChunksThatComeAnotherWayDoNotWaitForALinkOnceTheSiteIsTold(t *testing.T) {
	virtual.Test(t, testChunksThatComeAnotherWayDoNotWaitForALinkOnceTheSiteIsTold)
}

func testChunksThatComeAnotherWayDoNotWaitForALinkOnceTheSiteIsTold(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "a", Peer: "b", BitsPerSecond: 64_000})
	b.Eventually("the cap", func() bool { r := report(t, b); return len(r.Links) > 0 && r.Links[0].Limit > 0 })
	snap := a.Save(ofHost("h", noise(1, 256)))
	b.Eventually("its segments to be queued", func() bool { return report(t, b).QueuedBytes > 4<<20 })
	b.Upload(snap)
	meshtest.Ask(b, api.Recheck, rpc.Empty{})
	arrives(b, snap)
}

func TestACapThatComesWithTheBacklogAppliesToAllOfIt(t *testing.T) {
	virtual.Test(t, testACapThatComesWithTheBacklogAppliesToAllOfIt)
}

func testACapThatComesWithTheBacklogAppliesToAllOfIt(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	meshtest.Ask(a, api.SetLimit, api.Limit{Site: "a", Peer: "b", BitsPerSecond: 64_000})
	a.Save(ofHost("h", noise(1, 256)))
	m.Heal()
	b.Eventually("the cap and a first segment", func() bool {
		r := report(t, b)
		return len(r.Links) > 0 && r.Links[0].Limit > 0 && r.Links[0].ReceivedBytes > 16*chunkSize
	})
	if moved := received(t, b); moved > 64*chunkSize {
		t.Errorf("%d bytes crossed the link ahead of its cap", moved)
	}
}

func TestABacklogOnOneLinkDoesNotDelayCopiesOnAnother(t *testing.T) {
	virtual.Test(t, testABacklogOnOneLinkDoesNotDelayCopiesOnAnother)
}

func testABacklogOnOneLinkDoesNotDelayCopiesOnAnother(t *testing.T) {
	m, sites := start(t, 3)
	far, b, c := sites[0], sites[1], sites[2]
	m.Cut(far.Site, c.Site)
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "a", Peer: "b", BitsPerSecond: 64_000})
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "b", Peer: "c", BitsPerSecond: 4_000_000})
	slowest := func(first uint64) (took time.Duration) {
		for i := range uint64(4) {
			fresh := c.Save(ofHost("fresh", noise(first+i, 2)))
			began := time.Now()
			arrives(b, fresh)
			took = max(took, time.Since(began))
		}
		return took
	}
	usual := slowest(10)
	far.Save(ofHost("old", noise(1, 2048)))
	b.Eventually("the backlog to be under way", func() bool { return report(t, b).QueuedBytes > 4<<20 })
	if took := slowest(20); took > usual+200*time.Millisecond {
		t.Errorf("a copy took %v beside the backlog, and %v without it", took, usual)
	}
}
