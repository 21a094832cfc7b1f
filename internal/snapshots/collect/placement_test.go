package collect

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteStoresOnlyItsShare(t *testing.T) { virtual.Test(t, testASiteStoresOnlyItsShare) }

func testASiteStoresOnlyItsShare(t *testing.T) {
	m, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	shared := fresh(10)
	dropped, trashed := everywhere(sites, a.backup(shared, fresh(10))), everywhere(sites, a.backup(fresh(10)))
	m.KeepAt("a")
	neverHad, recent := a.backup(fresh(10)), b.backup(shared, fresh(2))
	for _, snap := range []*snapshot{dropped, trashed, neverHad} {
		b.AwaitState(snap.ID, catalog.StateElsewhere)
	}
	a.AwaitListed(recent, 2)
	m.Cut(a.Site.Site, b.Site.Site) // So the trash stays, and no manifest could be fetched.
	b.forget(trashed)
	b.awaitQuiet()
	if got := b.gc(); len(got.Blocked) > 0 || got.Problem != "" {
		t.Fatalf("site b waits for what it does not keep: %+v", got)
	}
	b.expectOnly(recent)

	m.Heal()
	m.KeepAt("a", "b")
	everywhere(sites, dropped)
	everywhere(sites, neverHad)
	b.gcUntil("the trash is freed", waitsForNoOne)
	b.expectOnly(dropped, neverHad, recent)
}

func TestASiteCollectsBesideADamagedCopyFromOutsideAFence(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, options{sites: 2})
		a, b := sites[0], sites[1]
		garbage := fresh(5)
		fenced, other := everywhere(sites, a.backup(fresh(5))), everywhere(sites, a.backupOf("other", garbage))
		inside := []string{a.Catalog.Site, "retired"} // With too few keepers, site b drops nothing.
		rule := members.Rule{Name: "hr", Hosts: []string{fenced.Host}, Sites: inside, Only: inside, Copies: 2, Recent: 1}
		meshtest.Must(t, a.Lead().Gossip.Assign(t.Context(), rule.Assignment()))
		b.Eventually("the rule", func() (ruled bool) {
			b.View(func(r kv.Reader) { ruled = catalog.Ruled(r) })
			return ruled
		})
		b.lose(fenced.Root)
		b.forget(other)
		got := b.gcUntil("the trash is freed", waitsForNoOne)
		if left := b.stored(garbage); left > 0 || len(got.Blocked) > 0 || !strings.Contains(got.Problem, "fence") {
			t.Errorf("%d chunks of garbage are left: %+v", left, got)
		}
	})
}
