package s3_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// discardingStore keeps no staged bytes, and measures the heap before the last one.
type discardingStore struct {
	*testStore
	heap *atomic.Int64
}

func (s discardingStore) Stage(_ context.Context, _ bucket.ID, _ bucket.Place, size int64, data io.Reader) (bucket.Content, error) {
	if _, err := io.CopyN(io.Discard, data, size-1); err != nil {
		return nil, err
	}
	s.heap.Store(liveHeap())
	_, err := io.Copy(io.Discard, data)
	return nil, err
}

func TestOneHugeChunkIsStreamed(t *testing.T) {
	const size = 128 << 20
	var heap atomic.Int64
	s := newSite(t, func(s *site, c *s3.Config) { c.Store = discardingStore{s.store, &heap} })
	r := s.request(http.MethodPut, "/backups/k", "", "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "x-amz-decoded-content-length: "+strconv.Itoa(size))
	r.ContentLength, r.Body = -1, io.NopCloser(io.MultiReader(
		strings.NewReader(strconv.FormatInt(size, 16)+";chunk-signature=0\r\n"), io.LimitReader(rand.NewChaCha8([32]byte{}), size), strings.NewReader("\r\n")))
	before := liveHeap()
	s.check("SignatureDoesNotMatch", s.sign(r, time.Now()))
	if during := heap.Load(); during == 0 || during-before > size/16 {
		t.Errorf("the heap had %d bytes before, and %d at the end of the chunk", before, during)
	}
}
