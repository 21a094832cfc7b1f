package upload

import (
	"context"
	"math"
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

	// On a long path each connection takes seconds to reach its rate, so several start at once. They
	// begin with probes, which a slow line soon gets through, and go on with a round trip at farRate if the line kept up.
	// With mostFarBatch, enough of them still fit in flight to cover each other's waits for a reply.
	probeBatch, farRate, mostFarBatch = 160 << 10, 16 << 20, 8 << 20
	farLeast                          = 4
	// firstWindow is what TCP sends in its first round trip. It doubles with each.
	firstWindow = 14_000
)

// FarTransfers is how many uploads a distant site gets at first.
const FarTransfers = 6

// uplink fits uploads to the line between a host and its site, by how long earlier ones took to cross it.
type uplink struct {
	freed chan struct{}
	// least and most bound the transfers.
	least, most int
	// roundTrip is zero unless the site is distant.
	roundTrip time.Duration

	mu            sync.Mutex
	moving, limit int
	batch         int
}

func newUplink(bbr bool, roundTrip time.Duration) *uplink {
	l := &uplink{freed: make(chan struct{}, 1), least: firstTransfers, most: maxInFlight / minWeight, limit: firstTransfers, batch: firstBatch}
	if roundTrip > 0 {
		l.roundTrip, l.limit, l.batch = roundTrip, FarTransfers, probeBatch
		l.least = farLeast // Reno takes long to win back a window that the others' probes have cost it.
	}
	if bbr {
		l.least = 1
	}
	if bbr && roundTrip > 0 {
		l.most = FarTransfers // Late connections get almost nothing of the line, and overflow its queue.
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
	if slowStart := (math.Log2(1+float64(size)/firstWindow) + 0.25) * float64(l.roundTrip); size < 2*probeBatch && float64(took) < slowStart {
		l.batch = max(l.batch, min(int(farRate*l.roundTrip.Seconds()), mostFarBatch)) // It tells only that the line can take more.
		return l.limit
	}
	// One sample may be far too high, as when the bytes waited in the node's socket.
	rate := float64(size) / took.Seconds()
	l.limit = max(l.least, int(min(1+rate*float64(l.moving)/transferRate, float64(2*l.limit), float64(l.most))))
	l.batch = int(max(min(rate*transferTime.Seconds(), float64(batchGrowth*l.batch), batchSize), leastBatch))
	if l.roundTrip > 0 {
		l.batch = min(l.batch, mostFarBatch)
	}
	return l.limit
}
