package trust

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"time"
)

// Kit is the secret part of the recovery kit: the mesh's root authority, and
// the seed of every key that must outlive the loss of a site. It never changes,
// so a copy made on the first day is as good as any later one.
type Kit struct {
	root authority
	seed [32]byte
}

// NewKit founds a mesh.
func NewKit() (*Kit, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	template := authorityTemplate(rootUnit, "Meshvault root "+rand.Text()[:8], 1)
	cert, err := authority{template, key}.sign(template, &key.private.PublicKey)
	if err != nil {
		return nil, err
	}
	k := &Kit{root: authority{cert, key}}
	_, err = rand.Read(k.seed[:])
	return k, err
}

// SameMesh reports whether c belongs to the mesh that k founded.
func (k *Kit) SameMesh(c *Credentials) bool { return k.root.cert.Equal(c.root) }

// Endorse shows that whoever holds the given credential also has the kit, and wants to do what is described.
func (k *Kit) Endorse(holder Identity, what string) ([]byte, error) {
	return ecdsa.SignASN1(rand.Reader, k.root.key.private, endorsed(holder, what))
}

// Endorses reports whether proof is what this mesh's kit gives from Endorse.
func (c *Credentials) Endorses(proof []byte, holder Identity, what string) bool {
	root, ok := c.root.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(root, endorsed(holder, what), proof)
}

// endorsed hashes a text that no certificate begins with.
func endorsed(holder Identity, what string) []byte {
	sum := sha256.Sum256([]byte("meshvault endorsement " + string(holder.Key) + " " + what))
	return sum[:]
}

func (k *Kit) siteSeed(site string) [32]byte { return derive(k.seed, "site key "+site) }

// SitePublicKey returns the key that verifies a site's catalog records. It
// depends only on the site's name, so a rebuilt site signs as before.
func (k *Kit) SitePublicKey(site string) ed25519.PublicKey {
	seed := k.siteSeed(site)
	return ed25519.PublicKey(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
}

// Node issues a node's credentials. Each node gets an authority of its own for
// the site, so that one can be revoked without the others. Hosts are the names
// or addresses by which browsers and S3 clients know the node.
func (k *Kit) Node(site, name string, hosts ...string) (*Credentials, error) {
	if err := CheckName(site); err != nil {
		return nil, err
	}
	template := authorityTemplate(siteUnit, site, 0)
	template.Subject.Locality = []string{name}
	cert, key, err := k.root.signNewKey(template)
	if err != nil {
		return nil, err
	}
	return newNode(k.root.cert, nodeSecrets{
		authority: authority{cert, key},
		siteSeed:  k.siteSeed(site), meshSecret: derive(k.seed, "mesh secret"),
		name: name, hosts: hosts,
	})
}

// Admin issues the credentials of an administrator of every site. They don't
// expire, since no site could renew them, but they can be revoked.
func (k *Kit) Admin(name string) (*Credentials, error) {
	leaf, key, err := k.root.signNewKey(leafTemplate(Identity{Role: Admin, Name: name, Issued: time.Now(), Expires: forever()}))
	if err != nil {
		return nil, err
	}
	return newCredentials(k.root.cert, []*x509.Certificate{leaf}, key)
}
