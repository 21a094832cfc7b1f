package access

import (
	"maps"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// completes does what a site's leader does, and returns how many revocations were incomplete.
func (s *site) completes() int {
	requests, marks := s.incomplete(s.disk)
	for _, req := range requests {
		plan, err := s.planRevocation(s.disk, trust.Identity{}, req)
		s.must(err)
		s.must(apply(s, s.revoke(), *revokingOf(req, plan, plan.Revoked, someEvent())))
	}
	s.must(apply(s, s.revokeAgain(), marks))
	return len(requests)
}

func TestRevocationsOfEarlierReleasesAreCompleted(t *testing.T) {
	node := api.Credential{Role: trust.Node, Name: "a-1", Key: fingerprint(1), Site: "a"}
	admin := func(key int, signer trust.Fingerprint) api.Credential {
		return api.Credential{Role: trust.Admin, Name: "ada", Key: fingerprint(key), Site: "a", Issuer: signer, Expires: at(100)}
	}
	signed, ofSigned, unlisted, ofUnlisted, bystander := admin(2, node.Key), admin(3, "sound"), admin(4, node.Key), admin(5, "sound"), admin(6, "sound")
	for name, c := range map[string]struct {
		revoking
		incomplete int
		issued     api.CredentialState
	}{
		"by name":            {revoking{Targets: []api.Credential{node}, Operators: true}, 1, api.CredentialRevoked},
		"by a bare key":      {revoking{Targets: []api.Credential{{Key: node.Key}}, Operators: true}, 1, api.CredentialRevoked},
		"by a bare key only": {revoking{Targets: []api.Credential{{Key: node.Key}}}, 1, api.CredentialValid},
		"now, and only":      {revoking{Targets: []api.Credential{node}, Signers: true, Complete: true}, 0, api.CredentialValid},
	} {
		t.Run(name, func(t *testing.T) {
			sites := newSites(t, "a", "b")
			a, b := sites[0], sites[1]
			for _, e := range []entering{
				{Credential: node}, {Credential: signed}, {Credential: bystander, By: &api.Issuer{Who: "admin kit", Key: "kit"}},
				{Credential: ofSigned, By: &api.Issuer{Who: "admin ada of a", Key: signed.Key}},
				{Credential: ofUnlisted, By: &api.Issuer{Who: "admin ada of a", Key: unlisted.Key}},
			} {
				a.must(apply(a, a.enter(), e))
			}
			c.Event = someEvent()
			a.must(apply(a, a.revoke(), c.revoking))
			b.hear(a)
			if first, second := b.completes(), b.completes(); first != c.incomplete || second != 0 {
				t.Errorf("%d revocations were incomplete, and then %d", first, second)
			}
			a.hear(b)
			for _, s := range sites {
				s.expects(api.CredentialRevoked, node, signed, unlisted)
				s.expects(c.issued, ofSigned, ofUnlisted)
				s.expects(api.CredentialValid, bystander)
			}
		})
	}
}

// file returns what a node of the site keeps beside its credentials.
func (s *site) file() map[revocation]bool {
	all := map[revocation]bool{}
	for _, topic := range revocationTopics {
		for setting := range settings.All(s.disk, topic) {
			all[revocation{topic, trust.Fingerprint(setting.Key)}] = true
		}
	}
	return all
}

// The leader has no file of its own, and looks after every line that another node enters.
func TestRevocationsThatAreEnteredAgainStayAsTheyWere(t *testing.T) {
	a := newSites(t, "a")[0]
	for i := range 40 {
		c := api.Credential{Role: []trust.Role{trust.Host, trust.Admin, trust.Node, ""}[i%4], Name: "n", Key: fingerprint(i + 1), Site: "a"}
		if c.Role != "" {
			a.must(apply(a, a.enter(), entering{Credential: c}))
		}
		change := revokingOf(&api.RevokeRequest{Only: true}, &api.RevokeResponse{Revoked: []api.Credential{c}}, []api.Credential{c}, someEvent())
		if i < 4 { // by an earlier release
			change = &revoking{Targets: change.Targets, Event: someEvent()}
		}
		a.must(apply(a, a.revoke(), *change))
		if i == 3 {
			a.completes()
		}
	}
	file := a.file()
	a.wipe()
	for _, line := range (Register{Catalog: a.Catalog, remembered: file}).lost(a.disk) {
		a.must(apply(a, a.revokeAgain(), []revocation{line}))
		if a.completes() != 0 {
			t.Fatalf("after %v, a revocation was made again", line)
		}
	}
	if !maps.Equal(a.file(), file) {
		t.Errorf("the revocations were %v, and are %v", file, a.file())
	}
}

func TestASiteCompletesNothingWhileItReplaysHistory(t *testing.T) {
	sites := newSites(t, "a", "b")
	a, b := sites[0], sites[1]
	a.must(apply(a, a.revoke(), revoking{Targets: []api.Credential{{Key: fingerprint(1)}}, Event: someEvent()}))
	b.wipe()
	b.hear(a)
	if whole, replaying := a.settledVersion(a.disk), b.settledVersion(b.disk); whole == 0 || replaying != 0 {
		t.Errorf("the leaders go by versions %d and %d", whole, replaying)
	}
}
