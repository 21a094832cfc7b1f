package collect

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

// largeHost has folders of files of 64 chunks each. Only its manifests are stored.
type largeHost struct {
	site    *site
	random  *rand.ChaCha8
	files   []manifest.Content
	folders []manifest.Content
	// roots has the newest first.
	roots []chunk.Name
	ids   []record.ID
	// extents, if set, has each file's. A night then edits single chunks, and as many as it would replace otherwise.
	extents [][]manifest.Extent
}

const filesInFolder = 32

func (s *site) largeHost(folders, nights int) *largeHost {
	h := &largeHost{site: s, random: rand.NewChaCha8([32]byte{}), files: make([]manifest.Content, folders*filesInFolder), folders: make([]manifest.Content, folders)}
	for range nights {
		h.backUp()
	}
	return h
}

// backUp replaces one file in a hundred.
func (h *largeHost) backUp() {
	tb, leader := h.site.tb, h.site.leader()
	var nodes []chunk.Chunk
	emit := func(n manifest.Node) error {
		nodes = append(nodes, n.Chunk)
		return nil
	}
	folder := func(kind manifest.Type, contents []manifest.Content) manifest.Content {
		b := manifest.NewDirBuilder(nil, emit)
		for i, content := range contents {
			meshtest.Must(tb, b.Add(&manifest.Entry{Name: fmt.Sprintf("%06d", i), Type: kind, Content: content}))
		}
		tree, err := b.Finish()
		meshtest.Must(tb, err)
		return manifest.Content{Tree: tree}
	}
	for i := range h.folders {
		files, changed := h.files[i*filesInFolder:][:filesInFolder], false
		for j := range files {
			if roll := h.random.Uint64() % 100; len(h.roots) == 0 || roll == 0 || h.extents != nil && roll < 64 {
				files[j], changed = h.newFile(emit, i*filesInFolder+j), true
			}
		}
		if changed {
			h.folders[i] = folder(manifest.File, files)
		}
	}
	root := folder(manifest.Dir, h.folders).Tree
	for part := range slices.Chunk(nodes, 256) {
		blocks := block.Build(part)
		meshtest.Must(tb, leader.Store.Writer.Write(tb.Context(), blocks))
	}
	saved, err := leader.gate.Commit(tb.Context(), record.Snapshot{Host: "h", Dataset: "d", Key: record.NewKey()}, gate.Claim{Root: root, At: leader.Group.Applied()}, record.Added{})
	meshtest.Must(tb, err)
	h.roots, h.ids = slices.Insert(h.roots, 0, root), slices.Insert(h.ids, 0, saved)
}

func (h *largeHost) newFile(emit manifest.Emit, file int) manifest.Content {
	extents := make([]manifest.Extent, 64)
	fresh := extents
	if h.extents != nil {
		if h.extents[file] != nil {
			extents = h.extents[file]
			fresh = extents[h.random.Uint64()%64:][:1]
		}
		h.extents[file] = extents
	}
	for i := range fresh {
		fresh[i] = manifest.Extent{Size: 64 << 10, Cut: uint32(h.random.Uint64()) | 1}
		_, _ = h.random.Read(fresh[i].Name[:])
	}
	b := manifest.NewFileBuilder(nil, emit)
	for _, x := range extents {
		meshtest.Must(h.site.tb, b.Add(x))
	}
	content, err := b.Finish()
	meshtest.Must(h.site.tb, err)
	return content
}

// readsOf returns the bytes that the site's disks deliver for some upkeep, over those of all its packs.
func (s *site) readsOf(work func()) float64 {
	total := func() (bytes uint64) {
		for _, n := range s.Nodes {
			_, upkeep := s.node(n).Store.Traffic()
			bytes += upkeep.Reads.Data.Bytes + upkeep.Reads.Metadata.Bytes
		}
		return bytes
	}
	before := total()
	work()
	return float64(total()-before) / float64(s.leader().Store.Table.Summary().Bytes)
}

func TestAMarkReadsTheManifestsOnceAndTheNextOnlyWhatChanged(t *testing.T) {
	virtual.Test(t, testAMarkReadsTheManifestsOnceAndTheNextOnlyWhatChanged)
}

func testAMarkReadsTheManifestsOnceAndTheNextOnlyWhatChanged(t *testing.T) {
	s := startSite(t, options{})
	h := s.largeHost(40, 5)
	k, err := s.leader().openSessions(t.Context())
	meshtest.Must(t, err)
	m := newMarker(k, new(stopwatch))
	if reads := s.readsOf(func() { meshtest.Must(t, m.mark(t.Context(), func(kv.Reader, uint64) {})) }); reads < 0.8 || reads > 1.2 {
		t.Errorf("it read the manifests %.2f times", reads)
	}
	h.backUp()
	s.View(func(r kv.Reader) {
		c := m.cohorts(r)[0]
		if o := c.orderFor(c.roots, nil, 1, nil); !slices.Equal(o.Changes, []change{{Base: h.roots[1], Tree: h.roots[0]}}) || len(o.Listed)+len(o.Trees) > 0 {
			t.Errorf("the next order is %+v", o)
		}
	})
}

// BenchmarkMarkAHost marks an average host, which has 2.6 million references and 30 snapshots.
func BenchmarkMarkAHost(b *testing.B) {
	s := startSite(b, options{})
	h := s.largeHost(1280, 30)
	for name, order := range map[string]walkOrder{
		"depth first": {Trees: h.roots}, "in disk order": {Listed: h.roots},
		"a night in full": {Listed: h.roots[:1]}, "a night's change": {Changes: []change{{Base: h.roots[1], Tree: h.roots[0]}}},
	} {
		b.Run(name, func(b *testing.B) {
			order.Mark, order.Pass = kept, 1
			for b.Loop() {
				k, err := s.leader().openSessions(b.Context())
				meshtest.Must(b, err)
				b.ReportMetric(s.readsOf(func() {
					_, err := send(b.Context(), k, k.Workers[0], doWalk, order)
					meshtest.Must(b, err)
				}), "reads/stored")
			}
			b.ReportMetric(float64(s.leader().Store.Table.Summary().Bytes)/1e6, "stored-MB")
		})
	}
}

// BenchmarkMissedNights fetches the manifests of twelve nights in which a host has changed 4,096 chunks each, as one of Halvard's does.
func BenchmarkMissedNights(b *testing.B) {
	for _, changes := range []string{"files", "chunks"} {
		for _, from := range []string{"previous", "first"} {
			b.Run(changes+"/from="+from, func(b *testing.B) {
				for b.Loop() {
					missNights(b, changes == "chunks", from == "previous")
				}
			})
		}
	}
}

func missNights(b *testing.B, scattered, chained bool) {
	const nights = 12
	_, sites := start(b, options{sites: 2})
	here := sites[0]
	here.Intercept(meshtest.Refuse(settlePath))
	h := sites[1].largeHost(200, 0)
	if scattered {
		h.extents = make([][]manifest.Extent, len(h.files))
	}
	for range 1 + nights {
		h.backUp()
	}
	here.awaitPending(&snapshot{ID: h.ids[0]})
	leader := here.leader()
	meshtest.Must(b, leader.FetchManifest(b.Context(), h.ids[nights], record.ID{}))
	received := func() (bytes int64) {
		report, err := here.Lead().Replicator.Report(b.Context())
		meshtest.Must(b, err)
		return report.Links[0].ReceivedBytes
	}
	moved, stored, began := received(), leader.Store.Table.Summary().Bytes, time.Now()
	for night := nights - 1; night >= 0; night-- {
		base := h.ids[nights]
		if chained {
			base = h.ids[night+1]
		}
		meshtest.Must(b, leader.FetchManifest(b.Context(), h.ids[night], base))
	}
	b.ReportMetric(time.Since(began).Seconds()/nights, "s/snapshot")
	b.ReportMetric(float64(received()-moved)/nights/1e3, "moved-kB/snapshot")
	b.ReportMetric(float64(leader.Store.Table.Summary().Bytes-stored)/nights/1e3, "stored-kB/snapshot")
}

// BenchmarkTinyPacks collects what a stream of small uploads leaves, half of it garbage.
func BenchmarkTinyPacks(b *testing.B) {
	const packs = 6000
	for b.Loop() {
		s := startSite(b, options{})
		chunks := storetest.Chunks(seeds.Add(1), packs, 1000)
		var g errgroup.Group
		for i, n := range s.Nodes {
			g.Go(func() (err error) {
				for j := i; j < packs && err == nil; j += len(s.Nodes) {
					err = s.node(n).Store.Writer.Write(b.Context(), block.Build(chunks[j:j+1]))
				}
				return err
			})
		}
		meshtest.Must(b, g.Wait())
		s.backup(chunks[:packs/2])
		var watch stopwatch
		s.leader().reached = func(_ context.Context, at step) { watch.turnTo(at) }
		began := time.Now()
		s.gc()
		b.ReportMetric(time.Since(began).Seconds(), "gc-s")
		b.Log(watch.stop())
	}
}
