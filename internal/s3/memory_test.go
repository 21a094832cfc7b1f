package s3_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// discardingStore keeps no staged bytes.
type discardingStore struct{ *testStore }

func (s discardingStore) Stage(_ context.Context, _ bucket.ID, _ string, _ int64, data io.Reader) (bucket.Content, error) {
	n, err := io.Copy(io.Discard, data)
	s.bytesRead.Add(n)
	return nil, err
}

func TestOneHugeChunkIsStreamed(t *testing.T) {
	const size = 128 << 20
	s := newSite(t, func(s *site, c *s3.Config) { c.Store = discardingStore{s.store} })
	r := s.request(http.MethodPut, "/backups/k", "", "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "x-amz-decoded-content-length: "+strconv.Itoa(size))
	r.ContentLength, r.Body = -1, io.NopCloser(io.MultiReader(
		strings.NewReader(strconv.FormatInt(size, 16)+";chunk-signature=0\r\n"), io.LimitReader(rand.NewChaCha8([32]byte{}), size), strings.NewReader("\r\n")))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.check("SignatureDoesNotMatch", s.sign(r, time.Now()))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > size/4 || s.store.bytesRead.Load() != size {
		t.Errorf("allocated %d bytes to stream %d", allocated, s.store.bytesRead.Load())
	}
}
