package consensus

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// This file serves clients of release 0.5, and sites that have yet to turn on format 6. late.go has the rule for all others.
//
// A client repeats a call at another node when the first is silent. That one may only be
// paused, and may read the request long after the client has gone on to undo the change.
// No mandate helps, since the node decides afresh. So each entry names the run of the
// command line that it serves, and a client that has left a call unanswered ends its run.

// endedRuns is how many ended runs the state remembers.
const endedRuns = 1 << 16

// ErrCallerGone refuses a command that a node proposed after its client had finished.
var ErrCallerGone = rpc.Errorf(rpc.Conflict, "the command that asked for this has ended")

// callerOf returns what stands for the run of a client's command that ctx serves, or zero.
func (g *Group) callerOf(ctx context.Context) uint64 {
	run := rpc.PurposeOf(ctx).Run
	if run == "" || rpc.Confirms(ctx) && g.Format() >= changes.Format {
		return 0
	}
	sum := sha256.Sum256([]byte(rpc.Caller(ctx).Name + "\x00" + run))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func hasEnded(r kv.Reader, caller uint64) bool {
	if caller == 0 {
		return false
	}
	_, ended := r.Get(numberKey(endedPrefix, caller))
	return ended
}

var endRun = Change("consensus.end-run", func(tx kv.Tx, caller *uint64) error {
	count, _ := kv.Load[uint64](tx, []byte(endedCountKey))
	slot := numberKey(endedSlotPrefix, count%endedRuns)
	if oldest, taken := kv.Load[uint64](tx, slot); taken {
		tx.Delete(numberKey(endedPrefix, oldest))
	}
	tx.Set(numberKey(endedPrefix, *caller), nil)
	kv.Store(tx, slot, *caller)
	kv.Store(tx, []byte(endedCountKey), count+1)
	return nil
})

func (g *Group) serveEndRun(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
	caller := g.callerOf(ctx)
	if caller == 0 {
		return nil, nil
	}
	if _, err := endRun.Propose(ctx, g, &caller); err != nil && !errors.Is(err, ErrCallerGone) {
		return nil, err
	}
	return nil, nil
}
