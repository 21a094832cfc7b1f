package retention_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// apart is two sites that are cut off from each other, and both have a line of four snapshots.
type apart struct {
	*gossiptest.Mesh
	t    *testing.T
	a, b *gossiptest.Site
	line []record.ID
}

func startApart(t *testing.T) *apart {
	t.Parallel()
	m := &apart{Mesh: startSites(t, true), t: t}
	m.a, m.b = m.Sites[0], m.Sites[1]
	m.line = []record.ID{m.a.Commit("web", time.Now())}
	for i := range 3 {
		m.line = append(m.line, m.a.Commit("web", time.Now(), m.line[i]))
	}
	m.Spread(m.line...)
	for _, s := range m.Sites {
		s.Eventually("the site may apply policies", func() (synced bool) {
			s.View(func(r kv.Reader) {
				synced = len(s.Catalog.Mesh.Unsynced(r)) == 0 && rebuild.StatusOf(s.Catalog.Mesh, r).Stage == rebuild.Whole
			})
			return synced
		})
	}
	m.Cut(m.a, m.b)
	return m
}

func call[Req, Resp any](m *apart, s *gossiptest.Site, method rpc.Method[Req, Resp], req *Req) {
	m.t.Helper()
	if _, err := method.Call(m.t.Context(), m.Client(m.Admin(), rpc.Options{}), s.Leader().Addr, req); err != nil {
		m.t.Fatalf("%s at %s: %v", method.Path, s.Catalog.Site, err)
	}
}

func (m *apart) set(s *gossiptest.Site, name, host string, last int) {
	m.t.Helper()
	policy := api.Policy{Name: name, Hosts: []string{host}, Keep: map[api.Period]int{api.Last: last}}
	call(m, s, api.SetPolicy, &api.SetPolicyRequest{Policy: policy, Force: true})
}

// thin has a site expire all but the last snapshot.
func (m *apart) thin(s *gossiptest.Site) {
	m.t.Helper()
	m.set(s, "fleet", "web", 1)
	call(m, s, api.ApplyPolicies, &api.PlanRequest{})
	if e, _ := s.Lookup(m.line[2]); !e.Expired() {
		m.t.Fatal("the policy has not expired the last snapshot but one")
	}
}

// retireB has site a retire the other, and free what is in its trash.
func (m *apart) retireB() {
	m.a.Eventually("site b is retired", func() bool {
		_, err := api.RetireSites.Call(m.t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, &api.RetireRequest{Sites: []string{"b"}})
		return err == nil
	})
	m.a.Eventually("site a has freed its trash", func() (freed bool) {
		m.a.View(func(r kv.Reader) { freed = m.a.Catalog.Snapshots.Counts(r).Trashed == 0 })
		return freed
	})
}

// meet heals the cut, and waits until both sites keep just these snapshots of the line.
func (m *apart) meet(from, to int) {
	m.Heal()
	for _, s := range m.Sites {
		s.Eventually("site "+s.Catalog.Site+" keeps the right snapshots, and has freed the others", func() bool {
			for i, id := range m.line {
				if e, known := s.Lookup(id); known != (from <= i && i <= to) || e.Expired() {
					return false
				}
			}
			return true
		})
	}
}

func TestAnExpiryIsJudgedAgainByAPolicyThatWasSetMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		policy, host string
		oldestKept   int
	}{
		"another version":           {"fleet", "web", 1},
		"another policy":            {"legal", "web", 1},
		"a version for other hosts": {"fleet", "db", 0},
		"a policy for other hosts":  {"legal", "db", 3},
	} {
		t.Run(name, func(t *testing.T) {
			m := startApart(t)
			m.thin(m.a)
			m.set(m.b, c.policy, c.host, 3)
			m.meet(c.oldestKept, 3)
		})
	}
}

func TestRemovingAPolicyUndoesNothingThatItIsKnownToHaveExpired(t *testing.T) {
	m := startApart(t)
	m.thin(m.a)
	call(m, m.a, api.RemovePolicy, &api.PolicyName{Name: "fleet"})
	m.meet(3, 3)
}

func TestARetiredSiteBringsBackWhatItsPolicyKeeps(t *testing.T) {
	m := startApart(t)
	m.thin(m.a)
	m.set(m.b, "fleet", "web", 3)
	m.retireB()
	m.meet(1, 3)
}

func TestAForgetAndAPolicyEmptyNoDatasetThoughASiteWasRetired(t *testing.T) {
	for name, forgets := range map[string]int{"the retired site forgets": 1, "the retired site thins": 0} {
		t.Run(name, func(t *testing.T) {
			m := startApart(t)
			call(m, m.Sites[forgets], api.Forget, &api.IDs{IDs: m.line[3:]})
			m.thin(m.Sites[1-forgets])
			m.retireB()
			m.meet(0, 2)
		})
	}
}
