package trust

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
)

// Notice is the word of a mesh's administrator that a node is revoked, for hosts, which have no catalog.
// A node's word would not do: its thief could turn every host against all the other nodes.
type Notice struct {
	// Node is the Issuer of the node's identity.
	Node      Fingerprint
	Signer    Chain
	Signature []byte
}

func (n *Notice) digest() []byte {
	sum := sha256.Sum256([]byte("meshvault revoked node 1\x00" + n.Node))
	return sum[:]
}

// SignNotice is worth something only for an administrator of the whole mesh.
func (c *Credentials) SignNotice(node Fingerprint) (n Notice, err error) {
	n = Notice{Node: node, Signer: c.Chain()}
	n.Signature, err = ecdsa.SignASN1(rand.Reader, c.Key().private, n.digest())
	return n, err
}

// ErrForgedNotice refuses a notice.
var ErrForgedNotice = errors.New("no administrator of the whole mesh has signed the notice")

// CheckNotice judges no dates, since a revocation outlasts its signer's credential.
func (c *Credentials) CheckNotice(n *Notice) error {
	chain, err := n.Signer.parse()
	if err != nil {
		return ErrForgedNotice
	}
	id, err := c.Verify(chain)
	if err != nil || id.Role != Admin || id.Site != "" || !n.Node.Valid() {
		return ErrForgedNotice
	}
	if key, ok := chain[0].PublicKey.(*ecdsa.PublicKey); !ok || !ecdsa.VerifyASN1(key, n.digest(), n.Signature) {
		return ErrForgedNotice
	}
	return nil
}

// Shun has ClientTLS refuse a node from now on.
func (c *Credentials) Shun(node Fingerprint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shunned == nil {
		c.shunned = map[Fingerprint]bool{}
	}
	c.shunned[node] = true
}

// Shunned returns those nodes, in order.
func (c *Credentials) Shunned() []Fingerprint {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.shunned))
}
