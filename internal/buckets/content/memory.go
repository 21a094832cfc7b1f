package content

import (
	"context"

	"github.com/meshvault/meshvault/internal/budget"
)

// ownMemory is within what the S3 handler has admitted each transfer with, and above chunk.Lookahead.
const ownMemory = 416 << 10

// memory bounds the bytes of objects that a node holds for its clients. A client that stalls keeps what it has.
// So any may take the common part while it is free, but the reserve is never held while the node waits for a client.
// A transfer that finds the common part taken waits for its client with only ownMemory.
type memory struct {
	common  budget.Pool
	reserve *budget.Line
}

// tryTake returns nil unless the common part has room.
func (m memory) tryTake(size int64) (free func()) { return m.common.TryAcquire("", size) }

// take may wait for the owner's share of the reserve.
func (m memory) take(ctx context.Context, owner string, size int64) (free func(), err error) {
	if free = m.tryTake(size); free != nil {
		return free, nil
	}
	return m.reserve.Acquire(ctx, owner, size)
}
