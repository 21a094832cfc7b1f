package replicate_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/test/virtual"
)

const samplesPath = "/v1/replicate/samples"

// table returns bytes that compress to about half, and repeat nothing.
func table(seed, size int) []byte { return fmt.Appendf(nil, "%x", sample.Noise(seed, size/2)) }

// pagesOf returns a log of images of a table's pages, in any order.
func pagesOf(data []byte, size int) (log []byte) {
	for _, page := range rand.New(rand.NewPCG(1, 2)).Perm(len(data) / size) {
		log = append(fmt.Appendf(log, "image of page %d:", page), data[page*size:][:size]...)
	}
	return log
}

// backUp offers a snapshot's chunks, and commits it.
func backUp(s *meshtest.Site, snap *meshtest.Snapshot) *meshtest.Snapshot {
	snap.Key = record.NewKey()
	s.Upload(snap)
	s.Follower().Replicator.Offer(context.Background(), "h", snap.Key, snap.Blocks(), nil)
	return s.Admit(snap, record.ID{})
}

type searchMesh struct {
	*gossiptest.Mesh
	a, b  *meshtest.Site
	nodes []*meshtest.Node
	data  []byte
}

// indexed has site a index some bytes, and stores them at those sites, in no snapshot.
func (m *searchMesh) indexed(data []byte, at ...*meshtest.Site) {
	snap := ofHost("db", fileOf(data))
	m.a.Follower().Replicator.Remember(record.NewKey(), snap.Blocks())
	for _, s := range at {
		s.Upload(snap)
	}
}

func TestBasesAreFoundByContent(t *testing.T) {
	const size = 2 << 20
	both := func(m *searchMesh) { arrives(m.b, backUp(m.a, ofHost("db", fileOf(m.data)))) }
	for name, c := range map[string]struct {
		prepare func(*searchMesh)
		// call sees those at site a. page is the size of the stretches that the log has of the data.
		call          func(rpc.Request) error
		page          int
		cut, fastLink bool
		// least and most are shares of the log's compressed size.
		least, most float64
	}{
		"in another host's snapshot":      {prepare: both, most: 0.1},
		"for whole chunks":                {prepare: both, page: 256 << 10, most: 0.1},
		"after a cut":                     {prepare: both, cut: true, most: 0.1},
		"in a backup that still runs":     {prepare: func(m *searchMesh) { m.indexed(m.data, m.a, m.b) }, most: 0.1},
		"but not while links keep up":     {prepare: both, fastLink: true, least: 0.9, most: 1.2},
		"but not for the last release":    {prepare: both, call: func(call rpc.Request) error { replicate.AsOldRelease(call); return nil }, least: 0.9, most: 1.2},
		"unless the receiver lacks them":  {prepare: func(m *searchMesh) { m.indexed(m.data, m.a) }, least: 0.9, most: 1.2},
		"unless the sender has lost them": {prepare: func(m *searchMesh) { m.indexed(m.data, m.b) }, least: 0.9, most: 1.2},
		"as far as the receiver has them": {
			prepare: func(m *searchMesh) { m.indexed(m.data[:size/2], m.a, m.b); m.indexed(m.data[size/2:], m.a) }, least: 0.4, most: 0.65,
		},
		"unless no seeks are left": {prepare: func(m *searchMesh) {
			both(m)
			time.Sleep(time.Minute)
			for _, n := range m.nodes {
				n.Replicator.SpendSeeks(time.Hour)
			}
		}, least: 0.9, most: 1.2},
		"unless the index is away": {prepare: func(m *searchMesh) { m.indexed(m.data, m.a, m.b) }, call: func(call rpc.Request) error {
			if call.Path == samplesPath {
				return rpc.Errorf(rpc.Unavailable, "away")
			}
			return nil
		}, most: 1.2},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			m := &searchMesh{data: table(1, size)}
			mesh, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) { m.nodes = append(m.nodes, n) }})
			m.Mesh, m.a, m.b = mesh, sites[0], sites[1]
			arrives(m.b, m.a.Save(ofHost("first", noise(1, 1))))
			c.prepare(m)
			if !c.fastLink {
				m.b.Lead().Replicator.HadLongQueue()
			}
			arrives(m.b, backUp(m.a, ofHost("second", noise(2, 1)))) // Site a learns of that from the answer to an offer.
			time.Sleep(5 * time.Second)
			var failed atomic.Int64
			m.a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if c.call != nil {
					if err := c.call(call); err != nil {
						return err
					}
				}
				return handle()
			})
			m.b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				err := handle()
				if call.Path == unpackPath && err != nil {
					failed.Add(1)
				}
				return err
			})
			before, log := received(t, m.b), ofHost("archive", fileOf(pagesOf(m.data, max(c.page, 8<<10))))
			if c.cut {
				m.Cut(m.a.Site, m.b.Site)
				m.a.Save(log)
				m.Heal()
			} else {
				backUp(m.a, log)
			}
			arrives(m.b, log)
			if share := float64(received(t, m.b)-before) / (size / 2); share < c.least || share > c.most {
				t.Errorf("%.2f of the log crossed the link, want %.2f to %.2f", share, c.least, c.most)
			}
			if failed.Load() > 0 {
				t.Errorf("%d bodies could not be unpacked", failed.Load())
			}
			if hasPatches(m.a) || hasPatches(m.b) {
				t.Error("a site has stored a patch on another host's chunk")
			}
		})
	}
}

func hasPatches(s *meshtest.Site) bool {
	return slices.ContainsFunc(s.Lead().Store.Table.Packs(0, 1000), func(p *packtable.Pack) bool { return len(p.Dependencies) > 0 })
}

func TestOnlyAHostsOwnBasesAreKeptAsThoseOfPatches(t *testing.T) {
	for _, host := range []string{"db", "standby"} {
		virtual.Run(t, host, func(t *testing.T) {
			_, sites := start(t, 2)
			a, b, file := sites[0], sites[1], fileOf(table(1, 4<<20))
			old, now := ofHost("db", file), ofHost(host, edited(file))
			old.Bytes, now.Bytes = 4<<20, 4<<20
			arrives(b, a.Save(old))
			time.Sleep(time.Minute)
			before := received(t, b)
			arrives(b, a.Save(now))
			if moved := received(t, b) - before; moved > 100_000 || hasPatches(b) != (host == "db") {
				t.Errorf("%d bytes crossed the link, and patches were stored: %v", moved, hasPatches(b))
			}
		})
	}
}

func TestARelayPassesOnABodyOnlyAsFarAsItsFoundBasesAreHeld(t *testing.T) {
	const size = 2 << 20
	for _, held := range []int{size, size / 2, 0} {
		virtual.Run(t, fmt.Sprint(held), func(t *testing.T) {
			mesh, sites := start(t, 3)
			m, c := &searchMesh{Mesh: mesh, a: sites[0], b: sites[1], data: table(1, size)}, sites[2]
			arrives(c, m.a.Save(ofHost("first", noise(1, 1))))
			for at := 0; at < size; at += size / 2 {
				if m.indexed(m.data[at:][:size/2], m.a, m.b); at < held {
					c.Upload(ofHost("db", fileOf(m.data[at:][:size/2])))
				}
			}
			for _, s := range sites {
				s.Lead().Replicator.HadLongQueue()
			}
			m.Cut(m.a.Site, c.Site)
			arrives(c, backUp(m.a, ofHost("second", noise(2, 1))))
			var failed atomic.Int64
			c.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				err := handle()
				if call.Path == unpackPath && err != nil {
					failed.Add(1)
				}
				return err
			})
			before := received(t, c)
			arrives(c, m.a.Save(ofHost("archive", fileOf(pagesOf(m.data, 8<<10)))))
			if moved := received(t, c) - before; moved > int64(size-held)/2+size/10 || failed.Load() > 0 {
				t.Errorf("%d bytes crossed the link, and %d bodies could not be unpacked", moved, failed.Load())
			}
		})
	}
}

// An upload's answer and its charge rest on what Offer does and returns.
func TestAnUploadNeverMeetsAnotherHostsChunks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		t.Helper()
		var charged atomic.Int64
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) {
			n.Replicator.Offered = func(_ record.Key, bytes int) { charged.Add(int64(bytes)) }
		}})
		a, b, data := sites[0], sites[1], table(1, 1<<20)
		arrives(b, a.Save(ofHost("first", noise(1, 1))))
		b.Lead().Replicator.HadLongQueue()
		blocks := ofHost("spy", fileOf(pagesOf(data, 8<<10))).Blocks()
		upload := func() (int64, []byte) {
			m.Cut(a.Site, b.Site)
			defer m.Heal()
			charged.Store(0)
			stored := a.Follower().Replicator.Offer(t.Context(), "h", record.NewKey(), blocks, nil)
			return charged.Load(), slices.Concat(block.Encodings(stored)...)
		}
		aloneCharge, alone := upload()
		arrives(b, backUp(a, ofHost("db", fileOf(data))))
		if charge, stored := upload(); charge != aloneCharge || charge == 0 || !slices.Equal(stored, alone) {
			t.Errorf("beside another host's data an upload is charged %d bytes and stores %d, and alone %d and %d", charge, len(stored), aloneCharge, len(alone))
		}
	})
}

func TestACompressedFileUnderANewNameTravelsAsItsChange(t *testing.T) {
	for name, path := range map[string]func(i int) string{
		"documents": func(i int) string {
			return []string{"/a/crew", "/a/fleet", "/a/ports", "/b/tariff", "/sent/for the board"}[i] + ".gz"
		},
		"layers": func(i int) string { return fmt.Sprintf("/blobs/%x/data", sample.Noise(i, 32)) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			_, sites := start(t, 2)
			a, b, tree := sites[0], sites[1], manifesttest.Tree{}
			for i := range 4 {
				tree[path(i)] = fileOf(gzipped(table(i, 2<<20)))
			}
			arrives(b, a.Save(meshtest.Build(tree)))
			for i := range 4 {
				before, content := received(t, b), table(i, 2<<20)
				for at := 0; at < len(content); at += 50_000 {
					content[at] = '#'
				}
				tree[path(4)] = fileOf(gzipped(content))
				arrives(b, a.Save(meshtest.Build(tree)))
				if moved := received(t, b) - before; moved > 100_000 {
					t.Errorf("a copy of %s took %d bytes", path(i), moved)
				}
				delete(tree, path(4))
				arrives(b, a.Save(meshtest.Build(tree)))
			}
		})
	}
}
