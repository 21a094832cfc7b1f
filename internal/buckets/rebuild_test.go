package buckets_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestARebuiltSiteDeniesNoObjectThatItHasYetToTakeIn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"across"}})
		a := site{Site: all[0], t: t, all: all}
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		a.awaitSeal()
		var rollBacks []func()
		for i := range a.Nodes {
			old := a.CopyDisk(i)
			rollBacks = append(rollBacks, func() { a.SetDisk(i, old) })
		}
		a.put("last", []byte("last"))
		a.awaitSeal()
		seal := a.head().Seal
		lists := func(s site) bool {
			e, _ := s.Lookup(seal)
			return e.Listed()
		}
		a.Eventually("the copy", func() bool { return lists(a.other(1)) })
		for _, rollBack := range rollBacks {
			rollBack()
		}
		a.Restart(0, 1, 2)
		a.Eventually("the rebuild to end", func() (ended bool) {
			listed := lists(a)
			a.View(func(r kv.Reader) { ended = listed && !rebuild.IsUnderWay(r) })
			return ended
		})
		if _, err := a.get(a.Follower(), "last"); !errors.Is(err, s3err.Rebuilding) {
			t.Errorf("a read got %v", err)
		}
	})
}

func TestARolledBackSiteDeniesNoObjectHoweverManyLeadersHaveWrittenSince(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, _ := start(t, 2, bucket.Settings{})
		b := a.other(1)
		var rollBacks []func()
		for i := range a.Nodes {
			old := a.CopyDisk(i)
			rollBacks = append(rollBacks, func() { a.SetDisk(i, old) })
		}
		a.put("own", []byte("own"))
		b.await("own", "own")
		for i := range 17 { // A seal's record names 16 logs.
			b.Restart(0, 1, 2)
			b.Eventually("a write", func() bool {
				_, err := b.tryPut("other", fmt.Append(nil, i))
				return err == nil
			})
		}
		a.await("other", "16")
		time.Sleep(30 * time.Second) // The older seals expire.
		b.sendNoData()
		for _, rollBack := range rollBacks {
			rollBack()
		}
		a.Restart(0, 1, 2)
		a.Eventually("the catalog", func() (fetching bool) {
			a.View(func(r kv.Reader) { fetching = rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Fetching })
			return fetching
		})
		if _, err := a.get(a.Follower(), "own"); !errors.Is(err, s3err.Rebuilding) {
			t.Errorf("a read got %v", err)
		}
		b.Intercept(nil)
		a.await("own", "own")
	})
}
