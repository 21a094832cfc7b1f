package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// A node speaks for its site only if its state is current. One that has no leader, or that lags, still
// serves its shards, which need no state. But it takes no work, is given none, and calls nothing absent.
// A follower lags while it applies entries over maxLag later than some voter. See journal/current-state.md.

const (
	// electionPatience outlasts an election.
	electionPatience = 2 * time.Second
	// BusyPatience is how long a node that hears its leader is given to apply what the site has committed.
	BusyPatience = 20 * time.Second

	whyLags = "it lags behind the other nodes in applying its site's log"
)

// CatchUp is a Barrier that gives up soon if the site can't serve. A node that
// is only busy, as while it reads a long history, is waited for.
func (g *Group) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, BusyPatience)
	defer cancel()
	go func() {
		for pause := electionPatience; wait.Sleep(ctx, pause) && g.outOfTouch() == ""; {
			pause = electionPatience / 8
		}
		cancel()
	}()
	_, err := g.Barrier(ctx)
	return err
}

// KeepsUp reports whether this node is Ready and does not lag. Otherwise it must refuse the calls that
// another node can take. It stays true during an election, which a call should wait out in CatchUp.
func (g *Group) KeepsUp() bool { return g.Ready() && !g.lags() }

// Blocked says why this node cannot serve, or returns "" if it keeps up and has a leader.
func (g *Group) Blocked() string {
	why := g.outOfTouch()
	if why == "" && g.lags() {
		return whyLags
	}
	return why
}

// Current returns the Live members that may be given work.
func (g *Group) Current() []Member {
	return slices.DeleteFunc(g.Members(), func(m Member) bool { return !g.IsCurrent(m) })
}

// IsCurrent reports whether a member is Up, does not lag, and has a leader if this node has one.
// So an election, in which no node has one, moves no work.
func (g *Group) IsCurrent(m Member) bool {
	if m.ID == g.disk.id.Load() {
		return g.KeepsUp()
	}
	_, led := g.Leader()
	h, _ := g.peers.at(m.Addr)
	return g.up(m) && !h.Stage.Lags && (h.Stage.Led || !led)
}

func (g *Group) lags() bool {
	r := g.replica()
	return r != nil && r.lags.Load()
}
