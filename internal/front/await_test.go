package front_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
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
		if _, err := h.Await(ctx, saved, 0); !errors.Is(err, client.ErrSnapshotForgotten) {
			t.Errorf("the wait ended with %v", err)
		}
	})
}

func TestAWaitCountsAnotherTrysSiteOnlyOnceThatHasAnswered(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 2, unmetered{}, "replicate") // So only the record of the commit crosses.
		first, second := hostAt(t, m, sites[0]), hostAt(t, m, sites[1])
		req := first.prepare("text", 1)
		id := call(first, api.Commit, req).Snapshot.ID
		sites[1].Eventually("the record arrives", func() bool { _, known := sites[1].Lookup(id); return known })
		m.Cut(sites[0].Site, sites[1].Site)

		// The host has missed the confirmation, and saves the same backup at the other site.
		saved := call(second, api.Commit, second.repeat(req, "text")).Snapshot
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		if listed, err := second.Await(ctx, saved, 2); err == nil || !slices.Equal(listed, []string{second.Name}) {
			t.Errorf("while the first site is gone, the wait ends with %v: %v", listed, err)
		}
		time.AfterFunc(15*time.Second, m.Heal)
		ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if listed, err := second.Await(ctx, saved, 2); err != nil || len(listed) != 2 {
			t.Errorf("once it is back, the wait ends with %v: %v", listed, err)
		}
	})
}

// repeat uploads a file for another try of a commit, and returns that try.
func (h host) repeat(first *api.CommitRequest, content string) *api.CommitRequest {
	req, tree := *first, meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(content)})
	req.Root, req.Seen = tree.Root, call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: req.Key}).Seen
	upload := &api.UploadRequest{Host: "web", Key: req.Key, Names: block.Names(tree.Blocks()), Bulk: rpc.Bulk{Parts: block.Encodings(tree.Blocks())}}
	req.Receipts = []api.Receipt{{Names: upload.Names, MAC: call(h, api.Upload, upload).MAC}}
	return &req
}
