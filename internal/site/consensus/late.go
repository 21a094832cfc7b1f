package consensus

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A node may pause for any time while it serves a host or an operator. The caller may meanwhile give up, or repeat the call
// at another node, and then change the same object again. The paused node must not undo that, and can't tell that its caller has gone.
//
// So every entry that is proposed for an rpc.Change names the call's objects, and a position at which its caller still waited.
// The log refuses the entry if one of them has changed since. The node then asks the caller again: a living
// one answers at once, and a dead one can't. See journal/late-requests.md.

// errLate refuses a command whose objects have changed since its caller was last heard. It had no effect.
// lateTries is how often a change is proposed while its objects keep changing. Its caller then pauses, and repeats it.
const lateTries = 16

var errLate = errors.New("the object has changed since the caller was last heard")

// sighting is what an entry says of its rpc.Change. It has no slots if there is none.
type sighting struct {
	slots []changes.Slot
	seen  uint64
}

func (s sighting) isLate(r kv.Reader) bool {
	return len(s.slots) > 0 && changes.Since(r, s.slots, s.seen)
}

// propose commits a command, or a change of the membership, for whomever ctx serves.
func (g *Group) propose(ctx context.Context, kind string, body []byte) (any, error) {
	try := func(s sighting) (outcome, error) {
		return g.inTurn(ctx, func() (outcome, error) {
			return withReplica(ctx, g, func(r *replica) (outcome, error) { return r.propose(ctx, kind, body, s) })
		})
	}
	call := rpc.ChangeOf(ctx)
	if call == nil || len(call.Objects) == 0 || g.Format() < changes.Format {
		o, err := try(sighting{})
		return o.result, err
	}
	s := sighting{changes.SlotsOf(call.Objects...), call.Seen.Load()}
	for range lateTries {
		var late bool
		var now uint64
		g.Look(func(r kv.Reader) { late, now = s.seen == 0 || s.isLate(r), changes.Position(r) })
		if late {
			if err := call.Confirm(); err != nil {
				return nil, err
			}
			s.seen = now
		}
		o, err := try(s)
		if errors.Is(err, errLate) {
			s.seen = 0
			continue
		}
		// The call's own entry is no reason to refuse its next.
		call.Seen.Store(max(s.seen, o.seen))
		return o.result, err
	}
	return nil, rpc.Errorf(rpc.Busy, "others keep changing what this call changes")
}

// Announce is for a change that is made outside the log. It records that the objects of the call which
// ctx serves change now, and returns the position for CheckAnnounced. That is zero if the call names none.
func (g *Group) Announce(ctx context.Context) (seen uint64, err error) {
	call := rpc.ChangeOf(ctx)
	if call == nil || g.Format() < changes.Format {
		return 0, nil
	}
	_, err = announce.Propose(ctx, g, &rpc.Empty{})
	return call.Seen.Load(), err
}

var announce = Command[rpc.Empty, rpc.Empty]{Kind: "consensus.announce", Format: changes.Format, Apply: func(kv.Tx, Position, *rpc.Empty) (*rpc.Empty, error) {
	return &rpc.Empty{}, nil
}}

// CheckAnnounced fails if an object has changed since Announce returned seen. Hold a lock from before this call until the change is made.
func (g *Group) CheckAnnounced(ctx context.Context, object rpc.Object, seen uint64) error {
	if seen == 0 {
		return nil
	}
	return g.Read(ctx, func(r kv.Reader) error {
		if changes.Since(r, changes.SlotsOf(object), seen) {
			return rpc.Errorf(rpc.Unavailable, "%w", errLate) // A living caller repeats its call.
		}
		return nil
	})
}
