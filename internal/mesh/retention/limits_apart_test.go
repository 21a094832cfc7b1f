package retention_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
)

// startLimited is startApart with the floor on, once the sites understand limits.
func startLimited(t *testing.T) *apart {
	m := startApart(t)
	m.Heal()
	call(m, m.a, api.TurnFloorOn, &api.FloorRequest{Hosts: "*"})
	for _, s := range m.Sites {
		s.Eventually("format 6", func() (on bool) {
			s.View(func(r kv.Reader) { on = formats.BetweenSites(r) >= 6 })
			return on
		})
	}
	exchangeAll(m.Mesh)
	m.Cut(m.a, m.b)
	return m
}

func withKit[Req any](m *apart, s *gossiptest.Site, method rpc.Method[Req, rpc.Empty], req *Req) {
	m.t.Helper()
	if _, err := method.Call(m.t.Context(), m.Client(m.Node(s.Catalog.Site, "kit"), rpc.Options{}), s.Leader().Addr, req); err != nil {
		m.t.Fatalf("%s at %s: %v", method.Path, s.Catalog.Site, err)
	}
}

func limitOf(name, host string, seconds uint32, kit bool) *api.SetPolicyRequest {
	return &api.SetPolicyRequest{Policy: api.Policy{Name: name, Hosts: []string{host}, DeleteAfterSeconds: seconds, WithKit: kit}, Force: true}
}

func retirementOf(keep time.Duration, kit bool) *api.RetireHostsRequest {
	return &api.RetireHostsRequest{Retirement: api.Retirement{Hosts: []string{"web"}, Keep: keep, WithKit: kit}}
}

// awaitEnd applies the policies at site a until the whole line has ended there.
func (m *apart) awaitEnd() {
	m.a.Eventually("the newest snapshot to end", func() bool {
		call(m, m.a, api.ApplyPolicies, &api.PlanRequest{})
		e, _ := m.a.Lookup(m.line[3])
		return e.Aged
	})
}

func TestAnEndIsJudgedAgainByWhatACutOffSiteDid(t *testing.T) {
	const hour, tenYears = 3600, 10 * 365 * 24 * 3600
	ends := map[string]func(*apart){
		"a limit":      func(m *apart) { withKit(m, m.a, api.SetPolicy, limitOf("hr", "web", 1, true)) },
		"a retirement": func(m *apart) { withKit(m, m.a, api.RetireHosts, retirementOf(0, true)) },
	}
	for name, c := range map[string]struct {
		meanwhile func(*apart)
		from, to  int
	}{
		"nothing":             {func(*apart) {}, 1, 0},
		"a longer limit":      {func(m *apart) { withKit(m, m.b, api.SetPolicy, limitOf("hr", "web", hour, true)) }, 0, 3},
		"another, longer one": {func(m *apart) { call(m, m.b, api.SetPolicy, limitOf("legal", "*", tenYears, false)) }, 0, 3},
		"a longer retirement": {func(m *apart) { withKit(m, m.b, api.RetireHosts, retirementOf(time.Hour, true)) }, 0, 3},
		"a hold":              {func(m *apart) { call(m, m.b, api.Hold, &api.IDs{IDs: m.line[1:2]}) }, 1, 1},
	} {
		for by, end := range ends {
			t.Run(by+" and "+name, func(t *testing.T) {
				m := startLimited(t)
				end(m)
				m.awaitEnd()
				c.meanwhile(m)
				m.meet(c.from, c.to)
			})
		}
	}
}

func TestAVersionWithoutTheLimitKeepsAll(t *testing.T) {
	m := startLimited(t)
	withKit(m, m.a, api.SetPolicy, limitOf("hr", "web", 1, true))
	m.awaitEnd()
	m.set(m.b, "hr", "web", 9)
	m.meet(0, 3)
}

func TestALimitIsAppliedAsTimePasses(t *testing.T) {
	m := startLimited(t)
	m.Heal()
	withKit(m, m.a, api.SetPolicy, limitOf("hr", "web", 20, true)) // The leader's first turn comes before that.
	time.Sleep(20 * time.Second)
	m.meet(1, 0)
}

func TestAProfileAloneGetsNothingBelowTheFloor(t *testing.T) {
	const year = 365 * 24 * 3600
	m := startLimited(t)
	withKit(m, m.a, api.SetPolicy, limitOf("legal", "web", 7*year, true))
	withKit(m, m.a, api.SetPolicy, limitOf("short", "*", 1, true))
	ctx, admin, addr := t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr
	errOf := func(_ *rpc.Empty, err error) error { return err }
	for name, c := range map[string]struct {
		err  error
		want rpc.Code
	}{
		"a short limit":             {errOf(api.SetPolicy.Call(ctx, admin, addr, limitOf("p", "web", year-1, false))), rpc.Invalid},
		"a short retirement":        {errOf(api.RetireHosts.Call(ctx, admin, addr, retirementOf(time.Hour, false))), rpc.Invalid},
		"a limit that claims a kit": {errOf(api.SetPolicy.Call(ctx, admin, addr, limitOf("p", "web", year, true))), rpc.Denied},
		"a retirement that does":    {errOf(api.RetireHosts.Call(ctx, admin, addr, retirementOf(0, true))), rpc.Denied},
		"removing the longer limit": {errOf(api.RemovePolicy.Call(ctx, admin, addr, &api.PolicyName{Name: "legal"})), rpc.Denied},
		"pointing it elsewhere":     {errOf(api.SetPolicy.Call(ctx, admin, addr, limitOf("legal", "db", 7*year, false))), rpc.Denied},
	} {
		if c.err == nil || rpc.CodeOf(c.err) != c.want {
			t.Errorf("%s: %v", name, c.err)
		}
	}
	withKit(m, m.a, api.RemovePolicy, &api.PolicyName{Name: "legal"})
	m.awaitEnd()
}

func TestAProfileAloneLiftsNoLimitBetweenAPolicyAndARetirement(t *testing.T) {
	const year = 365 * 24 * time.Hour
	m := startLimited(t)
	ctx, admin, addr := t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr
	call(m, m.a, api.SetPolicy, limitOf("legal", "web", uint32(7*year/time.Second), false))
	withKit(m, m.a, api.RetireHosts, retirementOf(0, true))
	if _, err := api.RemovePolicy.Call(ctx, admin, addr, &api.PolicyName{Name: "legal"}); err == nil || rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("removing the policy that holds back the kit's retirement: %v", err)
	}
	withKit(m, m.a, api.RetireHosts, retirementOf(10*year, true))
	withKit(m, m.a, api.SetPolicy, limitOf("legal", "web", 1, true))
	if _, err := api.RetireHosts.Call(ctx, admin, addr, retirementOf(year, false)); err == nil || rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("shortening the retirement that holds back the kit's policy: %v", err)
	}
}

// A cut-off site can't know which shorter limits the kit has set elsewhere. Nor may a profile first make the kit's limit its own.
func TestWhatTheKitHasSetOnlyTheKitChanges(t *testing.T) {
	const year = 365 * 24 * time.Hour
	m := startLimited(t)
	ctx, admin, addr := t.Context(), m.Client(m.Admin(), rpc.Options{}), m.b.Leader().Addr
	withKit(m, m.b, api.SetPolicy, limitOf("legal", "web", uint32(7*year/time.Second), true))
	withKit(m, m.b, api.RetireHosts, retirementOf(7*year, true))
	withKit(m, m.b, api.SetPolicy, limitOf("other", "db", uint32(7*year/time.Second), true))
	errOf := func(_ *rpc.Empty, err error) error { return err }
	for name, err := range map[string]error{
		"removing a policy":      errOf(api.RemovePolicy.Call(ctx, admin, addr, &api.PolicyName{Name: "other"})),
		"lengthening a policy":   errOf(api.SetPolicy.Call(ctx, admin, addr, limitOf("legal", "web", uint32(8*year/time.Second), false))),
		"replacing a retirement": errOf(api.RetireHosts.Call(ctx, admin, addr, retirementOf(8*year, false))),
	} {
		if err == nil || rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// warnings returns what `status` says of the kit's limits at a site.
func warnings(s *gossiptest.Site) (labels []string) {
	s.View(func(r kv.Reader) { labels = retention.Stalled(s.Catalog, r) })
	return labels
}

func TestALimitThatAProfileLiftsApartStillHoldsBackTheKits(t *testing.T) {
	const year = 365 * 24 * 3600
	policy := func(m *apart) { call(m, m.a, api.SetPolicy, limitOf("legal", "web", 7*year, false)) }
	retirement := func(m *apart) { call(m, m.a, api.RetireHosts, retirementOf(7*year*time.Second, false)) }
	kitsPolicy := func(m *apart) { withKit(m, m.a, api.SetPolicy, limitOf("short", "*", 1, true)) }
	kitsRetirement := func(m *apart) { withKit(m, m.a, api.RetireHosts, retirementOf(0, true)) }
	remove := func(m *apart) { call(m, m.b, api.RemovePolicy, &api.PolicyName{Name: "legal"}) }
	for name, c := range map[string]struct{ longer, shorter, lift func(*apart) }{
		"a policy is removed":              {policy, kitsPolicy, remove},
		"one over a retirement is removed": {policy, kitsRetirement, remove},
		"a policy is pointed elsewhere":    {policy, kitsPolicy, func(m *apart) { call(m, m.b, api.SetPolicy, limitOf("legal", "db", 7*year, false)) }},
		"a policy loses its limit":         {policy, kitsPolicy, func(m *apart) { m.set(m.b, "legal", "web", 9) }},
		"a retirement is shortened": {retirement, kitsPolicy, func(m *apart) {
			call(m, m.b, api.RetireHosts, retirementOf(year*time.Second, false))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := startLimited(t)
			m.Heal()
			c.longer(m)
			exchangeAll(m.Mesh)
			m.Cut(m.a, m.b)
			c.shorter(m)
			c.lift(m)
			time.Sleep(1100 * time.Millisecond) // The snapshots are past the kit's limit.
			m.Heal()
			exchangeAll(m.Mesh)
			for _, s := range m.Sites {
				call(m, s, api.ApplyPolicies, &api.PlanRequest{})
				if e, known := s.Lookup(m.line[3]); !known || e.Expired() {
					t.Fatalf("site %s has ended the newest snapshot", s.Catalog.Site)
				}
				if got := warnings(s); len(got) != 1 {
					t.Errorf("site %s warns of %q", s.Catalog.Site, got)
				}
			}
			withKit(m, m.a, api.RetireHosts, retirementOf(0, true))
			c.shorter(m)
			if m.awaitEnd(); len(warnings(m.a)) > 0 {
				t.Errorf("the kit has set its limit again, and the site warns of %q", warnings(m.a))
			}
		})
	}
}

func TestALiftHoldsBackOnlyWhatTheLimitDid(t *testing.T) {
	const year = 365 * 24 * 3600
	for name, c := range map[string]struct {
		host  string
		apart bool
	}{"the kit had heard of it": {"web", false}, "it is for other hosts": {"db", true}} {
		t.Run(name, func(t *testing.T) {
			m := startLimited(t)
			call(m, m.b, api.SetPolicy, limitOf("legal", c.host, 7*year, false))
			call(m, m.b, api.RemovePolicy, &api.PolicyName{Name: "legal"})
			if !c.apart {
				m.Heal()
				exchangeAll(m.Mesh)
			}
			withKit(m, m.a, api.SetPolicy, limitOf("short", "*", 1, true))
			m.Heal()
			exchangeAll(m.Mesh)
			if m.awaitEnd(); len(warnings(m.a)) > 0 {
				t.Errorf("the site warns of %q", warnings(m.a))
			}
		})
	}
}

func TestEveryKeeperAppliesALimit(t *testing.T) {
	m := startLimited(t)
	withKit(m, m.b, api.SetPolicy, limitOf("hr", "web", 1, true)) // The first keeper does not hear of it.
	m.b.Eventually("the newest snapshot to end", func() bool {
		e, _ := m.b.Lookup(m.line[3])
		return e.Aged
	})
}
