package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

var errNotCounted = errors.New("not counted")

// failingMeter fails each charge after a minute.
type failingMeter struct {
	unmetered
	mayRefuse bool
}

func (m failingMeter) MayRefuse(context.Context, string) bool { return m.mayRefuse }

func (failingMeter) Charge(context.Context, usage.Upload) error {
	time.Sleep(time.Minute)
	return errNotCounted
}

func TestOnlyAnUploadThatMayBeRefusedWaitsToBeStoredAndEveryReceiptWaitsForItsCharge(t *testing.T) {
	for _, mayRefuse := range []bool{false, true} {
		check := func(t *testing.T) {
			_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
			s, n, ctx := sites[0], sites[0].Lead(), t.Context()
			in := ingest.New(ingest.Config{Group: n.Group, Store: n.Store.Chunks, Catalog: s.Catalog.Snapshots, Replicator: n.Replicator, Meter: failingMeter{mayRefuse: mayRefuse}, Credentials: n.Creds})
			snap := meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("content")})
			_, err := in.Upload(ctx, &api.UploadRequest{Host: "web", Key: record.NewKey(), Names: block.Names(snap.Blocks()), Bulk: rpc.Bulk{Parts: block.Encodings(snap.Blocks())}})
			if !errors.Is(err, errNotCounted) {
				t.Errorf("an upload that was not counted gave %v", err)
			}
			if stored := s.Prove(snap, record.ID{}) != nil; stored == mayRefuse {
				t.Errorf("stored: %v", stored)
			}
		}
		t.Run(fmt.Sprint("may refuse: ", mayRefuse), func(t *testing.T) { virtual.Test(t, check) })
	}
}
