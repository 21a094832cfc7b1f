package s3

import (
	"crypto/md5" //nolint:gosec // S3 defines ETags by MD5.
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheETagDoesNotDependOnHowABodyArrives(t *testing.T) {
	data := make([]byte, hashedInline+5*hashBatch+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{0, hashedInline, hashedInline + 1, hashedInline + hashBatch, len(data)} {
		for _, step := range []int{1000, 16 << 10, hashBatch, len(data)} {
			d := newDigester("")
			for piece := range slices.Chunk(slices.Clone(data[:size]), step) {
				_, _ = d.Write(piece)
				clear(piece) // The caller may use its buffer again.
			}
			if want := md5.Sum(data[:size]); [md5.Size]byte(d.md5Sum()) != want { //nolint:gosec // as above
				t.Errorf("%d bytes in pieces of %d have the wrong ETag", size, step)
			}
		}
	}
}
