package ingest_test

import (
	"context"
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/test/virtual"
)

// The tests of package front cover the rest, through the API.
func TestABackupNeedsNoCallerAndReachesNoOtherHostsData(t *testing.T) {
	virtual.Test(t, testABackupNeedsNoCallerAndReachesNoOtherHostsData)
}

func testABackupNeedsNoCallerAndReachesNoOtherHostsData(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
	s, n, ctx := sites[0], sites[0].Follower(), t.Context()
	in := ingest.New(ingest.Config{
		Group: n.Group, Store: n.Store.Chunks, Catalog: s.Catalog.Snapshots, Gate: n.Gate, Replicator: n.Replicator, Meter: unmetered{}, Credentials: n.Creds, Trees: new(nameset.Cache),
	})
	snap, key, approve := meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("content")}), record.NewKey(), func() error { return nil }
	_, err := in.Begin(ctx, &api.BeginRequest{Host: "web", Dataset: "d", Key: key})
	meshtest.Must(t, err)
	names := block.Names(snap.Blocks())
	stored, err := in.Upload(ctx, &api.UploadRequest{Host: "web", Key: key, Names: names, Bulk: rpc.Bulk{Parts: block.Encodings(snap.Blocks())}})
	meshtest.Must(t, err)

	req := &api.CommitRequest{Host: "web", Dataset: "d", Key: key, Root: snap.Root, Receipts: []api.Receipt{{Names: names, MAC: stored.MAC}}}
	refusal := errors.New("refused")
	if _, err := in.Commit(ctx, req, func() error { return refusal }); !errors.Is(err, refusal) {
		t.Fatalf("a commit that was not approved gave %v", err)
	}
	outcome, err := in.Commit(ctx, req, approve)
	meshtest.Must(t, err)
	if e, _ := s.Lookup(outcome.Saved); !e.Listed() || e.Snapshot.Root != snap.Root {
		t.Fatalf("the commit gave %+v, and the site has %+v", outcome, e)
	}
	s.Restore(snap)

	if _, err := in.Signatures(ctx, "other", &api.SignaturesRequest{Base: outcome.Saved, Names: names}); rpc.CodeOf(err) != rpc.NotFound {
		t.Errorf("the signatures of another host's chunks: %v", err)
	}
	for _, base := range []record.ID{{}, outcome.Saved} {
		got, err := in.Commit(ctx, &api.CommitRequest{Host: "other", Dataset: "d", Key: record.NewKey(), Root: snap.Root, Base: base}, approve)
		if err != nil || !got.Saved.IsZero() {
			t.Errorf("a commit of another host's tree: %+v, %v", got, err)
		}
	}
}

type unmetered struct{}

func (unmetered) AskElsewhere(context.Context, string, []chunk.Name) *usage.Answers { return nil }

func (unmetered) MayRefuse(context.Context, string) bool          { return false }
func (unmetered) HasQuota(string) bool                            { return false }
func (unmetered) Charge(context.Context, usage.Upload) error      { return nil }
func (unmetered) ChargeOffers(context.Context, usage.Backup)      {}
func (unmetered) Withdraw(context.Context, usage.Ending)          {}
func (unmetered) AllowResend(context.Context, usage.Backup) error { return nil }
func (unmetered) Settle(context.Context, usage.Ending) (record.Added, error) {
	return record.Added{}, nil
}
