package trust

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

// A node signs its own certificate with a key that exists only in memory, and
// replaces both daily. The dates are for browsers and monitoring tools.
const (
	nodeRenewal  = 24 * time.Hour
	nodeLifetime = 30 * 24 * time.Hour
	clockSlack   = time.Hour
)

// nodeSecrets is what every node of a site holds, and this node's names.
type nodeSecrets struct {
	authority  authority
	siteSeed   [32]byte
	meshSecret [32]byte

	name  string
	hosts []string
}

func newNode(root *x509.Certificate, secrets nodeSecrets) (*Credentials, error) {
	c := &Credentials{root: root, node: &secrets}
	return c, c.renewNode()
}

// renewNode replaces a node's leaf when it is due. The caller holds c.mu.
func (c *Credentials) renewNode() error {
	now := time.Now()
	if age := now.Sub(c.identity.Issued); c.node == nil || (age >= 0 && age < nodeRenewal) {
		return nil
	}
	template := leafTemplate(Identity{Role: Node, Name: c.node.name, Issued: now.Add(-clockSlack), Expires: now.Add(nodeLifetime)})
	for _, host := range c.node.hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		}
		// An IPv4 address is listed as a name too, since pgBackRest 2.45 compares only names.
		if CheckName(strings.TrimPrefix(host, "*.")) == nil {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	leaf, key, err := c.node.authority.signNewKey(template)
	if err != nil {
		return err
	}
	chain := []*x509.Certificate{leaf, c.node.authority.cert}
	id, err := verify(c.root, chain)
	if err != nil {
		return err
	}
	c.identity, c.chain, c.key = id, chain, key
	return nil
}

// SiteKey returns the key that signs this site's catalog records. Only a
// node's credentials have one.
func (c *Credentials) SiteKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(c.node.siteSeed[:])
}

// Secret derives a key for one purpose, the same on every node of the mesh.
// Only a node's credentials can.
func (c *Credentials) Secret(purpose string) [32]byte { return derive(c.node.meshSecret, purpose) }

func derive(secret [32]byte, purpose string) [32]byte {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte(purpose))
	return [32]byte(mac.Sum(nil))
}

// Chain is a leaf certificate followed by its site's authority, in DER.
type Chain [][]byte

// Issue signs a credential for the holder of publicKey, with the role, name,
// scope and dates of id. Only a node's credentials can.
func (c *Credentials) Issue(id Identity, publicKey []byte) (Chain, error) {
	if !id.Role.Valid() || id.Role == Node {
		return nil, fmt.Errorf("can't issue a credential with the role %.40q", id.Role)
	}
	if err := CheckName(id.Name); err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("read public key: %w", err)
	}
	public, ok := parsed.(*ecdsa.PublicKey)
	if !ok || public.Curve != elliptic.P256() {
		return nil, errors.New("the public key is not an ECDSA P-256 key")
	}
	leaf, err := c.node.authority.sign(leafTemplate(id), public)
	if err != nil {
		return nil, err
	}
	return Chain{leaf.Raw, c.node.authority.cert.Raw}, nil
}
