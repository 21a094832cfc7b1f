package consensus

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// electionPatience outlasts an election.
	electionPatience = 2 * time.Second
	// BusyPatience is how long a node that hears its leader is given to apply what the site has committed.
	BusyPatience = 20 * time.Second
)

// CatchUp is a Barrier that gives up soon if the site can't serve. A node that
// is only busy, as while it reads a long history, is waited for.
func (g *Group) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, BusyPatience)
	defer cancel()
	go func() {
		for pause := electionPatience; wait.Sleep(ctx, pause) && g.Blocked() == ""; {
			pause = electionPatience / 8
		}
		cancel()
	}()
	_, err := g.Barrier(ctx)
	return err
}
