package ingest_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOmissionsAreDroppedUnlessTheBaseIsTheJobsOnlyPredecessor(t *testing.T) {
	virtual.Test(t, testOmissionsAreDropped)
}

func testOmissionsAreDropped(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 1})
	s, n, ctx := sites[0], sites[0].Lead(), t.Context()
	in := ingest.New(ingest.Config{
		Group: n.Group, Store: n.Store.Chunks, Catalog: s.Catalog.Snapshots, Gate: n.Gate, Replicator: n.Replicator, Meter: unmetered{}, Credentials: n.Creds, Trees: new(nameset.Cache),
	})
	snap := meshtest.Build(nil)
	var unread uint64
	// commit saves a backup of a path with one omission.
	commit := func(what, path string, dropped uint64, base record.ID, parents ...record.ID) record.ID {
		key, names := record.NewKey(), block.Names(snap.Blocks())
		_, err := in.Begin(ctx, &api.BeginRequest{Host: "web", Dataset: "d", Key: key})
		meshtest.Must(t, err)
		stored, err := in.Upload(ctx, &api.UploadRequest{Host: "web", Key: key, Names: names, Bulk: rpc.Bulk{Parts: block.Encodings(snap.Blocks())}})
		meshtest.Must(t, err)
		outcome, err := in.Commit(ctx, &api.CommitRequest{
			Host: "web", Dataset: "d", Key: key, Root: snap.Root, Receipts: []api.Receipt{{Names: names, MAC: stored.MAC}},
			Paths: [][]byte{[]byte(path)}, Omitted: 1, Unread: unread, Base: base, Parents: parents,
		}, func() error { return nil })
		meshtest.Must(t, err)
		s.Eventually("the snapshot", func() bool { _, known := s.Lookup(outcome.Saved); return known })
		if e, _ := s.Lookup(outcome.Saved); e.Snapshot.Dropped != dropped {
			t.Errorf("%s has dropped %d, want %d", what, e.Snapshot.Dropped, dropped)
		}
		return outcome.Saved
	}
	first := commit("the first", "/home", 0, record.ID{})
	other := commit("another job's first", "/etc", 0, first, first)
	left := commit("one that follows another job", "/home", 0, first, other)
	right := commit("its sibling", "/home", 0, first, first)
	joined := commit("the first after two siblings", "/home", 1, right, left, right)
	other = commit("another job beside the next", "/etc", 0, other, joined)
	next := commit("the next", "/home", 0, joined, joined)
	last := commit("the first after two jobs ran together", "/home", 0, next, next, other)
	last = commit("one with an older base", "/home", 1, next, last)
	last = commit("one without a base", "/home", 1, record.ID{}, last)

	// A host alternates between two sites, each of which has yet to fetch its last snapshot.
	unread = 1
	here := commit("one at this site", "/home", 0, last, last)
	there := commit("one that carries the same from an older base", "/home", 0, last, here)
	unread = 2
	commit("one that carries something else", "/home", 1, here, there)
}
