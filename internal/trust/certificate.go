package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Certificates use ECDSA P-256, since browsers refuse Ed25519. The subject
// holds the identity:
//
//	O   certificateFormat
//	OU  the role, after "scoped-" for an operator with a scope, or "root" or "site" for an authority
//	CN  the name
//	L   the scope
//	serialNumber  the key of the token that enrolled a host
const (
	certificateFormat = "meshvault 1"
	rootUnit          = "root"
	siteUnit          = "site"
)

// ErrForeign means that a certificate doesn't descend from this mesh's root.
var ErrForeign = errors.New("its certificate belongs to another mesh")

// Authorities are valid at any date that a clock may show.
func dawn() time.Time    { return time.Unix(0, 0) }
func forever() time.Time { return time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) }

// Key is the private half of a credential. It never crosses the network.
type Key struct{ private *ecdsa.PrivateKey }

// NewKey makes a key for a new credential.
func NewKey() (Key, error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	return Key{private}, err
}

// Public returns the public half in PKIX form, which is what Issue signs.
func (k Key) Public() ([]byte, error) { return x509.MarshalPKIXPublicKey(&k.private.PublicKey) }

// authority is a certificate together with the key that signs under it.
type authority struct {
	cert *x509.Certificate
	key  Key
}

func (a authority) sign(template *x509.Certificate, public *ecdsa.PublicKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, public, a.key.private)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

// signNewKey makes a key and signs its certificate.
func (a authority) signNewKey(template *x509.Certificate) (*x509.Certificate, Key, error) {
	key, err := NewKey()
	if err != nil {
		return nil, Key{}, err
	}
	cert, err := a.sign(template, &key.private.PublicKey)
	return cert, key, err
}

func subject(unit, name string) pkix.Name {
	return pkix.Name{Organization: []string{certificateFormat}, OrganizationalUnit: []string{unit}, CommonName: name}
}

func authorityTemplate(unit, name string, levelsBelow int) *x509.Certificate {
	return &x509.Certificate{
		Subject:   subject(unit, name),
		NotBefore: dawn(), NotAfter: forever(),
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true,
		MaxPathLen: levelsBelow, MaxPathLenZero: levelsBelow == 0,
	}
}

func leafTemplate(id Identity) *x509.Certificate {
	c := &x509.Certificate{
		Subject:   subject(id.unit(), id.Name),
		NotBefore: id.Issued, NotAfter: id.Expires,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	c.Subject.SerialNumber = string(id.Token)
	if id.Scope != "" {
		c.Subject.Locality = []string{id.Scope}
	}
	if id.Role == Node {
		c.ExtKeyUsage = append(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return c
}

func unitOf(c *x509.Certificate) string {
	if !slices.Equal(c.Subject.Organization, []string{certificateFormat}) || len(c.Subject.OrganizationalUnit) != 1 {
		return ""
	}
	return c.Subject.OrganizationalUnit[0]
}

// verify checks a chain (a leaf, then its site's authority if it has one)
// against the root. Dates are left to Identity.Expired.
func verify(root *x509.Certificate, chain []*x509.Certificate) (Identity, error) {
	if last := len(chain) - 1; last > 0 && chain[last].Equal(root) { // OpenSSL adds it to a chain that it can complete.
		chain = chain[:last]
	}
	if len(chain) == 0 || len(chain) > 2 {
		return Identity{}, ErrForeign
	}
	leaf, issuer, site := chain[0], root, ""
	if len(chain) == 2 {
		issuer, site = chain[1], chain[1].Subject.CommonName
		if unitOf(issuer) != siteUnit || site == "" || issuer.CheckSignatureFrom(root) != nil {
			return Identity{}, ErrForeign
		}
	}
	if leaf.CheckSignatureFrom(issuer) != nil {
		return Identity{}, ErrForeign
	}
	id := Identity{
		Role: Role(strings.TrimPrefix(unitOf(leaf), scopedPrefix)), Site: site, Name: leaf.Subject.CommonName,
		Key: fingerprint(leaf), Issuer: fingerprint(issuer), Token: Fingerprint(leaf.Subject.SerialNumber),
		Issued: leaf.NotBefore, Expires: leaf.NotAfter,
	}
	if len(leaf.Subject.Locality) == 1 {
		id.Scope = leaf.Subject.Locality[0]
	}
	if !id.Role.Valid() || id.unit() != unitOf(leaf) || (site == "" && id.Role != Admin) {
		return Identity{}, fmt.Errorf("its certificate has the unknown role %q", unitOf(leaf))
	}
	if err := CheckName(id.Name); err != nil {
		return Identity{}, err
	}
	return id, nil
}
