package trust

import (
	"encoding/base32"
	"encoding/hex"
	"slices"
	"strings"
)

// AccessKey names a host to S3. Like its secret it has only letters and digits, since some clients take nothing else:
//
//	"MV" base32(nonce, 12 bytes | the host's name)
//	"MW" base32(nonce, 12 bytes | era, 4 bytes | the host's name)
//
// The secret derives from the access key and the mesh's secret, so every node can check a signature offline.
// Sites store only the fingerprint, so the disks of a stolen node give away no secret.
type AccessKey string

// AccessKeyNonce is the random part of an access key.
type AccessKeyNonce [12]byte

// Era stands for the revocations of a host of which a key's issuer knew. The zero value stands for none.
type Era [4]byte

const (
	accessKeyPrefix = "MV"
	eraKeyPrefix    = "MW"
	secretKeyBytes  = 25 // 40 characters, like Amazon's
)

var accessKeyEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// NewAccessKey returns the host's key with that nonce.
func NewAccessKey(host string, nonce AccessKeyNonce) AccessKey {
	return AccessKey(accessKeyPrefix + accessKeyEncoding.EncodeToString(append(nonce[:], host...)))
}

// IssueAccessKey returns the same key for the same arguments. Whoever chose the nonce can't foresee the key, and so can't choose its fingerprint.
func (c *Credentials) IssueAccessKey(host string, chosen AccessKeyNonce, era Era) AccessKey {
	secret := c.Secret("S3 access key " + string(chosen[:]))
	nonce := AccessKeyNonce(secret[:len(chosen)])
	if era == (Era{}) {
		return NewAccessKey(host, nonce)
	}
	return AccessKey(eraKeyPrefix + accessKeyEncoding.EncodeToString(slices.Concat(nonce[:], era[:], []byte(host))))
}

// Host returns the name in a key, if the key is well formed.
func (k AccessKey) Host() (host string, ok bool) {
	host, _, ok = k.parse()
	return host, ok
}

func (k AccessKey) parse() (host string, era []byte, ok bool) {
	const nonceEnd = len(AccessKeyNonce{})
	text, ok := strings.CutPrefix(string(k), accessKeyPrefix)
	eraEnd := nonceEnd
	if !ok {
		text, ok = strings.CutPrefix(string(k), eraKeyPrefix)
		eraEnd += len(Era{})
	}
	raw, err := accessKeyEncoding.DecodeString(text)
	if !ok || err != nil || len(raw) < eraEnd {
		return "", nil, false
	}
	host = string(raw[eraEnd:])
	return host, raw[nonceEnd:eraEnd], CheckName(host) == nil
}

// Fingerprint names the key among the mesh's credentials. It ends with the key's era, if it has one.
func (k AccessKey) Fingerprint() Fingerprint {
	_, era, _ := k.parse()
	hash := FingerprintOf([]byte(k))
	return hash[:len(hash)-hex.EncodedLen(len(era))] + Fingerprint(hex.EncodeToString(era))
}

// Includes reports whether the access key with a fingerprint was issued in the era.
func (e Era) Includes(key Fingerprint) bool {
	return strings.HasSuffix(string(key), hex.EncodeToString(e[:]))
}

// SecretKey returns the secret of an access key. Only a node's credentials can.
func (c *Credentials) SecretKey(k AccessKey) string {
	secret := c.Secret("S3 secret key " + string(k))
	return accessKeyEncoding.EncodeToString(secret[:secretKeyBytes])
}
