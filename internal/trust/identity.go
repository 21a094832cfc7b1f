// Package trust issues and verifies the credentials of a mesh.
//
//	root (recovery kit, offline)
//	 ├── mesh administrators
//	 └── site authority (on the site's nodes)
//	      └── nodes, hosts, enrolment tokens, the site's operators
//
// Every credential verifies offline at every site. Names are authenticated,
// addresses are not. See docs/security.md.
package trust

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
)

// Role says what the holder of a credential may do.
type Role string

// The roles. Their spelling is part of the certificate format.
const (
	Node     Role = "node"
	Admin    Role = "admin"
	Restorer Role = "restorer"
	Viewer   Role = "viewer"
	Host     Role = "host"
	// Token may only enrol hosts that the mesh doesn't know yet, or revoked ones that it lists.
	Token Role = "token"
)

// BucketKey is the role of an S3 access key among the credentials. No certificate has it.
const BucketKey Role = "bucket-key"

// Valid reports whether a certificate may have the role.
func (r Role) Valid() bool {
	switch r {
	case Node, Admin, Restorer, Viewer, Host, Token:
		return true
	}
	return false
}

// Identity is what a verified credential says about its holder. The zero
// value is an anonymous caller.
type Identity struct {
	Role Role
	// Site is the site whose authority issued the credential. It comes from the
	// authority's own certificate, so no site can speak for another. It is empty
	// only for a mesh administrator, whom the root issued.
	Site string
	Name string

	// Key names the holder's key. Renewal keeps it, so revoking it also ends
	// every renewed certificate.
	Key Fingerprint
	// Issuer names the key of the authority that signed the credential.
	Issuer Fingerprint
	// Scope has the patterns, separated by spaces, of the hosts that a Token may enrol, or that a Viewer or Restorer is confined to.
	Scope string
	// Token is the key of the token that enrolled a Host, if one did and the certificate says so.
	Token Fingerprint `json:",omitempty"`
	// Issued and Expires are by the issuer's clock.
	Issued, Expires time.Time
	// Visiting marks a site's administrator whom At has made a restore operator.
	Visiting bool `json:",omitempty"`
}

// At returns the identity as the given site sees it: one site's administrator
// is only a restore operator at the others.
func (id Identity) At(site string) Identity {
	if id.Role == Admin && id.Site != "" && id.Site != site {
		id.Role, id.Visiting = Restorer, true
	}
	return id
}

// MayReadFiles reports whether the holder may see the names and the content of the files of the hosts that it Sees.
func (id Identity) MayReadFiles() bool { return id.Role == Admin || id.Role == Restorer }

// Expired reports whether the credential has run out. A node's never does: the
// node holds the authority that signs it, so a date would protect nothing, and
// would let one wrong clock cut a site off. A bucket key has no date either.
func (id Identity) Expired(now time.Time) bool {
	return id.Role != Node && id.Role != BucketKey && now.After(id.Expires)
}

// String names the holder for messages and logs, as in "host web-1".
func (id Identity) String() string {
	switch {
	case id.Role == "":
		return "anonymous"
	case id.Role == Admin && id.Site != "", id.Visiting:
		return fmt.Sprintf("admin %s of %s", id.Name, id.Site)
	}
	return string(id.Role) + " " + id.Name
}

// Fingerprint names a public key: 128 bits of its SHA-256, in hex.
type Fingerprint string

// FingerprintOf names a public key given in PKIX form.
func FingerprintOf(publicKey []byte) Fingerprint {
	sum := sha256.Sum256(publicKey)
	return Fingerprint(hex.EncodeToString(sum[:16]))
}

// Valid reports whether f has the form of a fingerprint.
func (f Fingerprint) Valid() bool {
	return len(f) == 32 && strings.Trim(string(f), "0123456789abcdef") == ""
}

func fingerprint(c *x509.Certificate) Fingerprint {
	return FingerprintOf(c.RawSubjectPublicKeyInfo)
}

const (
	nameStart   = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_"
	nameLetters = nameStart + ".@-"
)

// CheckName refuses names of sites, nodes, hosts and operators that would be
// unsafe in a path, on a command line or on a terminal.
func CheckName(name string) error {
	if name == "" || len(name) > 253 || !strings.Contains(nameStart, name[:1]) || strings.Trim(name, nameLetters) != "" {
		return fmt.Errorf("%.300q is not a valid name: use 1 to 253 ASCII letters, digits and . _ @ -, starting with a letter or digit", name)
	}
	return nil
}
