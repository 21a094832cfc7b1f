package replicate_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

const (
	chunkSize   = 32 << 10
	planPath    = "/v1/mesh/plan"
	segmentPath = "/v1/mesh/segment"
	unpackPath  = "/v1/replicate/unpack"
	settlePath  = "/v1/replicate/settle"
)

func start(t *testing.T, sites int) (*gossiptest.Mesh, []*meshtest.Site) {
	return meshtest.Start(t, meshtest.Options{Sites: sites})
}

// noise returns a file of incompressible chunks.
func noise(seed uint64, chunks int) manifesttest.Item {
	file := manifesttest.File()
	for _, c := range storetest.Chunks(seed, chunks, chunkSize) {
		file.Parts = append(file.Parts, string(c.Data))
	}
	return file
}

// edited returns the file with a few bytes overwritten in every chunk.
func edited(old manifesttest.Item) manifesttest.Item {
	file := manifesttest.File()
	for _, part := range old.Parts {
		file.Parts = append(file.Parts, part.(string)[:100]+"edit"+part.(string)[104:])
	}
	return file
}

// ofHost returns a snapshot of one file.
func ofHost(host string, file manifesttest.Item) *meshtest.Snapshot {
	snap := meshtest.Build(manifesttest.Tree{"/file": file})
	snap.Host = host
	return snap
}

func report(t *testing.T, s *meshtest.Site) *api.Replication {
	t.Helper()
	r, err := s.Lead().Replicator.Report(t.Context())
	meshtest.Must(t, err)
	return r
}

// received is the bytes of plans and segments that the site's leader has counted.
func received(t *testing.T, s *meshtest.Site) (total int64) {
	t.Helper()
	for _, l := range report(t, s).Links {
		total += l.ReceivedBytes
	}
	return total
}

// arrives waits for snapshots, and reads them back.
func arrives(s *meshtest.Site, snapshots ...*meshtest.Snapshot) {
	for _, snap := range snapshots {
		s.AwaitListed(snap, 1)
	}
	s.Restore(snapshots...)
}

func hears(s *meshtest.Site, snap *meshtest.Snapshot, holders int) {
	s.Eventually(s.Catalog.Site+" to hear of a snapshot", func() bool {
		e, _ := s.Lookup(snap.ID)
		return len(e.Sites) >= holders
	})
}

func TestAfterACutOnePlanAndOneWantBringDeltasAtAnyDepth(t *testing.T) {
	virtual.Test(t, testAfterACutOnePlanAndOneWantBringDeltasAtAnyDepth)
}

func testAfterACutOnePlanAndOneWantBringDeltasAtAnyDepth(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	// A link whose round trip leaps, as on a busy machine, replaces its connections and sends their calls again.
	// So what counts is the different requests that a gets, and the answers that b takes.
	var asked sync.Map
	var requests, plans, segments atomic.Int64
	a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if what, ok := replicate.Asked(call); ok {
			if _, again := asked.LoadOrStore(what, true); !again {
				requests.Add(1)
			}
		}
		return handle()
	})
	b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if err := handle(); err != nil {
			return err
		}
		if plan, segment := replicate.Brought(call); plan {
			plans.Add(1)
		} else if segment {
			segments.Add(1)
		}
		return nil
	})
	for _, depth := range []int{1, 60} {
		path, file := strings.Repeat("/deep", depth)+"/file", noise(uint64(depth), 32)
		old, now := meshtest.Build(manifesttest.Tree{path: file}), meshtest.Build(manifesttest.Tree{path: edited(file)})
		arrives(b, a.Save(old))
		m.Cut(a.Site, b.Site)
		before := received(t, b)
		requests.Store(0)
		plans.Store(0)
		segments.Store(0)
		a.Save(now)
		m.Heal()
		arrives(b, now)
		if requests.Load() != 2 || plans.Load() != 1 || segments.Load() != 1 {
			t.Errorf("at depth %d it took %d requests for %d plans and %d segments, want one of each", depth, requests.Load(), plans.Load(), segments.Load())
		}
		if moved := received(t, b) - before; moved == 0 || moved > chunkSize {
			t.Errorf("at depth %d, %d bytes crossed the link for an edit of 128", depth, moved)
		}
	}
}

func TestSitesOutOfEachOthersReachStayInStepThroughAThird(t *testing.T) {
	virtual.Test(t, testSitesOutOfEachOthersReachStayInStepThroughAThird)
}

func testSitesOutOfEachOthersReachStayInStepThroughAThird(t *testing.T) {
	m, sites := start(t, 3)
	a, c := sites[0], sites[2]
	m.Cut(a.Site, c.Site)
	fromA, fromC := a.Save(ofHost("x", noise(1, 40))), c.Save(ofHost("y", noise(2, 40)))
	for _, s := range sites {
		s.AwaitListed(fromA, 3)
		s.AwaitListed(fromC, 3)
		s.Restore(fromA, fromC)
	}
}

func TestContentThatASiteHasDoesNotCrossTheLink(t *testing.T) {
	virtual.Test(t, testContentThatASiteHasDoesNotCrossTheLink)
}

func testContentThatASiteHasDoesNotCrossTheLink(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	shared := manifesttest.Tree{"/shared": noise(1, 64)}
	b.Upload(meshtest.Build(shared))
	tree := manifesttest.Tree{"/own": noise(2, 1)}
	maps.Copy(tree, shared)
	arrives(b, a.Save(meshtest.Build(tree)))
	if moved := received(t, b); moved < chunkSize || moved > 2*chunkSize {
		t.Errorf("%d bytes crossed the link for one new chunk of %d", moved, chunkSize)
	}
}

// A site can answer pings and still serve nothing, as when it has lost its quorum.
func TestAHolderThatCannotServeIsPassedOver(t *testing.T) {
	virtual.Test(t, testAHolderThatCannotServeIsPassedOver)
}

func testAHolderThatCannotServeIsPassedOver(t *testing.T) {
	m, sites := start(t, 3)
	c := sites[2]
	for i, sick := range sites[:2] { // One of the two is the nearer.
		m.Cut(c.Site, sites[0].Site, sites[1].Site)
		sites[1-i].Intercept(nil)
		snap := sick.Save(ofHost(fmt.Sprint("host", i), noise(uint64(i), 4)))
		sick.AwaitListed(snap, 2)
		sick.Intercept(meshtest.Refuse(planPath, segmentPath))
		m.Heal()
		arrives(c, snap)
	}
}

// Such a node still answers other sites' pings.
func TestANodeThatCannotServeIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*meshtest.Site){
		"cut off from its site": func(s *meshtest.Site) { s.Cut(s.Follower().Index) },
		"failing":               func(s *meshtest.Site) { s.Follower().Mux.Intercept(meshtest.Refuse(planPath, segmentPath)) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			_, sites := start(t, 2)
			a, b := sites[0], sites[1]
			arrives(b, a.Save(ofHost("first", noise(0, 1))))
			harm(a)
			var snapshots []*meshtest.Snapshot
			for i := range uint64(12) { // Their IDs and those of their segments choose the node.
				snapshots = append(snapshots, a.Save(ofHost(fmt.Sprint("host", i), noise(i+1, 1))))
			}
			arrives(b, snapshots...)
		})
	}
}

func TestAFullSiteDoesNotFetchWhatItCannotKeep(t *testing.T) {
	virtual.Test(t, testAFullSiteDoesNotFetchWhatItCannotKeep)
}

func testAFullSiteDoesNotFetchWhatItCannotKeep(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	var refused atomic.Int64
	b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path != unpackPath {
			replicate.LeaveToUnpack(call)
			return handle()
		}
		refused.Add(1)
		return rpc.Errorf(rpc.Full, "no room")
	})
	// Only the leader that meets the refusal can know of it, since the disks have room.
	var received func() int64
	b.Eventually("a leader", func() bool { received = b.Lead().Replicator.Meter("a"); return received != nil })
	began := time.Now()
	small := a.Save(ofHost("small", noise(1, 1)))
	b.Eventually("a segment to find no room", func() bool { return refused.Load() > 0 })
	large := a.Save(withManifestAt(b, ofHost("large", noise(2, 256))))
	b.Eventually("the large snapshot to be queued", func() bool { return report(t, b).QueuedBytes > 4<<20 })
	time.Sleep(500 * time.Millisecond)
	if moved := received(); moved > max(3, 1+int64(time.Since(began)/replicate.FullPause))<<20 {
		t.Errorf("the full site fetched %d bytes, to drop them", moved)
	}
	b.Intercept(nil)
	arrives(b, small, large)
}

func TestASiteWhoseDisksAreFullStopsFetching(t *testing.T) {
	virtual.Test(t, testASiteWhoseDisksAreFullStopsFetching)
}

func testASiteWhoseDisksAreFullStopsFetching(t *testing.T) {
	a, b := startFull(t)
	fillToKept(t, b.Site)
	var refused atomic.Int64
	b.Intercept(func(_ context.Context, _ rpc.Request, handle func() error) error {
		err := handle()
		if rpc.CodeOf(err) == rpc.Full {
			refused.Add(1)
		}
		return err
	})
	a.Save(ofHost("small", noise(1, 8)))
	b.Eventually("a segment to find no room", func() bool { return refused.Load() > 0 })
	a.Save(withManifestAt(b.Site, ofHost("large", noise(2, 256))))
	b.Eventually("the large snapshot to be queued", func() bool { r := report(t, b.Site); return r.Fresh+r.Backlog == 2 })
	b.awaitRound()
	if moved := received(t, b.Site); moved > 3<<20 {
		t.Errorf("the full site fetched %d bytes, to drop them", moved)
	}
}

func TestADeltaWhoseBaseIsMissingComesPlain(t *testing.T) {
	virtual.Test(t, testADeltaWhoseBaseIsMissingComesPlain)
}

func testADeltaWhoseBaseIsMissingComesPlain(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	// b has all but one of the bases that a offers its deltas against.
	old := noise(1, 16)
	a.Upload(ofHost("h", old))
	b.Upload(ofHost("h", manifesttest.File(old.Parts[1:]...)))
	var chunks []chunk.Chunk
	like := map[chunk.Name][]chunk.Name{}
	for i, part := range edited(old).Parts {
		chunks = append(chunks, chunk.New([]byte(part.(string))))
		like[chunks[i].Name] = []chunk.Name{chunk.Sum([]byte(old.Parts[i].(string)))}
	}
	now := a.Upload(ofHost("h", edited(old)))
	b.Eventually("the offered chunks", func() bool {
		a.Lead().Replicator.Offer(t.Context(), "h", record.NewKey(), block.Build(chunks), like)
		time.Sleep(100 * time.Millisecond)
		found, err := b.Lead().Store.Lenient.Get(t.Context(), storetest.Names(chunks))
		return err == nil && found[0] != nil
	})
	arrives(b, a.Admit(now, record.ID{}))
	if moved := received(t, b); moved < chunkSize || moved > 4*chunkSize {
		t.Errorf("%d bytes crossed the link, want one plain chunk of %d and deltas", moved, chunkSize)
	}
}

// Thousands may wait like this for days, while the site's own hosts need its processors.
func TestASnapshotThatNobodyCanSupplyIsCheckedAgainOnlyWhenChunksArrive(t *testing.T) {
	virtual.Test(t, testASnapshotThatNobodyCanSupplyIsCheckedAgainOnlyWhenChunksArrive)
}

func testASnapshotThatNobodyCanSupplyIsCheckedAgainOnlyWhenChunksArrive(t *testing.T) {
	var parked logCount
	parked.text = "no site in reach has the snapshot"
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) {
		n.Replicator.Log = slog.New(slog.NewTextHandler(&parked, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}})
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(planPath))
	snap := a.Save(ofHost("h", noise(1, 1)))
	hears(b, snap, 1)
	m.Cut(a.Site, b.Site)
	b.Eventually("the holder to be out of reach", func() bool { return parked.Load() > 0 })
	for range 20 { // These change the catalog, and bring no chunks.
		meshtest.Must(t, b.Lead().Gossip.Set(t.Context(), "test", "key", []byte{1}))
		time.Sleep(100 * time.Millisecond)
	}
	if n := parked.Load(); n > 3 {
		t.Errorf("it was checked %d times while nothing could have completed it", n)
	}
	arrives(b, b.Upload(snap))
}

// logCount is a log that counts the lines with a text.
type logCount struct {
	atomic.Int64
	text string
}

func (c *logCount) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(c.text)) {
		c.Add(1)
	}
	return len(line), nil
}

func TestAnOfferThatIsMostlyWholeChunksIsTakenWithoutItsBases(t *testing.T) {
	virtual.Test(t, testAnOfferThatIsMostlyWholeChunksIsTakenWithoutItsBases)
}

func testAnOfferThatIsMostlyWholeChunksIsTakenWithoutItsBases(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	old := noise(1, 1)
	a.Upload(ofHost("h", old))
	chunks := append(storetest.Chunks(2, 8, 64<<10), chunk.New([]byte(edited(old).Parts[0].(string))))
	meshtest.Must(t, a.Lead().Store.Writer.Write(t.Context(), block.Build(chunks)))
	b.Eventually("the offered chunks", func() bool {
		like := map[chunk.Name][]chunk.Name{chunks[8].Name: {chunk.Sum([]byte(old.Parts[0].(string)))}}
		a.Lead().Replicator.Offer(t.Context(), "h", record.NewKey(), block.Build(chunks), like)
		time.Sleep(100 * time.Millisecond)
		found, err := b.Lead().Store.Lenient.Get(t.Context(), storetest.Names(chunks))
		return err == nil && found[0] != nil && found[8] != nil
	})
}
