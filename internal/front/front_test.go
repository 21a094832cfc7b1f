package front_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/front"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/test/virtual"
)

// host speaks the API by hand, as "web".
type host struct {
	*client.Site
	t testing.TB
}

func start(t *testing.T) (*meshtest.Site, host) { return startOneOf(t, 1) }

func startOneOf(t *testing.T, sitesInAll int) (*meshtest.Site, host) {
	return startMetered(t, sitesInAll, unmetered{})
}

func startMetered(t *testing.T, sitesInAll int, meter ingest.Meter) (*meshtest.Site, host) {
	m, sites := startMesh(t, sitesInAll, meter)
	return sites[0], hostAt(t, m, sites[0])
}

func startMesh(t *testing.T, sitesInAll int, meter ingest.Meter, idle ...string) (*gossiptest.Mesh, []*meshtest.Site) {
	return meshtest.Start(t, meshtest.Options{Sites: sitesInAll, Idle: idle, Setup: func(s *meshtest.Site, n *meshtest.Node) {
		serve(s, n, meter, anyName)
	}})
}

func anyName(context.Context, string) error { return nil }

func serve(s *meshtest.Site, n *meshtest.Node, meter ingest.Meter, claimName func(context.Context, string) error) {
	trees := new(nameset.Cache)
	intake := ingest.New(ingest.Config{
		Group: n.Group, Store: n.Store.Chunks, Catalog: s.Catalog.Snapshots, Gate: n.Gate, Replicator: n.Replicator, Meter: meter, Credentials: n.Creds, Trees: trees,
	})
	front.Serve(front.Config{
		ClaimName: claimName, Confirm: n.Gossip.Confirm,
		Ingest: intake, Trees: trees, Outage: func() (string, bool) { return "", false },
		Group: n.Group, Store: n.Store.Chunks, Catalog: s.Catalog, Detector: n.Detector, Mux: n.Mux, Credentials: n.Creds,
	})
}

func hostAt(t testing.TB, m *gossiptest.Mesh, site *meshtest.Site) host {
	var addrs []string
	for _, n := range site.Nodes {
		addrs = append(addrs, n.Addr)
	}
	name := site.Catalog.Site
	return host{client.New(name, m.Client(m.Host("web"), rpc.Options{Site: name}), addrs), t}
}

func call[Req, Resp any](h host, m rpc.Method[Req, Resp], req *Req) *Resp {
	h.t.Helper()
	resp, err := client.Call(h.t.Context(), h.Site, m, req)
	meshtest.Must(h.t, err)
	return resp
}

// prepare uploads a file, and returns the commit that claims it to be that many files.
func (h host) prepare(content string, files uint64) *api.CommitRequest {
	h.t.Helper()
	return h.prepareTree(manifesttest.Tree{"/file": manifesttest.File(content)}, files)
}

func (h host) prepareTree(tree manifesttest.Tree, files uint64) *api.CommitRequest {
	h.t.Helper()
	snap, key := meshtest.Build(tree), record.NewKey()
	begun := call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: key})
	upload := &api.UploadRequest{Host: "web", Key: key, Names: block.Names(snap.Blocks()), Bulk: rpc.Bulk{Parts: block.Encodings(snap.Blocks())}}
	return &api.CommitRequest{
		Host: "web", Dataset: "d", Key: key, Parents: begun.Parents, Seen: begun.Seen, Root: snap.Root, Files: files, Bytes: files,
		Receipts: []api.Receipt{{Names: upload.Names, MAC: call(h, api.Upload, upload).MAC}},
	}
}

func (h host) backup(content string, files uint64) *api.SnapshotInfo {
	h.t.Helper()
	return call(h, api.Commit, h.prepare(content, files)).Snapshot
}

func (h host) listed() (ids []record.ID) {
	h.t.Helper()
	for _, info := range call(h, api.Snapshots, &api.SnapshotsRequest{}).Snapshots {
		ids = append(ids, info.ID)
	}
	return ids
}

func TestACommitWhoseReplyIsLostGivesOneSnapshot(t *testing.T) {
	s, h := start(t)
	var once sync.Once
	s.Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
		err := handle()
		if c.Path == api.Commit.Path {
			once.Do(func() { err = rpc.Errorf(rpc.Unavailable, "the reply is lost") })
		}
		return err
	})
	req := h.prepare("content", 1)
	first := call(h, api.Commit, req).Snapshot
	s.Kill(s.Leader().Index)
	if again := call(h, api.Commit, req).Snapshot; again.ID != first.ID || !slices.Equal(h.listed(), []record.ID{first.ID}) {
		t.Errorf("the commits gave %s and %s, and the site lists %v", first.ID, again.ID, h.listed())
	}
}

func TestCommitsThatRaceGiveOneSnapshot(t *testing.T) {
	_, h := start(t)
	req := h.prepare("content", 1)
	var retries sync.WaitGroup
	for range 8 {
		retries.Go(func() {
			if resp, err := client.Call(t.Context(), h.Site, api.Commit, req); err != nil || resp.Snapshot == nil {
				t.Errorf("%+v, %v", resp, err)
			}
		})
	}
	retries.Wait()
	if len(h.listed()) != 1 {
		t.Errorf("the site lists %v", h.listed())
	}
}

// overtaken refuses the first commit that it is asked about, after it has let something else happen.
type overtaken struct {
	unmetered
	meanwhile chan func()
}

func (m overtaken) Settle(context.Context, usage.Ending) (record.Added, error) {
	select {
	case happen := <-m.meanwhile:
		happen()
		return record.Added{}, rpc.Errorf(rpc.Conflict, "past its quota")
	default:
		return record.Added{}, nil
	}
}

func TestACommitIsNotRefusedForWhatItsOwnOtherTryHasAdded(t *testing.T) {
	virtual.Test(t, testACommitIsNotRefusedForWhatItsOwnOtherTryHasAdded)
}

func testACommitIsNotRefusedForWhatItsOwnOtherTryHasAdded(t *testing.T) {
	meter := overtaken{meanwhile: make(chan func(), 1)}
	_, h := startMetered(t, 1, meter)
	req := h.prepare("content", 1)
	meter.meanwhile <- func() {}
	if _, err := client.Call(t.Context(), h.Site, api.Commit, req); rpc.CodeOf(err) != rpc.Conflict || len(h.listed()) > 0 {
		t.Fatalf("a commit that is past its quota gives %v, and the site lists %v", err, h.listed())
	}
	meter.meanwhile <- func() {
		if _, err := client.Call(t.Context(), h.Site, api.Commit, req); err != nil {
			t.Error(err)
		}
	}
	if made := call(h, api.Commit, req).Snapshot; !slices.Equal(h.listed(), []record.ID{made.ID}) {
		t.Errorf("the commit gave %s, and the site lists %v", made.ID, h.listed())
	}
}

func TestAKeyUsedInAnotherDatasetDoesNotConfirmThisOne(t *testing.T) {
	_, h := start(t)
	req := h.prepare("content", 1)
	call(h, api.Commit, req)
	req.Dataset = "other"
	if got := call(h, api.Commit, req).Snapshot.Snapshot.Dataset; got != "other" {
		t.Errorf("the commit was confirmed with a snapshot of dataset %q", got)
	}
}

func TestAClockYearsAheadDecidesNeitherLatestNorShrunken(t *testing.T) {
	_, h := start(t)
	t.Setenv(clock.OffsetVariable, "87600h")
	ahead := h.backup("made under a wrong clock", 10)
	t.Setenv(clock.OffsetVariable, "")
	if time.Until(ahead.Snapshot.Time) < 80000*time.Hour {
		t.Fatalf("the clock was not ahead: %v", ahead.Snapshot.Time)
	}
	for i, step := range []struct {
		files    uint64
		shrunken bool
	}{{100, false}, {20, true}, {20, true}, {90, false}} {
		made := h.backup(string(rune('a'+i)), step.files)
		latest := call(h, api.FindLatest, &api.LatestRequest{Dataset: "d"})
		if latest.Listed.ID != made.ID || len(latest.Siblings) > 0 || latest.Listed.Verdict.Shrunken() != step.shrunken {
			t.Errorf("backup %d of %d files: shrunken %v, and latest is %+v", i, step.files, latest.Listed.Verdict.Shrunken(), latest)
		}
	}
}

// unmetered lets every backup through.
type unmetered struct{}

func (unmetered) AskElsewhere(context.Context, string, []chunk.Name) *usage.Answers { return nil }

func (unmetered) MayRefuse(context.Context, string) bool     { return false }
func (unmetered) HasQuota(string) bool                       { return false }
func (unmetered) Charge(context.Context, usage.Upload) error { return nil }
func (unmetered) Settle(context.Context, usage.Ending) (record.Added, error) {
	return record.Added{}, nil
}
func (unmetered) ChargeOffers(context.Context, usage.Backup)      {}
func (unmetered) Withdraw(context.Context, usage.Ending)          {}
func (unmetered) AllowResend(context.Context, usage.Backup) error { return nil }
