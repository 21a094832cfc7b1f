package gossip_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestARebuildDoesNotEndWhileARecordIsOnItsWay(t *testing.T) {
	virtual.Test(t, testARebuildDoesNotEndWhileARecordIsOnItsWay)
}

func testARebuildDoesNotEndWhileARecordIsOnItsWay(t *testing.T) {
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Nodes: 1, Idle: []string{"replicate"}})
	a, b := sites[0], sites[1]
	whole := func() (is bool) {
		a.View(func(r kv.Reader) { is = rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Whole })
		return is
	}
	old := b.Commit("web", time.Now())
	m.Spread(old)
	a.Wipe(0)
	a.Restart(0)
	a.Eventually("the site to fetch", func() (is bool) {
		a.View(func(r kv.Reader) { is = rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Fetching })
		return is
	})

	a.Intercept(meshtest.Refuse("/gossip/v1")) // It now hears only what it asks for.
	newest := b.Commit("db", time.Now())
	a.Copy(old)
	time.Sleep(time.Minute)
	if whole() {
		t.Fatal("the rebuild has ended without a snapshot that was confirmed before")
	}
	a.Copy(newest)
	a.Eventually("the rebuild to end", whole)
}
