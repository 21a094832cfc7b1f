// Package padding hides from a host whether the site already had what it sent.
package padding

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// Uploads of up to smallUpload bytes all take about as long. Beyond that each doubling is a class.
	smallUpload = 256 << 10
	sizeClasses = 8
	// keptTimes is how many times are remembered for each class.
	keptTimes = 8
	// Until a node has stored an upload of some class, it assumes these.
	assumedLatency, assumedRate = 5 * time.Millisecond, 500e6
	// longestPadding keeps one stall from being repeated.
	longestPadding = time.Second
)

// Times remembers how long it lately took to store new uploads, so that one which the
// site already had can be answered as late. A host could otherwise test for another's data.
type Times struct {
	mu    sync.Mutex
	times [sizeClasses][]time.Duration
}

// Pad is called once stored of an upload's size bytes have been stored.
func (u *Times) Pad(ctx context.Context, began time.Time, size, stored int) {
	if left := u.owed(time.Since(began), size, stored); left > 0 {
		wait.Sleep(ctx, left)
	}
}

// owed returns how much longer an upload that has taken so long should take.
func (u *Times) owed(took time.Duration, size, stored int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	times := &u.times[min(bits.Len(uint(size/smallUpload)), sizeClasses-1)]
	switch {
	case stored > 0 && stored >= size-size/16:
		*times = append((*times)[max(len(*times)-keptTimes+1, 0):], min(took, longestPadding))
		return 0
	case len(*times) == 0:
		return assumedLatency + time.Duration(float64(size)/assumedRate*float64(time.Second)) - took
	}
	return (*times)[rand.IntN(len(*times))] - took
}
