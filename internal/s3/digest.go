package s3

import (
	"crypto/md5" //nolint:gosec // S3 defines ETags by MD5.
	"encoding/hex"
	"hash"
	"sync"

	"github.com/meshvault/meshvault/internal/s3/checksum"
)

// MD5 takes as long as all else that one stream must do in turn. So beyond hashedInline bytes, another goroutine hashes a batch at a time.
const hashedInline, hashBatch = 1 << 20, 192 << 10

// digester computes the ETag and the checksum of what is written to it.
type digester struct {
	algorithm checksum.Algorithm
	md5, hash hash.Hash
	written   int64
	// batch has the bytes that md5 has yet to get. While hashing runs, it owns md5 and spare.
	batch, spare []byte
	hashing      sync.WaitGroup
}

func newDigester(algorithm checksum.Algorithm) *digester {
	d := &digester{algorithm: algorithm, md5: md5.New()} //nolint:gosec // S3 defines ETags by MD5.
	if algorithm != "" {
		d.hash = algorithm.New()
	}
	return d
}

func (d *digester) Write(p []byte) (int, error) {
	if d.hash != nil {
		d.hash.Write(p)
	}
	if d.written += int64(len(p)); d.written <= hashedInline {
		return d.md5.Write(p)
	}
	if d.batch == nil {
		d.batch, d.spare = make([]byte, 0, hashBatch), make([]byte, 0, hashBatch)
	}
	for rest := p; len(rest) > 0; {
		n := min(len(rest), hashBatch-len(d.batch))
		if d.batch, rest = append(d.batch, rest[:n]...), rest[n:]; len(d.batch) == hashBatch {
			d.hashing.Wait()
			full := d.batch
			d.batch, d.spare = d.spare[:0], full
			d.hashing.Go(func() { d.md5.Write(full) })
		}
	}
	return len(p), nil
}

func (d *digester) md5Sum() []byte {
	d.hashing.Wait()
	d.md5.Write(d.batch)
	d.batch = d.batch[:0]
	return d.md5.Sum(nil)
}

func (d *digester) etag() string { return hex.EncodeToString(d.md5Sum()) }

func (d *digester) checksum() checksum.Sum {
	if d.hash == nil {
		return checksum.Sum{}
	}
	return checksum.Sum{Algorithm: d.algorithm, Digest: string(d.hash.Sum(nil))}
}
