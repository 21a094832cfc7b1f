package expiry_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestARetiredSiteIsNotDismissedForTheCopyOfASilentOne(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour, "b": time.Hour, "c": time.Hour})
	live, trashed := m.b.Commit("db", time.Now()), m.b.Commit("web", time.Now())
	m.c.Copy(live, trashed)
	ask(m, m.b, api.Forget, ids(trashed), "")
	m.a.Eventually("word of all the copies", func() bool {
		one, _ := m.a.Lookup(live)
		other, _ := m.a.Lookup(trashed)
		return len(one.Sites) == 2 && len(other.Sites) == 2 && other.Expired
	})
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"b"}, Force: true}, "")
	await := func(what string, want int) {
		t.Helper()
		m.a.Eventually(what, func() bool {
			lost, err := api.Lost.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, nil)
			return err == nil && len(lost.Running) == 1 && len(lost.Snapshots) == want
		})
	}
	await("c's copies count", 0)
	m.c.Kill(0)
	await("b is needed for both", 2)
}
