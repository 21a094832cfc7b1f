package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// Credentials prove one identity and verify all others of the same mesh. They
// are safe for concurrent use.
type Credentials struct {
	root *x509.Certificate
	node *nodeSecrets // nil unless the role is Node

	mu       sync.Mutex // a node replaces its leaf while it runs
	identity Identity
	chain    []*x509.Certificate
	key      Key
	shunned  map[Fingerprint]bool
}

func newCredentials(root *x509.Certificate, chain []*x509.Certificate, key Key) (*Credentials, error) {
	id, err := verify(root, chain)
	if err != nil {
		return nil, err
	}
	if !key.private.PublicKey.Equal(chain[0].PublicKey) {
		return nil, errors.New("the private key doesn't belong to the certificate")
	}
	return &Credentials{root: root, identity: id, chain: chain, key: key}, nil
}

// Identity returns who these credentials speak for.
func (c *Credentials) Identity() Identity {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.identity
}

// Key returns the credentials' private key, for renewal.
func (c *Credentials) Key() Key {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.key
}

// Adopt joins a key and the chain that a site of this mesh issued for it.
func (c *Credentials) Adopt(key Key, chain Chain) (*Credentials, error) {
	certs, err := chain.parse()
	if err != nil {
		return nil, err
	}
	return newCredentials(c.root, certs, key)
}

func (chain Chain) parse() ([]*x509.Certificate, error) {
	certs := make([]*x509.Certificate, len(chain))
	for i, der := range chain {
		var err error
		if certs[i], err = x509.ParseCertificate(der); err != nil {
			return nil, err
		}
	}
	return certs, nil
}

// Chain returns the certificates, which are no secret.
func (c *Credentials) Chain() Chain {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rawChain()
}

func (c *Credentials) rawChain() (chain Chain) {
	for _, link := range c.chain {
		chain = append(chain, link.Raw)
	}
	return chain
}

// VerifyChain is Verify for certificates that came in a message.
func (c *Credentials) VerifyChain(chain Chain) (Identity, error) {
	certs, err := chain.parse()
	if err != nil {
		return Identity{}, err
	}
	return c.Verify(certs)
}

// Verify returns the identity behind a peer's certificates, without judging
// its dates.
func (c *Credentials) Verify(chain []*x509.Certificate) (Identity, error) {
	return verify(c.root, chain)
}

func (c *Credentials) certificate() (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.renewNode(); err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: c.rawChain(), PrivateKey: c.key.private, Leaf: c.chain[0]}, nil
}

// ServerTLS configures a node's port. It asks for a certificate and proves
// that the peer holds its key; the caller must then pass the peer's chain to
// Verify, and treat a peer without one as anonymous.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		ClientAuth:                  tls.RequestClientCert,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate() },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ClientTLS accepts only a node of the given site, or of any site of the mesh
// if site is empty. If set, accept can refuse that node.
func (c *Credentials) ClientTLS(site string, accept func(Identity) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate() },
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, //nolint:gosec // VerifyConnection checks the chain and the name instead of the address.
		VerifyConnection: func(state tls.ConnectionState) error {
			id, err := c.Verify(state.PeerCertificates)
			switch {
			case err != nil:
				return err
			case id.Role != Node:
				return fmt.Errorf("it is %s, not a node", id)
			case site != "" && id.Site != site:
				return fmt.Errorf("it is a node of site %s, not of %s", id.Site, site)
			case slices.Contains(c.Shunned(), id.Issuer):
				return fmt.Errorf("it is %s, which is revoked", id)
			case accept != nil:
				return accept(id)
			}
			return nil
		},
	}
}
