// Package access keeps the register of a mesh's credentials, issues and revokes
// them, and refuses the revoked. The register is part of the catalog, so each
// site can act alone and the others learn of it when they can.
package access

import (
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

// The register's topics. A revocation has a key of its own and is never unset,
// so no order of arrival can undo it.
const (
	credentialsTopic = "access/1/credentials"   // role/name/key -> api.Credential
	revokedTopic     = "access/1/revoked"       // key
	revokedNodeTopic = "access/1/revoked-nodes" // key of a node's authority
	// revokedWithSignerTopic has the keys that a node had signed when it was revoked, so that no renewal saves them.
	revokedWithSignerTopic = "access/1/revoked-with-signer"
)

// Register reads and changes the credentials in a catalog. It does no I/O.
type Register struct{ Catalog *catalog.Catalog }

func prefixOf(role trust.Role, name string) string {
	switch {
	case role == "":
		return ""
	case name == "":
		return string(role) + "/"
	}
	return string(role) + "/" + name + "/"
}

func keyOf(c api.Credential) string { return prefixOf(c.Role, c.Name) + string(c.Key) }

// Credentials yields the records of a role and name, in order, after the one
// with the given cursor. An empty role, name or cursor matches all.
func (reg Register) Credentials(r kv.Reader, role trust.Role, name, cursor string) iter.Seq[api.Credential] {
	return func(yield func(api.Credential) bool) {
		for setting := range reg.Catalog.SettingsUnder(r, credentialsTopic, prefixOf(role, name), cursor) {
			var c api.Credential
			if kv.Unmarshal(setting.Value, &c) == nil && !yield(c) {
				return
			}
		}
	}
}

// lookup returns the record that has the same role, name and key as c.
func (reg Register) lookup(r kv.Reader, c api.Credential) (api.Credential, bool) {
	var found api.Credential
	setting, ok := reg.Catalog.Setting(r, credentialsTopic, keyOf(c))
	return found, ok && kv.Unmarshal(setting.Value, &found) == nil
}

func (reg Register) store(tx kv.Tx, c api.Credential) error {
	return reg.Catalog.Set(tx, credentialsTopic, keyOf(c), kv.Encode(c))
}

func revocationTopic(role trust.Role) string {
	if role == trust.Node {
		return revokedNodeTopic
	}
	return revokedTopic
}

// revoked reports whether c was revoked by itself, with the node that signed it, or with its issuer.
func (reg Register) revoked(r kv.Reader, c api.Credential) bool {
	return reg.RevokedItself(r, c) || reg.has(r, revokedNodeTopic, c.Issuer) || reg.has(r, revokedWithSignerTopic, c.Key) || reg.revokedWithIssuer(r, c)
}

func (reg Register) has(r kv.Reader, topic string, key trust.Fingerprint) bool {
	_, ok := reg.Catalog.Setting(r, topic, string(key))
	return ok
}

// RevokedItself reports whether somebody has revoked this very credential.
func (reg Register) RevokedItself(r kv.Reader, c api.Credential) bool {
	return reg.has(r, revocationTopic(c.Role), c.Key)
}

// contested reports whether a token took a name that another site, not knowing
// of it, gave to another key. Until an administrator has revoked one of the two,
// nobody can say that this one is the real host.
func (reg Register) contested(r kv.Reader, c api.Credential) bool {
	if c.Token == "" {
		return false
	}
	for other := range reg.Credentials(r, c.Role, c.Name, "") {
		if other.Key != c.Key && other.First && !reg.revoked(r, other) {
			return true
		}
	}
	return false
}

// State says whether a credential is accepted.
func (reg Register) State(r kv.Reader, c api.Credential, now time.Time) api.CredentialState {
	switch {
	case reg.revoked(r, c):
		return api.CredentialRevoked
	case reg.contested(r, c):
		return api.CredentialContested
	case c.Role != trust.Node && now.After(c.Expires):
		return api.CredentialExpired
	}
	return api.CredentialValid
}

// recordOf returns the record of a verified identity, and whether the register has
// it. The certificate is what counts, since the register may not have arrived yet.
func (reg Register) recordOf(r kv.Reader, id trust.Identity) (api.Credential, bool) {
	c := api.Credential{Role: id.Role, Name: id.Name, Key: id.Key, Site: id.Site, Issued: id.Issued}
	known, registered := reg.lookup(r, c)
	if registered {
		c = known
	}
	c.Issuer, c.Expires = id.Issuer, id.Expires
	return c, registered
}
