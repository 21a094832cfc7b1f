package trust

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
)

// Sealer encrypts the names of files that nodes keep outside their packs, so that no data disk shows them.
// Equal texts give equal results, at every node of the mesh.
type Sealer struct {
	aead     cipher.AEAD
	nonceKey [32]byte
}

// Sealer returns the mesh's sealer. Only a node's credentials have one.
func (c *Credentials) Sealer() Sealer {
	key := c.Secret("names of files")
	block, _ := aes.NewCipher(key[:]) // Neither fails for a key of this size.
	aead, _ := cipher.NewGCM(block)
	return Sealer{aead, c.Secret("nonces for names of files")}
}

// Seal returns a nonce that is derived from text, and then text encrypted.
func (s Sealer) Seal(text []byte) []byte {
	mac, n := derive(s.nonceKey, string(text)), s.aead.NonceSize()
	return s.aead.Seal(mac[:n:n], mac[:n], text, nil)
}

// Open reverses Seal.
func (s Sealer) Open(sealed []byte) ([]byte, error) {
	n := s.aead.NonceSize()
	if len(sealed) < n {
		return nil, errors.New("the sealed text is cut short")
	}
	return s.aead.Open(nil, sealed[:n], sealed[n:], nil)
}
