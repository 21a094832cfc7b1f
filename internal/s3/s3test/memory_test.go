package s3test_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3test"
)

func TestMemoryConforms(t *testing.T) {
	s3test.Run(t, func(*testing.T) s3test.Subject {
		var ahead atomic.Int64
		store := s3test.NewMemory(func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) })
		return s3test.Subject{Store: store, OpenReadOnly: store.OpenReadOnly, Advance: func(d time.Duration) { ahead.Add(int64(d)) }}
	})
}
