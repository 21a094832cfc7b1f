package access

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/trust"
)

// The model knows what was done, and what each deed's site had heard of by then. It
// judges a site by the set of deeds that it has heard of, which has no order.

type kind int

const (
	issued kind = iota
	backedUp
	renewed
	revoked
	nodeRevoked
)

type deed struct {
	kind kind
	// of is the certificate that was handed out or revoked. A backup has only a name, and a node only a key.
	of   api.Credential
	knew deeds
}

type deeds map[*deed]bool

func (ds deeds) any(test func(*deed) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(ds)), test)
}

func (ds deeds) have(k kind, key trust.Fingerprint) bool {
	return ds.any(func(d *deed) bool { return d.kind == k && d.of.Key == key })
}

func (ds deeds) tellOf(key trust.Fingerprint) bool {
	return ds.have(issued, key) || ds.have(renewed, key)
}

// contest reports whether a token enrolled c, and its name was used without knowing of that by a key that has not been overruled.
func (ds deeds) contest(c api.Credential) bool {
	return c.Token != "" && ds.any(func(use *deed) bool {
		overruled := ds.any(func(d *deed) bool { return d.kind == revoked && d.of.Key == use.of.Key && d.knew.tellOf(c.Key) })
		return (use.kind == issued || use.kind == backedUp) && use.of.Name == c.Name && use.of.Key != c.Key && !use.knew.tellOf(c.Key) && !overruled
	})
}

// machine holds a host's key.
type machine struct {
	first, last api.Credential
	signers     []trust.Fingerprint
	forged      bool
}

type model struct {
	*rand.Rand
	t        *testing.T
	sites    []*site
	heard    map[*site]deeds
	machines []*machine
	reached  map[string]int
}

func (m *model) did(s *site, k kind, of api.Credential) {
	m.heard[s][&deed{k, of, maps.Clone(m.heard[s])}] = true
}

func (m *model) merge(to, from *site) {
	to.hear(from)
	maps.Copy(m.heard[to], m.heard[from])
}

func (m *model) step(second int) {
	s, name := m.sites[m.IntN(len(m.sites))], fmt.Sprint("host-", m.IntN(4))
	c := s.signs(api.Credential{Name: name, Key: fingerprint(second)}, m.IntN(3), second)
	arrives := &machine{first: c, last: c, signers: []trust.Fingerprint{c.Issuer}}
	switch n := m.IntN(40); {
	case n < 8:
		arrives.first.Token, arrives.last.Token = token, token
		used := m.heard[s].any(func(d *deed) bool { return d.of.Name == name && d.kind != revoked })
		err := s.issues(arrives.first)
		if (err != nil) != (used || m.heard[s].have(nodeRevoked, c.Issuer)) {
			m.t.Fatalf("enrolling a name that is used (%t) gave %v", used, err)
		}
		m.welcome(s, arrives, err)
	case n < 11:
		m.welcome(s, arrives, s.issues(c))
	case n < 13:
		arrives.forged, m.machines = true, append(m.machines, arrives)
	case n < 15:
		s.must(apply(s, s.use(), using{name, at(second)}))
		m.did(s, backedUp, api.Credential{Name: name})
	case n < 17:
		node := api.Credential{Role: trust.Node, Key: m.sites[m.IntN(len(m.sites))].signs(c, 0, 0).Issuer}
		s.revokes(node)
		m.did(s, nodeRevoked, node)
	case n < 25 || len(m.machines) == 0:
		m.merge(s, m.sites[m.IntN(len(m.sites))])
	case n < 29:
		if target := m.machines[m.IntN(len(m.machines))].last; m.heard[s].tellOf(target.Key) {
			s.revokes(target)
			m.did(s, revoked, target)
		}
	default:
		m.renew(s, m.machines[m.IntN(len(m.machines))], second)
	}
}

func (m *model) welcome(s *site, host *machine, err error) {
	if err == nil {
		m.machines = append(m.machines, host)
		m.did(s, issued, host.first)
	}
}

func (m *model) renew(s *site, host *machine, second int) {
	next := s.signs(host.last, m.IntN(3), second)
	if s.answers(host.last) != api.CredentialValid || apply(s, s.Register.renew(), renewing{Shown: host.last, New: next, Event: someEvent()}) != nil {
		return
	}
	if !m.heard[s].have(issued, next.Key) {
		m.reached["a renewal ahead of the entry"]++
	}
	host.last, host.signers = next, append(host.signers, next.Issuer)
	m.did(s, renewed, next)
}

// judge holds at every moment.
func (m *model) judge(s *site) {
	heard := m.heard[s]
	for _, host := range m.machines {
		c, want := host.last, api.CredentialValid
		got := s.answers(c)
		switch {
		case heard.have(revoked, c.Key), heard.have(nodeRevoked, c.Issuer):
			want = api.CredentialRevoked
		case got == api.CredentialRevoked && slices.ContainsFunc(host.signers, func(node trust.Fingerprint) bool { return heard.have(nodeRevoked, node) }):
			continue // That depends on how many of its renewals were known.
		case heard.contest(c):
			want = api.CredentialContested
		}
		if m.reached[string(want)]++; got != want {
			m.t.Fatalf("site %s takes %+v for %s, not %s", s.Catalog.Site, c, got, want)
		}
	}
}

// judgeInStep holds once every site has heard everything.
func (m *model) judgeInStep() {
	s := m.sites[0]
	listed := s.lists()
	for _, other := range m.sites {
		if m.judge(other); !reflect.DeepEqual(other.lists(), listed) {
			m.t.Fatalf("the sites list\n%+v\nand\n%+v", listed, other.lists())
		}
	}
	for _, host := range m.machines {
		want := host.first
		want.Issuer, want.Expires, want.State = host.last.Issuer, host.last.Expires, s.answers(host.last)
		if m.heard[s].tellOf(want.Key) && !slices.Contains(listed, want) {
			m.t.Fatalf("%+v is not among %+v", want, listed)
		}
		if host.forged && m.heard[s].have(nodeRevoked, host.first.Issuer) {
			if m.reached["a forgery's renewal"] += len(host.signers) - 1; want.State != api.CredentialRevoked {
				m.t.Fatalf("%+v outlives the node that forged it", want)
			}
		}
	}
}

func TestTheRegisterDoesNotDependOnTheOrderOfNews(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, sites: newSites(t, "a", "b", "c"), heard: map[*site]deeds{}, reached: reached}
			for _, s := range m.sites {
				m.heard[s] = deeds{}
			}
			for second := range 50 {
				m.step(second)
				for _, s := range m.sites {
					m.judge(s)
				}
			}
			for _, pair := range m.Perm(len(m.sites) * len(m.sites)) {
				m.merge(m.sites[pair/len(m.sites)], m.sites[pair%len(m.sites)])
			}
			m.judgeInStep()
		})
	}
	for _, what := range []string{"valid", "contested", "revoked", "a renewal ahead of the entry", "a forgery's renewal"} {
		if reached[what] == 0 {
			t.Errorf("no run came to %q", what)
		}
	}
}
