// Package access keeps the register of a mesh's credentials, issues and revokes
// them, and refuses the revoked. The register is part of the catalog, so each
// site can act alone and the others learn of it when they can.
package access

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// The topics of revocations. A revocation has a key of its own and is never unset,
// so no order of arrival can undo it.
const (
	revokedTopic     = "access/1/revoked"       // key
	revokedNodeTopic = "access/1/revoked-nodes" // key of a node's authority
	// revokedWithSignerTopic has the keys that a node had signed when it was revoked, so that no renewal saves them.
	revokedWithSignerTopic = "access/1/revoked-with-signer"
	// revokedKeysTopic has a sweepOf a host for each time that all its bucket keys were revoked.
	revokedKeysTopic = "access/1/revoked-bucket-keys-of"
)

// Register reads and changes the credentials in a catalog. It does no I/O.
type Register struct {
	Catalog *catalog.Catalog
	// remembered count as if the catalog had them. They differ among nodes, so the Register whose Commands run has none.
	remembered map[revocation]bool
}

func revocationTopic(role trust.Role) string {
	if role == trust.Node {
		return revokedNodeTopic
	}
	return revokedTopic
}

// revoked reports whether c was revoked by itself, with the node that signed it, or with its issuer.
func (reg Register) revoked(r kv.Reader, c api.Credential) bool {
	stolen := func(node trust.Fingerprint) bool { return reg.has(r, revokedNodeTopic, node) }
	return reg.RevokedItself(r, c) || reg.revokedWithIssuer(r, c) ||
		stolen(c.Issuer) || reg.has(r, revokedWithSignerTopic, c.Key) || slices.ContainsFunc(reg.vouchers(r, c), stolen)
}

func (reg Register) has(r kv.Reader, topic string, key trust.Fingerprint) bool {
	return reg.remembered[revocation{topic, key}] || reg.recorded(r, revocation{topic, key})
}

func (reg Register) recorded(r kv.Reader, rev revocation) bool {
	_, ok := settings.Get(r, rev.Topic, string(rev.Key))
	return ok
}

// RevokedItself reports whether somebody has revoked this very credential.
func (reg Register) RevokedItself(r kv.Reader, c api.Credential) bool {
	return reg.has(r, revocationTopic(c.Role), c.Key)
}

// State says whether a credential is accepted.
func (reg Register) State(r kv.Reader, c api.Credential, now time.Time) api.CredentialState {
	switch _, contested := reg.rival(r, c); {
	case reg.revoked(r, c):
		return api.CredentialRevoked
	case contested:
		return api.CredentialContested
	case c.Role == trust.BucketKey:
		return reg.bucketKeyState(r, c)
	case c.Role != trust.Node && now.After(c.Expires):
		return api.CredentialExpired
	}
	return api.CredentialValid
}
