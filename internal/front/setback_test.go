package front_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

// piece is what one chunk of these backups adds. The host may add ten.
const piece = 32 << 10

// consenting is a meter that lets something happen between its consent and the gate.
type consenting struct {
	*usage.Service
	meanwhile chan func()
}

func (m consenting) Settle(ctx context.Context, e usage.Ending) (record.Added, error) {
	added, err := m.Service.Settle(ctx, e)
	select {
	case happen := <-m.meanwhile:
		happen()
	default:
	}
	return added, err
}

// limited is a host with a quota.
type limited struct {
	host
	site      *meshtest.Site
	meanwhile chan func()
}

func startLimited(t *testing.T) limited {
	meanwhile := make(chan func(), 1)
	// The ledger is that of a lone node, which no election can take from it.
	_, lone := meshtest.Start(t, meshtest.Options{Sites: 1, Nodes: 1})
	books := lone[0].Lead()
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 1, Setup: func(s *meshtest.Site, n *meshtest.Node) {
		serve(s, n, consenting{books.Meter, meanwhile}, anyName)
	}})
	quota := api.Quota{Name: "web", Hosts: []string{"web"}, NightlyBytes: 10 * piece}
	meshtest.Must(t, books.Gossip.Set(t.Context(), "usage/1/quota", quota.Name, kv.Encode(quota)))
	return limited{hostAt(t, m, sites[0]), sites[0], meanwhile}
}

// begin returns the commit of a file whose chunks compress to a piece each, and its blocks.
func (h limited) begin(seed uint64, pieces int) (*api.CommitRequest, []block.Block) {
	file := manifesttest.File()
	for _, c := range storetest.Chunks(seed, pieces, piece) {
		file.Parts = append(file.Parts, string(c.Data)+strings.Repeat(" ", 2*piece))
	}
	snap, key := meshtest.Build(manifesttest.Tree{"/file": file}), record.NewKey()
	call(h.host, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: key})
	return &api.CommitRequest{Host: "web", Dataset: "d", Key: key, Root: snap.Root}, snap.Blocks()
}

// send uploads blocks in batches of a size.
func (h limited) send(req *api.CommitRequest, blocks []block.Block, size int) {
	h.t.Helper()
	for batch := range slices.Chunk(blocks, size) {
		upload := &api.UploadRequest{Host: "web", Key: req.Key, Names: block.Names(batch), Bulk: rpc.Bulk{Parts: block.Encodings(batch)}}
		req.Receipts = append(req.Receipts, api.Receipt{Names: upload.Names, MAC: call(h.host, api.Upload, upload).MAC})
	}
}

// lose makes the site lose the packs after one.
func (h limited) lose(after packtable.Number) {
	var packs []*packtable.Pack
	group := h.site.Lead().Group
	err := group.Read(h.t.Context(), func(r kv.Reader) error { packs = slices.Collect(packtable.After(r, after)); return nil })
	for _, p := range packs {
		for p != nil && err == nil { // Repair may lay it anew meanwhile.
			_, _ = packtable.Declare.Propose(h.t.Context(), group, &packtable.Loss{Number: p.Number, Layout: p.Layout, Lost: p.Chunks})
			err = group.Read(h.t.Context(), func(r kv.Reader) error { p = packtable.Get(r, p.Number); return nil })
		}
	}
	if err != nil {
		h.t.Error(err)
	}
}

// finish commits, and sends what the site asks for.
func (h limited) finish(req *api.CommitRequest, blocks []block.Block) error {
	h.t.Helper()
	for {
		resp, err := client.Call(h.t.Context(), h.Site, api.Commit, req)
		if err != nil || resp.Snapshot != nil {
			return err
		}
		h.send(req, slices.DeleteFunc(slices.Clone(blocks), func(b block.Block) bool {
			return !slices.ContainsFunc(block.Names([]block.Block{b}), func(n chunk.Name) bool { return slices.Contains(resp.Missing, n) })
		}), 1)
	}
}

func (h limited) expectCharged(pieces uint64) {
	h.t.Helper()
	var bytes uint64
	meshtest.Must(h.t, h.site.Lead().Group.Read(h.t.Context(), func(r kv.Reader) error {
		for cost := range catalog.Costs(r, "web") {
			bytes += cost.Bytes
		}
		return nil
	}))
	if (bytes+piece/2)/piece != pieces {
		h.t.Errorf("the host has paid %d bytes for %d", bytes, pieces*piece)
	}
}

func TestAHostPaysOnceForWhatItsSiteLosesDuringTheBackup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kept   int
		inGate bool
	}{"all, in the gate": {0, true}, "half, in the gate": {4, true}, "half, before the commit": {4, false}} {
		virtual.Run(t, name, func(t *testing.T) {
			h := startLimited(t)
			req, blocks := h.begin(1, 8)
			h.send(req, blocks[:c.kept], 2)
			var last packtable.Number
			meshtest.Must(t, h.site.Lead().Group.Read(t.Context(), func(r kv.Reader) error { last = packtable.Summarize(r).Last; return nil }))
			h.send(req, blocks[c.kept:], len(blocks))
			if c.inGate {
				h.meanwhile <- func() { h.lose(last) }
			} else {
				h.lose(last)
			}
			meshtest.Must(t, h.finish(req, blocks))
			h.expectCharged(8)
		})
	}
}

func TestACommitThatFailsInTheGateLeavesTheQuotaToTheNext(t *testing.T) {
	virtual.Test(t, testACommitThatFailsInTheGateLeavesTheQuotaToTheNext)
}

func testACommitThatFailsInTheGateLeavesTheQuotaToTheNext(t *testing.T) {
	h := startLimited(t)
	req, blocks := h.begin(1, 8)
	h.send(req, blocks, len(blocks))
	h.meanwhile <- func() { h.lose(0) }
	if resp := call(h.host, api.Commit, req); resp.Snapshot != nil {
		t.Fatal("it was saved")
	}
	req, blocks = h.begin(2, 4)
	h.send(req, blocks, 1)
	meshtest.Must(t, h.finish(req, blocks))
	h.expectCharged(4)
}

func TestChunksThatAreAskedForAndWereNeverSentArePaidFor(t *testing.T) {
	virtual.Test(t, testChunksThatAreAskedForAndWereNeverSentArePaidFor)
}

func testChunksThatAreAskedForAndWereNeverSentArePaidFor(t *testing.T) {
	h := startLimited(t)
	req, blocks := h.begin(1, 12)
	h.send(req, blocks[:7], 1)
	if err := h.finish(req, blocks); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("a backup that is past its quota gives %v", err)
	}
}
