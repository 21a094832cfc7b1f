package content

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/rpc/fair"
)

const (
	// These are the sizes of a memory's two parts, and one owner's share of the second.
	commonMemory, reservedMemory, ownerShare = 128 << 20, 128 << 20, 4 << 20
	// ownMemory is within what the S3 handler has admitted each transfer with, and above chunk.Lookahead.
	ownMemory = 416 << 10
	// maxWaiting bounds the requests that wait for memory.
	maxWaiting = 1 << 14
)

// memory bounds the bytes of objects that a node holds for its clients. A client that stalls keeps what it has.
// So any may take the common part while it is free, but the reserve is never held while the node waits for a client.
// A transfer that finds the common part taken waits for its client with only ownMemory.
type memory struct {
	common  *semaphore.Weighted
	reserve *fair.Queue
}

func newMemory() memory {
	return memory{semaphore.NewWeighted(commonMemory), fair.NewWithShare(reservedMemory, ownerShare, maxWaiting)}
}

// tryTake returns nil unless the common part has room.
func (m memory) tryTake(size int64) (free func()) {
	if !m.common.TryAcquire(size) {
		return nil
	}
	return func() { m.common.Release(size) }
}

// take may wait for the owner's share of the reserve.
func (m memory) take(ctx context.Context, owner string, size int64) (free func(), err error) {
	if free = m.tryTake(size); free != nil {
		return free, nil
	}
	return m.reserve.Acquire(ctx, owner, size)
}
