package expiry_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

type mesh struct {
	*gossiptest.Mesh
	t        *testing.T
	a, b, c  *gossiptest.Site
	expiries sync.Map // by *gossiptest.Site
}

// start runs three sites, whose trash period is zero unless given.
func start(t *testing.T, trash map[string]time.Duration) *mesh {
	return startSites(t, trash, "a", "b", "c")
}

func startSites(t *testing.T, trash map[string]time.Duration, names ...string) *mesh {
	return startNodes(t, 1, trash, names...)
}

func startNodes(t *testing.T, nodes int, trash map[string]time.Duration, names ...string) *mesh {
	m := &mesh{t: t}
	m.Mesh = gossiptest.Start(t, gossiptest.Options{
		Sites: names, Nodes: nodes,
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return append(expiry.Commands(c), displace(c)) },
		Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
			e := expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux, Client: n.Client, Trash: trash[s.Catalog.Site]})
			m.expiries.Store(s, e)
			n.Go(e.Run)
		},
	})
	m.a, m.b, m.c = m.Sites[0], m.Sites[1], m.Sites[2]
	return m
}

func (m *mesh) snapshot() record.ID {
	id := m.a.Commit("web", time.Now())
	m.Spread(id)
	return id
}

// ask makes a call as an administrator, and checks the class of its error.
func ask[Req, Resp any](m *mesh, s *gossiptest.Site, method rpc.Method[Req, Resp], req *Req, want rpc.Code) *Resp {
	m.t.Helper()
	resp, err := method.Call(m.t.Context(), m.Client(m.Admin(), rpc.Options{}), s.Leader().Addr, req)
	if rpc.CodeOf(err) != want {
		m.t.Fatalf("%s at %s: got %v, want code %q", method.Path, s.Catalog.Site, err, want)
	}
	return resp
}

func ids(list ...record.ID) *api.IDs { return &api.IDs{IDs: list} }

func (m *mesh) waitingFor(s *gossiptest.Site, want ...string) {
	m.t.Helper()
	e, _ := m.expiries.Load(s)
	var got []string
	s.Eventually("the right sites are waited for", func() bool {
		held, err := e.(*expiry.Expiry).ReleaseNow(m.t.Context(), true)
		got = nil
		for _, h := range held {
			got = append(got, h.Site)
		}
		return err == nil && slices.Equal(got, want)
	})
}

func (m *mesh) freed(id record.ID, sites ...*gossiptest.Site) {
	m.t.Helper()
	for _, s := range sites {
		s.Eventually(s.Catalog.Site+" frees the snapshot", func() bool {
			_, known := s.Lookup(id)
			return !known
		})
	}
}

func TestFreesOnlyOnceACutOffSiteHasReleased(t *testing.T) {
	virtual.Test(t, testFreesOnlyOnceACutOffSiteHasReleased)
}

func testFreesOnlyOnceACutOffSiteHasReleased(t *testing.T) {
	m := start(t, nil)
	id := m.snapshot()
	m.Cut(m.c, m.a, m.b)
	ask(m, m.a, api.Forget, ids(id), "")
	m.waitingFor(m.a, "c")
	ask(m, m.a, api.Undelete, ids(id), rpc.Conflict)
	m.Heal()
	m.waitingFor(m.a)
	m.freed(id, m.Sites...)
	ask(m, m.a, api.Undelete, ids(id), rpc.NotFound)
}

func TestASiteWithALongTrashPeriodUndeletesForAll(t *testing.T) {
	virtual.Test(t, testASiteWithALongTrashPeriodUndeletesForAll)
}

func testASiteWithALongTrashPeriodUndeletesForAll(t *testing.T) {
	m := start(t, map[string]time.Duration{"b": time.Hour})
	id := m.snapshot()
	ask(m, m.a, api.Forget, ids(id), "")
	m.waitingFor(m.b, "b")
	if trash := ask(m, m.b, api.Trash, nil, "").Snapshots; len(trash) != 1 || trash[0].Released || trash[0].LeftSeconds < 3000 {
		t.Fatalf("trash is %+v", trash)
	}
	found := ask(m, m.b, api.Identify, &api.IdentifyRequest{Prefixes: []string{id.Short()}}, "")
	ask(m, m.b, api.Undelete, found, "")
	m.a.Eventually("the snapshot is back", func() bool {
		entry, _ := m.a.Lookup(id)
		return entry.Visible()
	})
}

func TestTheTrashPeriodPassesByItself(t *testing.T) {
	virtual.Test(t, testTheTrashPeriodPassesByItself)
}

func testTheTrashPeriodPassesByItself(t *testing.T) {
	m := start(t, map[string]time.Duration{"b": 300 * time.Millisecond})
	id := m.snapshot()
	ask(m, m.a, api.Forget, ids(id), "")
	m.freed(id, m.Sites...)
}

func TestAHoldMadeApartWins(t *testing.T) {
	virtual.Test(t, testAHoldMadeApartWins)
}

func testAHoldMadeApartWins(t *testing.T) {
	m := start(t, nil)
	id := m.snapshot()
	ask(m, m.c, api.Hold, ids(m.snapshot()), "") // Site c is synced.
	m.Cut(m.c, m.a, m.b)
	ask(m, m.a, api.Forget, ids(id), "")
	ask(m, m.c, api.Hold, ids(id), "")
	m.Heal()
	m.waitingFor(m.a)
	ask(m, m.a, api.Forget, ids(id), rpc.Conflict)
	ask(m, m.a, api.Unhold, ids(id), "")
	if entry, _ := m.a.Lookup(id); !entry.Visible() {
		t.Fatalf("removing the hold left %+v", entry)
	}
	ask(m, m.a, api.Forget, ids(id), "")
	m.freed(id, m.Sites...)
}

func TestAPinHoldsBackTheRelease(t *testing.T) {
	virtual.Test(t, testAPinHoldsBackTheRelease)
}

func testAPinHoldsBackTheRelease(t *testing.T) {
	m := start(t, nil)
	id, key := m.snapshot(), record.NewKey()
	if _, err := pin.Renew.Propose(t.Context(), m.b.Leader().Group, &pin.Pin{Key: key, Snapshot: id}); err != nil {
		t.Fatal(err)
	}
	ask(m, m.a, api.Forget, ids(id), "")
	m.waitingFor(m.a, "b")
	if _, err := pin.End.Propose(t.Context(), m.b.Leader().Group, &[]pin.Pin{{Key: key}}); err != nil {
		t.Fatal(err)
	}
	m.freed(id, m.Sites...)
}

func TestRetiringASiteEndsTheWaitAndReportsWhatIsLost(t *testing.T) {
	virtual.Test(t, testRetiringASiteEndsTheWaitAndReportsWhatIsLost)
}

func testRetiringASiteEndsTheWaitAndReportsWhatIsLost(t *testing.T) {
	m := start(t, nil)
	id, only := m.snapshot(), m.c.Commit("db", time.Now())
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}}, rpc.Conflict)
	m.c.Kill(0)
	ask(m, m.a, api.Forget, ids(id), "")
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}}, "")
	m.freed(id, m.a, m.b)
	if lost := ask(m, m.b, api.Lost, nil, "").Snapshots; len(lost) != 1 || lost[0].ID != only {
		t.Fatalf("lost snapshots are %+v", lost)
	}
	if c := ask(m, m.b, api.ListSites, nil, "").Sites[2]; !c.Retired || len(c.Unacknowledged) > 0 {
		t.Fatalf("site c is %+v", c)
	}

	m.c.Restart(0)
	m.a.Copy(m.c.Commit("db", time.Now(), only))
}

// The records are many batches, and have had no time to come by themselves.
func TestWhatIsLostCoversAllThatARetiredSiteHasConfirmed(t *testing.T) {
	virtual.Test(t, testWhatIsLostCoversAllThatARetiredSiteHasConfirmed)
}

func testWhatIsLostCoversAllThatARetiredSiteHasConfirmed(t *testing.T) {
	m := start(t, nil)
	m.snapshot()
	m.Cut(m.c, m.a, m.b)
	const confirmed = 12
	for i := range confirmed {
		m.c.Commit("db", time.Now())
		for j := range 10 {
			if err := m.c.Gossip(m.c.Leader()).Set(t.Context(), "filler", fmt.Sprint(i, j), make([]byte, 3000)); err != nil {
				t.Fatal(err)
			}
		}
	}
	m.Cut(m.a, m.b)
	if doubt := ask(m, m.a, api.Lost, nil, "").Incomplete; !strings.Contains(doubt, "b, c") {
		t.Errorf("a site that is cut off says %q", doubt)
	}
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}}, "")
	m.Heal()
	m.a.Eventually("an answer that the retired site has had a part in", func() bool {
		lost, err := api.Lost.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, nil)
		if err != nil || !slices.Contains(lost.Running, "c") {
			return false
		}
		if len(lost.Snapshots) != confirmed {
			t.Errorf("%d of %d snapshots are called lost", len(lost.Snapshots), confirmed)
		}
		return true
	})
}

func TestASiteThatAnotherMemberHearsIsNotGone(t *testing.T) {
	virtual.Test(t, testASiteThatAnotherMemberHearsIsNotGone)
}

func testASiteThatAnotherMemberHearsIsNotGone(t *testing.T) {
	m := start(t, nil)
	m.snapshot()
	m.b.Eventually("contact", func() bool { return m.b.Gossip(m.b.Leader()).Contacts()[1].Up })
	m.Cut(m.a, m.c)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}}, rpc.Conflict)
}

func TestRefusesBadRequests(t *testing.T) {
	virtual.Test(t, testRefusesBadRequests)
}

func testRefusesBadRequests(t *testing.T) {
	m := start(t, nil)
	id := m.snapshot()
	for prefix, want := range map[string]rpc.Code{"": rpc.Invalid, id.String()[:1]: rpc.Invalid, "nothing": rpc.NotFound, id.String() + "00": rpc.NotFound} {
		ask(m, m.a, api.Identify, &api.IdentifyRequest{Prefixes: []string{prefix}}, want)
	}
	ask(m, m.a, api.Forget, ids(), rpc.Invalid)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"a"}}, rpc.Invalid)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"z"}}, rpc.NotFound)
	ask(m, m.a, api.AddSite, &record.Site{Name: "d"}, rpc.Invalid)
	_, err := api.Forget.Call(t.Context(), m.Client(m.Host("web"), rpc.Options{}), m.a.Leader().Addr, ids(id))
	if rpc.CodeOf(err) != rpc.Denied {
		t.Fatalf("a host's forget got %v", err)
	}
}

func TestSteadyExpiryDoesNotHoldUpACollection(t *testing.T) {
	virtual.Test(t, testSteadyExpiryDoesNotHoldUpACollection)
}

func testSteadyExpiryDoesNotHoldUpACollection(t *testing.T) {
	m := start(t, map[string]time.Duration{"c": time.Hour})
	e, _ := m.expiries.Load(m.a)
	ask(m, m.a, api.Forget, ids(m.snapshot()), "") // It waits for c, so a gives the others their moment.
	done := make(chan error, 1)
	go func() {
		_, err := e.(*expiry.Expiry).ReleaseNow(t.Context(), true)
		done <- err
	}()
	m.a.Eventually("the releasing to end", func() bool {
		ask(m, m.a, api.Forget, ids(m.a.Commit("web", time.Now())), "")
		return len(done) > 0
	})
	if err := <-done; err != nil {
		t.Error(err)
	}
}
