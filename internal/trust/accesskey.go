package trust

import (
	"encoding/base32"
	"strings"
)

// AccessKey names a host to S3. Like its secret it has only letters and digits, since some clients take nothing else:
//
//	"MV" base32(nonce, 12 bytes | the host's name)
//
// The secret derives from the access key and the mesh's secret, so every node can check a signature offline.
// Sites store only the fingerprint, so the disks of a stolen node give away no secret.
type AccessKey string

// AccessKeyNonce is the random part of an access key.
type AccessKeyNonce [12]byte

const (
	accessKeyPrefix = "MV"
	secretKeyBytes  = 25 // 40 characters, like Amazon's
)

var accessKeyEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// NewAccessKey returns the host's key with that nonce.
func NewAccessKey(host string, nonce AccessKeyNonce) AccessKey {
	return AccessKey(accessKeyPrefix + accessKeyEncoding.EncodeToString(append(nonce[:], host...)))
}

// Host returns the name in a key, if the key is well formed.
func (k AccessKey) Host() (host string, ok bool) {
	text, ok := strings.CutPrefix(string(k), accessKeyPrefix)
	raw, err := accessKeyEncoding.DecodeString(text)
	host = string(raw[min(len(raw), len(AccessKeyNonce{})):])
	return host, ok && err == nil && CheckName(host) == nil
}

// Fingerprint names the key among the mesh's credentials.
func (k AccessKey) Fingerprint() Fingerprint { return FingerprintOf([]byte(k)) }

// SecretKey returns the secret of an access key. Only a node's credentials can.
func (c *Credentials) SecretKey(k AccessKey) string {
	secret := c.Secret("S3 secret key " + string(k))
	return accessKeyEncoding.EncodeToString(secret[:secretKeyBytes])
}
