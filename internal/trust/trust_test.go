package trust

import (
	"bytes"
	"crypto/x509"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(node *Credentials, id Identity) *Credentials {
	key := must(NewKey())
	return must(node.Adopt(key, must(node.Issue(id, must(key.Public())))))
}

func TestSiteCannotSpeakForAnother(t *testing.T) {
	kit := must(NewKit())
	a, b := must(kit.Node("a", "a-1")), must(kit.Node("b", "b-1"))
	for _, claimed := range []string{"b", ""} {
		admin := issue(a, Identity{Role: Admin, Site: claimed, Name: "eve"})
		id := must(b.Verify(admin.chain))
		if id.Site != "a" || id.At("b").Role != Restorer || id.At("a").Role != Admin {
			t.Errorf("site a issued an administrator of %q, which b sees as %+v", claimed, id.At("b"))
		}
		// Dropping the authority from the chain must not make it the root's.
		if _, err := b.Verify(admin.chain[:1]); !errors.Is(err, ErrForeign) {
			t.Errorf("a bare leaf gave %v", err)
		}
	}
}

func TestOnlyAuthoritiesSign(t *testing.T) {
	kit := must(NewKit())
	node := must(kit.Node("a", "a-1"))
	for _, holder := range []*Credentials{must(kit.Admin("a")), issue(node, Identity{Role: Host, Name: "a"})} {
		forged, _, err := authority{holder.chain[0], holder.key}.signNewKey(leafTemplate(Identity{Role: Node, Name: "a-2"}))
		if err != nil {
			t.Fatal(err)
		}
		for _, chain := range [][]*x509.Certificate{{forged, holder.chain[0]}, append([]*x509.Certificate{forged}, holder.chain...)} {
			if id, err := node.Verify(chain); err == nil {
				t.Errorf("%s made itself %s", holder.Identity(), id)
			}
		}
	}
	if _, err := node.Verify(must(must(NewKit()).Node("a", "a-1")).chain); !errors.Is(err, ErrForeign) {
		t.Errorf("a node of another mesh gave %v", err)
	}
}

func TestTheRootAtTheEndOfAChainIsIgnored(t *testing.T) {
	kit, other := must(NewKit()), must(NewKit())
	node := must(kit.Node("a", "a-1"))
	for _, holder := range []*Credentials{must(kit.Admin("bo")), issue(node, Identity{Role: Admin, Name: "ada"})} {
		if id, err := node.VerifyChain(append(holder.Chain(), node.root.Raw)); err != nil || id != holder.Identity() {
			t.Errorf("%s is taken for %+v, %v", holder.Identity(), id, err)
		}
		if _, err := node.VerifyChain(append(holder.Chain(), other.root.cert.Raw)); !errors.Is(err, ErrForeign) {
			t.Errorf("%s with the root of another mesh gave %v", holder.Identity(), err)
		}
	}
	for _, chain := range []Chain{{node.root.Raw}, {node.root.Raw, node.root.Raw}, {node.Chain()[1], node.root.Raw}, {node.Chain()[0], node.root.Raw}} {
		if id, err := node.VerifyChain(chain); err == nil {
			t.Errorf("a chain that has no holder, or lacks its authority, is taken for %+v", id)
		}
	}
}

func TestNodeRenewsItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := must(must(NewKit()).Node("a", "a-1", "backup.example"))
		roots, authorities := x509.NewCertPool(), x509.NewCertPool()
		roots.AddCert(node.root)
		authorities.AddCert(node.chain[1])
		keys := map[Fingerprint]bool{}
		for range 100 {
			leaf := must(node.certificate()).Leaf
			keys[fingerprint(leaf)] = true
			// This is how a browser checks, dates and host name included.
			if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: authorities, DNSName: "backup.example"}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(12 * time.Hour)
		}
		if len(keys) != 50 {
			t.Errorf("it used %d keys in 50 days", len(keys))
		}
	})
}

func TestStoredKitRebuildsTheSameSite(t *testing.T) {
	kit := must(NewKit())
	old := must(ParseNode(must(must(kit.Node("a", "a-1")).Marshal())))
	copied := must(ParseKit(must(kit.Marshal())))
	rebuilt, other := must(copied.Node("a", "a-1")), must(copied.Node("b", "b-1"))

	if !old.SiteKey().Equal(rebuilt.SiteKey()) || !kit.SitePublicKey("a").Equal(old.SiteKey().Public()) || old.SiteKey().Equal(other.SiteKey()) {
		t.Error("a site's key must depend on the kit and its name, and nothing else")
	}
	if old.Secret("packs") != other.Secret("packs") || old.Secret("packs") == old.Secret("receipts") {
		t.Error("a secret must depend on the kit and its purpose, and nothing else")
	}
	host := must(Parse(must(issue(old, Identity{Role: Host, Name: "web"}).Marshal())))
	if id, err := rebuilt.Verify(host.chain); err != nil || id.Name != "web" {
		t.Errorf("the rebuilt site sees an old host as %v, %v", id, err)
	}
}

func TestOnlyItsMeshOpensWhatANodeSeals(t *testing.T) {
	kit, name := must(NewKit()), []byte("/home/ada/letter")
	sealed := must(kit.Node("a", "a-1")).Sealer().Seal(name)
	other := must(kit.Node("b", "b-1")).Sealer()
	if got, err := other.Open(sealed); err != nil || !bytes.Equal(got, name) || bytes.Contains(sealed, name[:5]) {
		t.Errorf("%q opens as %q, %v", sealed, got, err)
	}
	if got, err := must(must(NewKit()).Node("a", "a-1")).Sealer().Open(sealed); err == nil {
		t.Errorf("another mesh reads %q", got)
	}
	for n := range sealed {
		if got, err := other.Open(sealed[:n]); err == nil {
			t.Errorf("the first %d bytes open as %q", n, got)
		}
	}
}

func TestDamagedSecretsAreRefused(t *testing.T) {
	text := must(must(must(NewKit()).Node("a", "a-1")).Marshal())
	at := bytes.Index(text, []byte(secretsBlock)) + len(secretsBlock) + 10
	if text[at] == 'A' {
		text[at] = 'B'
	} else {
		text[at] = 'A'
	}
	if _, err := ParseNode(text); !errors.Is(err, errDamaged) {
		t.Errorf("got %v", err)
	}
}

func FuzzParse(f *testing.F) {
	kit := must(NewKit())
	f.Add(must(kit.Marshal()))
	f.Add(must(must(kit.Admin("admin")).Marshal()))
	f.Add(must(must(kit.Node("a", "a-1")).Marshal()))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = ParseKit(text)
		_, _ = ParseNode(text)
		if c, err := Parse(text); err == nil && must(Parse(must(c.Marshal()))).Identity() != c.Identity() {
			t.Error("the identity changed when it was stored")
		}
	})
}

func TestNames(t *testing.T) {
	for name, valid := range map[string]bool{
		"db-1.example": true, "ada@halvard": true, strings.Repeat("x", 253): true, strings.Repeat("x", 254): false,
		"": false, "-rf": false, "..": false, "a/b": false, "a b": false, "a\n": false, "kö": false,
	} {
		if err := CheckName(name); (err == nil) != valid {
			t.Errorf("%q gave %v", name, err)
		}
	}
}
