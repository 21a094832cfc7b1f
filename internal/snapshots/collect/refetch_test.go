package collect

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
	"github.com/meshvault/meshvault/test/virtual"
)

// loseManifest returns once the site has hidden the snapshot.
func loseManifest(t *testing.T, s *site, snap *snapshot) {
	s.awaitHealth()
	chunks, manifest := s.leader().Store, s.packOf(snap.Root).Number
	at, err := chunks.Reclaimer.Condemn(t.Context(), []packtable.Number{manifest})
	meshtest.Must(t, err)
	_, err = chunks.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: manifest}}, at)
	meshtest.Must(t, err)
	chunks.Reclaimer.Purge(t.Context())
	meshtest.Ask(s.Site, api.Check, api.CheckRequest{})
	s.Eventually("the audit", func() bool { return chunks.Table.Summary().Unaudited == 0 })
	if e, _ := s.Lookup(snap.ID); e.Listed() {
		t.Fatal("the snapshot is still listed")
	}
}

func TestWhatOnlyOneSiteHadIsIrreplaceableUntilItIsForgotten(t *testing.T) {
	virtual.Test(t, testWhatOnlyOneSiteHadIsIrreplaceableUntilItIsForgotten)
}

func testWhatOnlyOneSiteHadIsIrreplaceableUntilItIsForgotten(t *testing.T) {
	_, sites := start(t, options{sites: 1})
	a := sites[0]
	snap := a.backup(fresh(2))
	loseManifest(t, a, snap)
	if a.canRefetch(t.Context()) {
		t.Error("the site can refetch a snapshot that no other has")
	}
	a.forget(snap)
	a.Eventually("nothing to be wanted", func() bool { return a.canRefetch(t.Context()) })
}

func TestASiteCanRefetchOnlyFromOneThatAnswers(t *testing.T) {
	virtual.Test(t, testASiteCanRefetchOnlyFromOneThatAnswers)
}

func testASiteCanRefetchOnlyFromOneThatAnswers(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	snap := a.backup(fresh(2))
	a.Eventually("both sites to list it", func() bool { e, _ := a.Lookup(snap.ID); return len(e.Sites) == 2 })
	a.Intercept(meshtest.Refuse(settlePath))
	loseManifest(t, a, snap)
	a.Eventually("the other site to answer", func() bool { return a.canRefetch(t.Context()) })
	b.Kill(0, 1)
	asking, stop := context.WithTimeout(t.Context(), time.Second)
	defer stop()
	if a.canRefetch(asking) {
		t.Error("the site can refetch from one that has a single node left")
	}
	b.Kill(2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if a.canRefetch(ctx) {
		t.Error("the site can refetch from one that is down")
	}
}

func (s *site) canRefetch(ctx context.Context) bool {
	n := s.Follower()
	return verify.CanRefetch(ctx, n.Store.Group, s.Catalog, n.Gossip.Confirm)
}
