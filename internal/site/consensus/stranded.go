package consensus

import (
	"context"
	"time"
)

// A node is stranded if it cannot serve while other nodes may: it is cut off from most voters, or another leads without it.
// Its clients are then better off elsewhere. In an election or on a busy site they are not, and should wait.

// A node must be stranded at strandedLooks in a row, strandedGap apart, before work ends. One that wakes from a pause, or has
// yet to hear the winner of an election, seems stranded for a moment.
const strandedLooks, strandedGap = 6, 100 * time.Millisecond

// stranded says why this node is, or returns "".
func (g *Group) stranded() string {
	why := g.outOfTouch()
	if why == "" {
		return ""
	}
	if _, led := g.LeaderElsewhere(); led || !g.reachesMost(g.membership()) {
		return why
	}
	return ""
}

// Inviting reports whether this node should be given new clients. It asks no other node, and so answers at once, also in an
// election. A node that is cut off says no before it has lost its leader, so that a balancer knows before any client is refused.
func (g *Group) Inviting() bool { return g.reachesMost(g.membership()) && g.stranded() == "" }

// OnceStranded calls f with the reason if this node is stranded before ctx ends. It doesn't wait.
func (g *Group) OnceStranded(ctx context.Context, f func(why string)) {
	var look func(inARow int)
	look = func(inARow int) {
		time.AfterFunc(strandedGap, func() {
			if ctx.Err() != nil {
				return
			}
			if why := g.stranded(); why == "" {
				look(0)
			} else if inARow+1 < strandedLooks {
				look(inARow + 1)
			} else {
				f(why)
			}
		})
	}
	look(0)
}
