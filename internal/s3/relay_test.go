package s3_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3test"
)

func TestConformanceThroughARelay(t *testing.T) {
	s3test.Run(t, func(t *testing.T) s3test.Subject {
		var ahead atomic.Int64
		store := newTestStore(t, func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) })
		return s3test.Subject{Store: store, OpenReadOnly: store.OpenReadOnly, Advance: func(d time.Duration) { ahead.Add(int64(d)) }, Relayed: true}
	})
}
