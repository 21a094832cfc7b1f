package consensus

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// ErrStale refuses a command whose mandate had ended when the log came to it.
// The command had no effect, and the decision must be made again.
var ErrStale = rpc.Errorf(rpc.Unavailable, "the site's leader or its nodes changed while this was being decided")

// mandate is the right to decide. A node may pause for any time between reading
// the state and proposing what follows from it, and cannot tell that it has. So
// the contexts of WhileLeader and Decide carry a mandate, every command proposed
// under them takes it into the log, and each member checks it on applying.
type mandate struct {
	// term must be that of the command's entry.
	term uint64
	// since, unless it is zero, must not precede the last change among the nodes.
	since Position
	// caller, unless it is zero, must not have ended. See caller.go.
	caller uint64
}

// holder is a mandate, and the run that was given it.
type holder struct {
	mandate
	run uint64
}

type holderKey struct{}

func (h holder) grant(ctx context.Context) context.Context {
	return context.WithValue(ctx, holderKey{}, h)
}

// mandateOf returns the mandate of ctx, or ErrStale if it is another run's.
func mandateOf(ctx context.Context, run uint64) (mandate, error) {
	h, ok := ctx.Value(holderKey{}).(holder)
	if ok && h.run != run {
		return mandate{}, ErrStale
	}
	return h.mandate, nil
}

// coversTerm reports whether the mandate allows an entry of that term.
func (m mandate) coversTerm(term uint64) bool { return m.term == 0 || m.term == term }

// check returns why the mandate does not allow an entry of that term, if it doesn't.
func (m mandate) check(r kv.Reader, term uint64) error {
	if hasEnded(r, m.caller) {
		return ErrCallerGone
	}
	if m.since != 0 {
		if changed, _ := kv.Load[Position](r, []byte(nodesChangedKey)); changed > m.since {
			return ErrStale
		}
	}
	if !m.coversTerm(term) {
		return ErrStale
	}
	return nil
}

// Decide is for a decision that destroys data or changes members, at any node. It
// calls decide once this node's state is current. The commands that decide proposes
// apply only if, since then, the leader has stayed, this node has not restarted, and
// no node has joined, left or been found absent, as a paused one is. Otherwise they
// fail with ErrStale, and if decide returns that, it is called again. So it must do
// all of its reading itself.
//
// Under WhileLeader it adds nothing, and calls decide once.
func (g *Group) Decide(ctx context.Context, decide func(context.Context) error) error {
	if ctx.Value(holderKey{}) != nil {
		return decide(ctx)
	}
	for {
		run := g.current.Load().id
		if _, err := g.Barrier(ctx); err != nil {
			return err
		}
		applied := g.state.head.Load().applied
		err := decide(holder{mandate{term: applied.Term, since: applied.Index}, run}.grant(ctx))
		if !errors.Is(err, ErrStale) {
			return err
		}
	}
}

// noteAbsence ends the mandates that Decide has given.
var noteAbsence = Command[rpc.Empty, rpc.Empty]{Kind: "consensus.absence", Apply: func(tx kv.Tx, at Position, _ *rpc.Empty) (*rpc.Empty, error) {
	kv.Store(tx, []byte(nodesChangedKey), at)
	return &rpc.Empty{}, nil
}}

// noteAbsences records it in the log if a member is lost that is not in noted,
// and returns the runs that are lost and on record.
func (g *Group) noteAbsences(ctx context.Context, noted map[uint64]bool) map[uint64]bool {
	lost, news := map[uint64]bool{}, false
	for _, m := range g.membership().Members {
		if g.peers.lost(m) {
			lost[m.Run], news = true, news || !noted[m.Run]
		}
	}
	if news {
		if _, err := noteAbsence.Propose(ctx, g, &rpc.Empty{}); err != nil {
			return noted
		}
	}
	return lost
}
