package collect

import (
	"testing"
	"time"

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

// isBehind looks as the leader will a minute from now. Its last verdict may stand that long, if the machine stalled during the scan.
func (s *site) isBehind() bool {
	v := &s.leader().lagging
	v.mu.Lock()
	stands := time.Until(v.until)
	v.until = v.until.Add(-time.Minute)
	v.mu.Unlock()
	if stands > time.Minute {
		s.tb.Fatalf("the verdict stands for %v", stands)
	}
	return s.observe().behind
}

func TestLostSnapshotsAreNoBacklog(t *testing.T) {
	virtual.Test(t, testLostSnapshotsAreNoBacklog)
}

func testLostSnapshotsAreNoBacklog(t *testing.T) {
	m, sites := start(t, options{sites: 2, backlog: 2})
	a, b := sites[0], sites[1]
	everywhere(sites, a.backup(fresh(2)))
	a.Intercept(meshtest.Refuse(settlePath))
	for range 2 {
		a.awaitPending(b.backup(fresh(2)))
	}
	a.Eventually("the site to be behind", a.isBehind)
	m.Cut(a.Site.Site, b.Site.Site)
	meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{"b"}})
	a.Eventually("the site to wait for nothing", func() bool { return !a.isBehind() })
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
