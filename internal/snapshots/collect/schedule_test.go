package collect

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func (s *site) observe() (o observation) {
	n := s.leader()
	n.Group.Look(func(r kv.Reader) { o = n.look(r) })
	return o
}

func TestLostSnapshotsAreNoBacklog(t *testing.T) {
	virtual.Test(t, testLostSnapshotsAreNoBacklog)
}

func testLostSnapshotsAreNoBacklog(t *testing.T) {
	m, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	everywhere(sites, a.backup(fresh(2)))
	a.Intercept(meshtest.Refuse(settlePath, planPath))
	for range 2 {
		a.awaitPending(b.backup(fresh(2)))
	}
	a.gcUntil("the site to be behind", func(c *api.Collection) bool { return strings.Contains(c.Problem, "catch up") })
	m.Cut(a.Site.Site, b.Site.Site)
	meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{"b"}})
	a.gcUntil("the site to wait for nothing", func(c *api.Collection) bool { return c.Problem == "" && c.Blocked == nil })
}

func TestAFreedSnapshotIsNoticedAlthoughAnotherTookItsPlace(t *testing.T) {
	virtual.Test(t, testAFreedSnapshotIsNoticedAlthoughAnotherTookItsPlace)
}

func testAFreedSnapshotIsNoticedAlthoughAnotherTookItsPlace(t *testing.T) {
	s := startSite(t, options{})
	old := s.backup(fresh(2))
	before := s.observe()
	s.backup(fresh(2))
	if now := s.observe(); now.freed != before.freed {
		t.Errorf("a commit counts as a freed snapshot: %+v, then %+v", before, now)
	}
	s.forget(old)
	s.Eventually("the snapshot to be freed", func() bool { _, known := s.Lookup(old.ID); return !known })
	s.Eventually("the leader to have freed it", func() bool { return s.observe().snapshots == before.snapshots })
	if now := s.observe(); now.freed == before.freed {
		t.Errorf("nothing shows that a snapshot was freed: %+v", now)
	}
}
