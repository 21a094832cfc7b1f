package s3

import (
	"crypto/md5" //nolint:gosec // S3 defines ETags by MD5.
	"encoding/hex"
	"hash"
	"io"

	"github.com/meshvault/meshvault/internal/s3/checksum"
)

// digester computes the ETag and the checksum of what is written to it.
type digester struct {
	algorithm checksum.Algorithm
	md5       countedHash
	hash      hash.Hash
	written   int64
	// delegated says that md5 gets its bytes from the store, and not from Write.
	delegated bool
}

type countedHash struct {
	hash.Hash
	written int64
}

func (h *countedHash) Write(p []byte) (int, error) {
	h.written += int64(len(p))
	return h.Hash.Write(p)
}

func newDigester(algorithm checksum.Algorithm) *digester {
	d := &digester{algorithm: algorithm, md5: countedHash{Hash: md5.New()}} //nolint:gosec // S3 defines ETags by MD5.
	if algorithm != "" {
		d.hash = algorithm.New()
	}
	return d
}

// DelegateHash implements bucket.Hashed.
func (d *digester) DelegateHash() io.Writer {
	d.delegated = true
	return &d.md5
}

func (d *digester) Write(p []byte) (int, error) {
	d.written += int64(len(p))
	if d.hash != nil {
		d.hash.Write(p)
	}
	if d.delegated {
		return len(p), nil
	}
	return d.md5.Write(p)
}

func (d *digester) etag() string { return hex.EncodeToString(d.md5.Sum(nil)) }

func (d *digester) checksum() checksum.Sum {
	if d.hash == nil {
		return checksum.Sum{}
	}
	return checksum.Sum{Algorithm: d.algorithm, Digest: string(d.hash.Sum(nil))}
}
