package upload

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A backup begins with firstTransfers on the line, so that one fills it while the other ends. Under BBR a
	// slow line then gets only one, since two would overflow its queue, and much would be sent again. One more
	// is allowed for each transferRate bytes a second, since a fast, long path needs several connections.
	firstTransfers, transferRate = 2, 1 << 20
	// The one waits up to replyWait for the last one's reply, and so for its connection, which knows the line's rate.
	replyWait = 300 * time.Millisecond
	// A batch is cut to take about transferTime, but not below leastBatch. A node holds
	// memory for it that long, and a failure wastes it.
	transferTime = 4 * time.Second
	leastBatch   = 256 << 10
)

// uplink fits uploads to the line between a host and its site, by how long earlier ones took to cross it.
type uplink struct {
	freed chan struct{}
	least int // transfers

	mu            sync.Mutex
	moving, limit int
	batch         int
}

func newUplink(bbr bool) *uplink {
	l := &uplink{freed: make(chan struct{}, 1), least: firstTransfers, limit: firstTransfers, batch: firstBatch}
	if bbr {
		l.least = 1
	}
	return l
}

// batchLimit returns the encoded bytes at which a batch should leave.
func (l *uplink) batchLimit() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.batch
}

// acquire waits until the line has room for a transfer, and has one caller at a time.
// release takes how long the transfer took, or zero once it has stalled or been answered.
func (l *uplink) acquire(ctx context.Context, size int) (release func(took time.Duration), err error) {
	for !l.enter() {
		select {
		case <-l.freed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	leave := sync.OnceFunc(l.leave)
	return func(took time.Duration) {
		if took > 0 && l.learn(size, took) == 1 {
			time.AfterFunc(replyWait, leave)
		} else {
			leave()
		}
	}, nil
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

func (l *uplink) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.moving--
	wait.Wake(l.freed)
}

// learn takes the time of a transfer, and returns how many are allowed from now on.
func (l *uplink) learn(size int, took time.Duration) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	// One sample may be far too high, as when the bytes waited in the node's socket.
	rate := float64(size) / took.Seconds()
	l.limit = max(l.least, int(min(1+rate*float64(l.moving)/transferRate, float64(2*l.limit), maxInFlight/minWeight)))
	l.batch = int(max(min(rate*transferTime.Seconds(), float64(batchGrowth*l.batch), batchSize), leastBatch))
	return l.limit
}
