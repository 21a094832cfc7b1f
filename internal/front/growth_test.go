package front_test

import (
	"bytes"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/record/recordtest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

// The snapshot passes the gate, both sites' Raft logs and catalogs, and the API.
func TestUnknownFieldsReachAHostOfAnotherSite(t *testing.T) {
	virtual.Test(t, testUnknownFieldsReachAHostOfAnotherSite)
}

func testUnknownFieldsReachAHostOfAnotherSite(t *testing.T) {
	m, sites := startMesh(t, 2, unmetered{})
	file := manifesttest.File("content")
	file.Extra = "\x40\x05later"
	snap := sites[0].Upload(meshtest.Build(manifesttest.Tree{"/file": file}))
	draft, err := record.DecodeSnapshot(recordtest.WithKey((&record.Snapshot{Host: "web", Dataset: "d", Key: record.NewKey()}).Encode(), 900, "of a later release"))
	meshtest.Must(t, err)
	sites[0].Eventually("the gate to decide", func() bool {
		snap.ID, err = sites[0].Lead().Commit(t.Context(), draft, sites[0].Prove(snap, record.ID{}), record.Added{})
		return rpc.CodeOf(err) != rpc.Busy
	})
	meshtest.Must(t, err)

	for _, s := range sites {
		s.AwaitListed(snap, 2)
		s.Restore(snap)
		got := call(hostAt(t, m, s), api.Resolve, &api.ResolveRequest{Spec: snap.ID.String()}).Snapshot.Snapshot
		if got.ID() != snap.ID || !bytes.Contains(got.Encode(), []byte("of a later release")) {
			t.Errorf("site %s sent %+v", s.Catalog.Site, got)
		}
	}
}
