package access

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
	"github.com/meshvault/meshvault/internal/trust"
)

func host(key int) api.Credential { return api.Credential{Name: "db", Key: fingerprint(key)} }

func enrolled(key int) api.Credential {
	return api.Credential{Name: "db", Key: fingerprint(key), Token: token}
}

func TestASiteThatHasLostItsCatalogContestsOnlyLaterEnrolments(t *testing.T) {
	for name, use := range map[string]func(*site) error{
		"host add": func(s *site) error { return s.issues(s.signs(host(2), 0, 10)) },
		"backup":   func(s *site) error { return apply(s, s.use(), using{"db", at(10)}) },
	} {
		for second, want := range map[int]api.CredentialState{5: api.CredentialValid, 15: api.CredentialContested} {
			t.Run(name+" leaves it "+string(want), func(t *testing.T) {
				sites := newSites(t, "a", "b")
				a, b := sites[0], sites[1]
				db := a.signs(enrolled(1), 0, second)
				a.must(a.issues(db))
				b.wipe()
				b.must(use(b))
				a.hear(b)
				a.expects(want, db)
			})
		}
	}
}

func TestRecordsOfEarlierReleasesKeepTheirState(t *testing.T) {
	sites := newSites(t, "a", "b", "c")
	a, b, c := sites[0], sites[1], sites[2]
	older := func(s *site, c api.Credential) api.Credential {
		c = s.signs(c, 0, 0)
		s.must(apply(s, s.enter(), entering{Credential: c}))
		c.Token = "" // Certificates did not name it.
		return c
	}
	genuine, spare, impostor := older(a, enrolled(1)), older(a, host(2)), older(b, enrolled(3))
	a.expects(api.CredentialValid, genuine, spare)
	a.hear(b)
	a.expects(api.CredentialContested, genuine, impostor)
	a.must(apply(a, a.revoke(), revoking{Targets: []api.Credential{impostor}, Event: someEvent()}))
	a.must(a.issues(a.signs(host(4), 0, 1)))
	a.must(apply(a, a.use(), using{"db", at(1)}))
	a.expects(api.CredentialValid, genuine, spare)

	late := c.signs(enrolled(5), 0, 2)
	c.must(c.issues(late))
	c.hear(b)
	c.expects(api.CredentialContested, late, impostor)
}

func TestATokenCannotRepeatWhatAnAdministratorAskedFor(t *testing.T) {
	a := newSites(t, "a")[0]
	a.must(a.issues(a.signs(host(1), 0, 0)))
	if a.issues(a.signs(enrolled(1), 1, 1)) == nil {
		t.Error("the token was given a certificate for the host")
	}
}

func TestAPageEndsAfterAllRowsOfItsLastCredential(t *testing.T) {
	a := newSites(t, "a")[0]
	for key := range 3 {
		for node := range 2 {
			a.must(a.issues(a.signs(host(key), node, 0)))
		}
	}
	all := slices.Collect(a.Credentials(a.disk, trust.Host, "", ""))
	if len(all) != 3 || all[0].Issuer != "a-1" {
		t.Fatalf("the register has %+v", all)
	}
	for i, c := range all {
		if rest := slices.Collect(a.Credentials(a.disk, trust.Host, "", keyOf(c))); !slices.Equal(rest, all[i+1:]) {
			t.Errorf("after %s come %+v", c.Key, rest)
		}
	}
}

func TestAnEnrolmentThatIsRepeatedAmidOthersIsAuditedOnce(t *testing.T) {
	a := newSites(t, "a")[0]
	for _, n := range []int{1, 2, 1} {
		c, event := enrolled(n), someEvent()
		c.Name, event.Entry.Detail = string(c.Key), string(c.Key)
		a.must(apply(a, a.issue(), entering{Credential: a.signs(c, 0, 1), Event: &event, Sole: true}))
	}
	if entries := slices.Collect(events.All(a.disk, someEvent().Topic, nil)); len(entries) != 2 {
		t.Errorf("two enrolments have %d entries", len(entries))
	}
}
