package front_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestTheWaitForCopiesOfAForgottenSnapshotEnds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 2, unmetered{}, "replicate", "expiry") // So it stays in the trash, at one site.
		h := hostAt(t, m, sites[0])
		saved := h.backup("text", 1)
		meshtest.Ask(sites[0], api.Forget, api.IDs{IDs: []record.ID{saved.ID}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := h.Await(ctx, saved.ID, 0); !errors.Is(err, client.ErrSnapshotForgotten) {
			t.Errorf("the wait ended with %v", err)
		}
	})
}

func TestKnownBugAWaitCountsASiteThatWasLostBeforeAnotherHadTheSnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 2, unmetered{}, "replicate") // So only the record of the commit crosses.
		first, second := hostAt(t, m, sites[0]), hostAt(t, m, sites[1])
		req := first.prepare("text", 1)
		id := call(first, api.Commit, req).Snapshot.ID
		sites[1].Eventually("the record arrives", func() bool { _, known := sites[1].Lookup(id); return known })
		m.Cut(sites[0].Site, sites[1].Site)
		time.Sleep(2 * time.Minute)

		// The host has missed the confirmation, and saves the same backup at the other site.
		blocks := meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("text")}).Blocks()
		call(second, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: req.Key})
		upload := &api.UploadRequest{Host: "web", Key: req.Key, Names: block.Names(blocks), Bulk: rpc.Bulk{Parts: block.Encodings(blocks)}}
		req.Receipts = []api.Receipt{{Names: upload.Names, MAC: call(second, api.Upload, upload).MAC}}
		saved := call(second, api.Commit, req).Snapshot.ID
		if wait := call(second, api.Await, &api.AwaitRequest{ID: saved, Sites: 2}); !wait.Done {
			t.Errorf("the wait goes on with %v, so the known issue is fixed", wait.Sites)
		}
	})
}

func TestKnownBugACommitThatIsAppliedLateBecomesLatest(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, h := start(t)
		givenUp := h.prepare("old", 1)
		confirmed := h.backup("new", 1)
		late := call(h, api.Commit, givenUp).Snapshot // Its node has not heard the host hang up.
		found, _, err := latest.Find(t.Context(), []*client.Site{h.Site}, latest.NoOthers, api.LatestRequest{}, false, t.Logf)
		if meshtest.Must(t, err); found.ID != late.ID {
			t.Errorf("the latest is %s, and the confirmed backup is %s, so the known issue is fixed", found.ID.Short(), confirmed.ID.Short())
		}
	})
}
