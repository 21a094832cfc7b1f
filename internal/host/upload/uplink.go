package upload

import (
	"context"
	"sync"
	"time"

	"meshvault/internal/wait"
)

const (
	// With leastTransfers on the line, one fills the round trip that the other spends ending.
	// Many would overflow a slow line's queue, and much of them would be sent again.
	leastTransfers = 2
	// One more is allowed for each transferRate bytes a second, since a fast, long path needs several connections.
	transferRate = 2 << 20
	// A batch is cut to take about transferTime, but not below leastBatch. A node holds
	// memory for it that long, and a failure wastes it.
	transferTime = 4 * time.Second
	leastBatch   = 256 << 10
)

// uplink fits uploads to the line between a host and its site, by how long earlier ones took to cross it.
type uplink struct {
	freed chan struct{}

	mu            sync.Mutex
	moving, limit int
	batch         int
}

func newUplink() *uplink {
	return &uplink{freed: make(chan struct{}, 1), limit: leastTransfers, batch: firstBatch}
}

// batchLimit returns the encoded bytes at which a batch should leave.
func (l *uplink) batchLimit() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.batch
}

// acquire waits until the line has room for a transfer, and has one caller at a time.
// The first call of release ends the transfer, with how long it took, or zero if it failed.
func (l *uplink) acquire(ctx context.Context, size int) (release func(took time.Duration), err error) {
	for !l.enter() {
		select {
		case <-l.freed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	var once sync.Once
	return func(took time.Duration) { once.Do(func() { l.leave(size, took) }) }, nil
}

func (l *uplink) enter() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.moving >= l.limit {
		return false
	}
	l.moving++
	return true
}

func (l *uplink) leave(size int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if took > 0 {
		// One sample may be far too high, as when the bytes waited in the node's socket.
		rate := float64(size) / took.Seconds()
		l.limit = int(min(leastTransfers+rate*float64(l.moving)/transferRate, float64(2*l.limit), maxInFlight/minWeight))
		l.batch = int(max(min(rate*transferTime.Seconds(), float64(batchGrowth*l.batch), batchSize), leastBatch))
	}
	l.moving--
	wait.Wake(l.freed)
}
