package expiry_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOneBrokenLinkDoesNotLetTheLongestTrashBeRetired(t *testing.T) {
	virtual.Test(t, testOneBrokenLinkDoesNotLetTheLongestTrashBeRetired)
}

func testOneBrokenLinkDoesNotLetTheLongestTrashBeRetired(t *testing.T) {
	m := start(t, map[string]time.Duration{"c": time.Hour})
	m.snapshot()
	m.Cut(m.c, m.a)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}, Force: true}, rpc.Conflict)
	ask(m, m.b, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}, Force: true}, rpc.Conflict)
}

func forced(sites ...string) *api.RetireRequest { return &api.RetireRequest{Sites: sites, Force: true} }

func TestASiteThatIsRetiredIsStillAWitness(t *testing.T) {
	virtual.Test(t, testASiteThatIsRetiredIsStillAWitness)
}

func testASiteThatIsRetiredIsStillAWitness(t *testing.T) {
	m := start(t, map[string]time.Duration{"c": time.Hour})
	m.snapshot()
	m.Cut(m.c, m.a)
	ask(m, m.a, api.RetireSites, forced("b", "c"), rpc.Conflict)
	m.a.Eventually("b to be retired", func() bool {
		_, err := api.RetireSites.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, forced("b"))
		return err == nil
	})
	ask(m, m.a, api.RetireSites, forced("c"), rpc.Conflict)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}}, rpc.Conflict)
	m.Cut(m.c, m.b)
	ask(m, m.a, api.RetireSites, forced("c"), "")
}

func TestAWitnessIsAskedThroughTheSiteThatHearsIt(t *testing.T) {
	virtual.Test(t, testAWitnessIsAskedThroughTheSiteThatHearsIt)
}

func testAWitnessIsAskedThroughTheSiteThatHearsIt(t *testing.T) {
	m := startSites(t, map[string]time.Duration{"d": time.Hour}, "a", "b", "c", "d")
	d := m.Sites[3]
	ask(m, m.a, api.Hold, ids(m.snapshot()), "") // That waits until it is synced.
	m.Cut(m.a, m.c, d)
	m.Cut(m.b, d)
	ask(m, m.a, api.RetireSites, forced("d"), rpc.Conflict)
	m.Cut(m.c, d)
	ask(m, m.a, api.RetireSites, forced("d"), "")
}
