package buckets

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// The limits that tests must pass.
const ManySeals, StepBytes, SealAwaited, SealSlowly, ExpireEvery = 20, 1 << 20, sealAwaited, 40 * time.Second, expireEvery

// LongestTurn is how long the writes of a key wait for the one before them.
const LongestTurn = longestTurn

// LowerLimits must be called before Run.
func (s *Store) LowerLimits() {
	s.manySeals, s.sealSlowly, s.stepBytes = ManySeals, SealSlowly, StepBytes
}

// RememberLittle has a leader forget its marks after a few writes. It must be called while none is under way.
func (s *Store) RememberLittle() { s.rememberedObjects = 2 }

// HoldSeals keeps this node from sealing a bucket until release is called.
func (s *Store) HoldSeals(ctx context.Context, id bucket.ID) (release func(), err error) {
	return s.sealing.hold(ctx, id)
}

// HoldBriefly makes every merge a long one. It must be called before Run.
func (s *Store) HoldBriefly() { s.firstHold = 100 * time.Microsecond }

// TicketsBefore returns how many tickets the site had taken when that of a request to the leader was issued.
func TicketsBefore(body any) uint64 { return body.(*request).Ticket.After }
