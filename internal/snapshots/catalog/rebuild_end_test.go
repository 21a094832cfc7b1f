package catalog_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

func TestARebuildDoesNotEndWithoutMostOfTheBytes(t *testing.T) {
	s := newStory(0, manualHost)
	s.rollBack(s.a, 0)
	s.talk(s.sites...)
	commit := func(bytes uint64) {
		s.fetch(s.a, 1)
		s.apply(s.b, func(tx kv.Tx) {
			if _, err := s.b.Listings.Commit(tx, record.Snapshot{Host: "db", Dataset: "d", Bytes: bytes}); err != nil {
				t.Fatal(err)
			}
		})
		s.talk(s.sites...)
	}
	for _, bytes := range []uint64{1 << 44, 1 << 44, 1 << 46} {
		commit(bytes)
		s.tidy(s.a)
		if got := rebuild.StatusOf(s.a.Mesh, s.a.disk); got.Stage != rebuild.Fetching {
			t.Fatalf("without a snapshot of %d bytes, the rebuild is %#v", bytes, got)
		}
	}
	commit(1 << 30)
	s.tidy(s.a)
	if got := rebuild.StatusOf(s.a.Mesh, s.a.disk); got.Stage != rebuild.Whole {
		t.Fatalf("without one small snapshot, the rebuild is %#v", got)
	}
}
