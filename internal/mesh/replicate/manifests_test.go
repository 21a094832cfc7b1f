package replicate_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/test/virtual"
)

// listBytes is about the size of the manifest of a longList.
const listBytes = 5 << 20

// longList returns a snapshot of empty files, whose plan has two pages.
func longList(host string) *meshtest.Snapshot {
	const folders = 2100
	tree := manifesttest.Tree{}
	for i, c := range storetest.Chunks(1, folders, listBytes/folders) {
		tree[fmt.Sprint("/", i, "/file")] = manifesttest.File().With(func(e *manifest.Entry) {
			e.Xattrs = []manifest.Xattr{{Name: "user.note", Value: string(c.Data)}}
		})
	}
	snap := meshtest.Build(tree)
	snap.Host = host
	return snap
}

// stored returns the bytes of the snapshot's chunks that are in the site's packs.
func stored(t *testing.T, s *meshtest.Site, snap *meshtest.Snapshot) (size int) {
	t.Helper()
	names := slices.Collect(maps.Keys(snap.Chunks))
	presence, err := s.Lead().Store.Locator.Have(t.Context(), names, 0)
	meshtest.Must(t, err)
	for i, p := range presence {
		if p.State != store.Absent {
			size += len(snap.Chunks[names[i]])
		}
	}
	return size
}

func TestAFileListIsKeptAsFarAsItHasCome(t *testing.T) {
	virtual.Test(t, testAFileListIsKeptAsFarAsItHasCome)
}

func testAFileListIsKeptAsFarAsItHasCome(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	var segments atomic.Int64
	a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == segmentPath && segments.Add(1) > 3 {
			return rpc.Errorf(rpc.NotFound, "the test has broken the link")
		}
		return handle()
	})
	snap := a.Save(longList("h"))
	b.Eventually("the link to break, or the list to have come", func() bool { return segments.Load() > 3 || received(t, b) >= listBytes })
	b.Eventually("part of the list to be stored", func() bool { return stored(t, b, snap) > listBytes/4 })
	kept := stored(t, b, snap)
	if kept >= listBytes {
		t.Fatal("the list came in one piece")
	}
	var rest atomic.Int64
	a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		err := handle()
		if err == nil && call.Path == segmentPath {
			rest.Add(int64(len(call.Reply().(interface{ Bytes() []byte }).Bytes())))
		}
		return err
	})
	arrives(b, snap)
	if n := int(rest.Load()); n > listBytes-kept/2 {
		t.Errorf("%d bytes of %d had been kept, and yet %d more were sent", kept, listBytes, n)
	}
}

func TestAFileListKeepsToTheCapEvenIfCollectionAsksForIt(t *testing.T) {
	virtual.Test(t, testAFileListKeepsToTheCapEvenIfCollectionAsksForIt)
}

func testAFileListKeepsToTheCapEvenIfCollectionAsksForIt(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "a", Peer: "b", BitsPerSecond: 256_000})
	b.Eventually("the cap", func() bool { r := report(t, b); return len(r.Links) > 0 && r.Links[0].Limit > 0 })
	snap := a.Save(longList("h"))
	hears(b, snap, 1)
	var collection sync.WaitGroup
	leader := b.Lead()
	collection.Go(func() { _ = leader.Replicator.FetchManifest(t.Context(), snap.ID, record.ID{}) }) // It fails if the lead moves.
	b.Eventually("a first segment", func() bool { return received(t, b) > 256<<10 })
	if moved := received(t, b); moved > listBytes/2 {
		t.Errorf("%d bytes crossed the link ahead of its cap", moved)
	}
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "a", Peer: "b"})
	arrives(b, snap)
	collection.Wait()
}

func TestAFileListThatHostsShareCrossesOnce(t *testing.T) {
	virtual.Test(t, testAFileListThatHostsShareCrossesOnce)
}

func testAFileListThatHostsShareCrossesOnce(t *testing.T) {
	m, sites := start(t, 2)
	a, b := sites[0], sites[1]
	m.Cut(a.Site, b.Site)
	image := a.Upload(longList(""))
	var clones []*meshtest.Snapshot
	for i := range 3 {
		clones = append(clones, a.Admit(&meshtest.Snapshot{Host: fmt.Sprint("clone", i), Root: image.Root, Chunks: image.Chunks}, record.ID{}))
	}
	m.Heal()
	for _, clone := range clones {
		b.AwaitListed(clone, 1)
	}
	b.Restore(image)
	if moved := received(t, b); moved > 2*listBytes {
		t.Errorf("%d bytes crossed the link for a list of %d", moved, listBytes)
	}
}

func TestAFullSiteReadsAFileListAndStoresNone(t *testing.T) {
	virtual.Test(t, testAFullSiteReadsAFileListAndStoresNone)
}

func testAFullSiteReadsAFileListAndStoresNone(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Capacity: 64 << 20})
	a, b := sites[0], sites[1]
	for seed := uint64(10); b.Lead().Store.Capacity.Space(t.Context()).TakesCopies(chunkSize) == nil; seed++ {
		meshtest.Must(t, b.Lead().Store.Writer.Write(t.Context(), block.Build(storetest.Chunks(seed, 32, chunkSize))))
	}
	var refused atomic.Bool
	b.Intercept(func(_ context.Context, _ rpc.Request, handle func() error) error {
		err := handle()
		refused.CompareAndSwap(false, rpc.CodeOf(err) == rpc.Full)
		return err
	})
	snap := a.Save(longList("h"))
	b.Eventually("the list to be refused or stored", func() bool { return refused.Load() || received(t, b) >= listBytes })
	hears(b, snap, 1)
	ctx, cancel := context.WithTimeout(t.Context(), replicate.FullPause)
	defer cancel()
	if b.Lead().Replicator.FetchManifest(ctx, snap.ID, record.ID{}) == nil {
		t.Error("the site says that it has stored the list")
	}
	seen := 0
	meshtest.Must(t, manifest.Diff(t.Context(), elsewhere.NodesWith(b.Follower().Store.Lenient.FreshNodes(), b.Follower().Group, b.Follower().Client, []string{"a"}, slog.Default()), chunk.Name{}, snap.Root, func(item manifest.Item) error {
		if !item.Absent {
			seen += len(snap.Chunks[item.Name])
		}
		return nil
	}))
	if n := stored(t, b, snap); n > 0 || seen < listBytes {
		t.Fatalf("%d bytes of the list were read, and %d took the room that is kept for the site's hosts", seen, n)
	}
}

func TestChunksThatAreAskedForByNameKeepToTheCap(t *testing.T) {
	virtual.Test(t, testChunksThatAreAskedForByNameKeepToTheCap)
}

func testChunksThatAreAskedForByNameKeepToTheCap(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	const rate = 128 << 10
	meshtest.Ask(b, api.SetLimit, api.Limit{Site: "a", Peer: "b", BitsPerSecond: 8 * rate})
	b.Eventually("the cap", func() bool { r := report(t, b); return len(r.Links) > 0 && r.Links[0].Limit > 0 })
	snap := a.Upload(ofHost("h", noise(1, 16*rate/chunkSize/2)))
	began := time.Now()
	meshtest.Must(t, b.Lead().Replicator.CompleteFromRemains(snap.Root, "a"))
	if took := time.Since(began); took < 5*time.Second {
		t.Errorf("eight seconds' worth came in %v", took)
	}
	b.Restore(snap)
}
