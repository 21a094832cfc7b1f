package buckets

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// The limits that tests must pass.
const ManySeals, StepBytes, SealAwaited, SealSlowly, ExpireEvery = 20, 1 << 20, sealAwaited, 40 * time.Second, expireEvery

// The writes of a key wait for one before them for TurnSilence if its node is silent, and else for LongestTurn.
const TurnSilence, LongestTurn = turnSilence, longestTurn

// KeepsTurn reports whether a request to the leader says that a write is still under way.
func KeepsTurn(body any) bool {
	req, ok := body.(*turnRequest)
	return ok && req.Keep
}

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
