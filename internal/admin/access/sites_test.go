package access

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/trust"
)

const token trust.Fingerprint = "token"

// site is a register on a real catalog, in memory.
type site struct {
	Register
	t    *testing.T
	disk *kv.Memory
}

func siteKey(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", name))
}

func newSites(t *testing.T, names ...string) (sites []*site) {
	var founders []record.Site
	for _, name := range names {
		founders = append(founders, record.Site{Name: name, Nodes: []string{name + ":1"}, Key: siteKey(name).Public().(ed25519.PublicKey)})
	}
	for i, name := range names {
		s := &site{Register{Catalog: catalog.New(members.Mesh{Site: name, Founders: founders}, siteKey(name), pin.Holds)}, t, kv.NewMemory()}
		s.Catalog.Log.Open(s.disk, [16]byte{byte(i + 1)})
		members.Introduce(s.Catalog.Log, s.disk, founders)
		sites = append(sites, s)
	}
	return sites
}

// wipe gives the site empty disks.
func (s *site) wipe() {
	s.disk = kv.NewMemory()
	s.Catalog.Log.Open(s.disk, [16]byte{99})
	rebuild.Start(s.Catalog.Mesh, s.Catalog.Log, s.disk, rebuild.Beginning{Founders: s.Catalog.Mesh.Unintroduced(s.disk)})
}

// hear takes all the records that another site has.
func (s *site) hear(from *site) {
	for {
		have := ledger.Vector(s.disk)
		batch, _ := ledger.Missing(from.disk, ledger.Peer{Log: ledger.Now(s.disk).Log, Confirmed: have, Expected: have})
		if len(batch.Steps) == 0 {
			return
		}
		s.must(s.Catalog.Log.Receive(s.disk, batch))
	}
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("site %s: %v", s.Catalog.Site, err)
	}
}

// apply runs a command as the log does: in its stored form, and without effect if it fails.
func apply[Req, Resp any](s *site, command consensus.Command[Req, Resp], req Req) error {
	tx := s.disk.Clone()
	_, err := command.Apply(tx, 0, new(kv.Decode[Req](kv.Encode(req))))
	if err == nil {
		s.disk = tx
	}
	return err
}

func at(second int) time.Time { return time.Unix(1e9+int64(second), 0).UTC() }

func fingerprint(n int) trust.Fingerprint { return trust.Fingerprint(fmt.Sprintf("%032x", n)) }

func someEvent() audit.Event { return audit.Event{Topic: "test"} }

// signs returns c as one of the site's nodes signs it.
func (s *site) signs(c api.Credential, node, second int) api.Credential {
	c.Role, c.Site, c.Issuer = trust.Host, s.Catalog.Site, trust.Fingerprint(fmt.Sprint(s.Catalog.Site, "-", node))
	c.Issued, c.Expires = at(second), hostExpiry(at(second))
	return c
}

func (s *site) issues(c api.Credential) error {
	return apply(s, s.issue(), entering{Credential: c, Event: new(someEvent()), By: &api.Issuer{Key: "issuer"}, Sole: true})
}

func (s *site) revokes(c api.Credential) {
	s.must(apply(s, s.revoke(), revoking{Targets: []api.Credential{c}, Event: someEvent(), Signers: true, Overrules: true}))
}

// answers says what becomes of a caller with this certificate.
func (s *site) answers(shown api.Credential) api.CredentialState {
	c, _ := s.recordOf(s.disk, shown)
	return s.State(s.disk, c, at(0))
}

func (s *site) lists() []api.Credential {
	all := slices.Collect(s.Credentials(s.disk, "", "", ""))
	for i, c := range all {
		all[i].State = s.State(s.disk, c, at(0))
	}
	return all
}

func (s *site) expects(want api.CredentialState, of ...api.Credential) {
	s.t.Helper()
	for _, c := range of {
		if got := s.answers(c); got != want {
			s.t.Errorf("site %s takes key %s for %s, not %s", s.Catalog.Site, c.Key, got, want)
		}
	}
}
