package statecopy

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/wait"
)

var (
	// settleMethod returns a settled position that is no earlier than the one asked for.
	settleMethod = rpc.Method[consensus.Position, consensus.Position]{Path: "/store/state/settle", Allow: rpc.SiteNodes}
	// destageMethod moves a node's shards from flash to its disks, and says whether its copy can go to a position.
	destageMethod = rpc.Method[consensus.Position, readiness]{Path: "/store/state/destage", Allow: rpc.SiteNodes}
	// saveMethod takes its copy there.
	saveMethod = rpc.Method[consensus.Position, rpc.Empty]{Path: "/store/state/save", Allow: rpc.SiteNodes}
)

const (
	// copies is one more than the nodes whose disks may be missing.
	copies = 3
	// askAgain is the pause before a round is repeated for a copy that is nearly ready.
	askAgain = 20 * time.Millisecond
)

// rounds are those that this node leads. One runs at a time, for all who were waiting when it began.
type rounds struct {
	slowToDestage, slowToSave roster.Laggards

	mu sync.Mutex
	// running is closed when the present round ends, and is nil without one.
	running chan struct{}
	// count is how many there have been. Only the present round uses it.
	count int
}

// lead has rounds run until a position is settled.
func (c *Copies) lead(ctx context.Context, at consensus.Position) error {
	for r := &c.rounds; c.settled.Load() < at; {
		if err := c.Group.Wait(ctx, at); err != nil {
			return err
		}
		r.mu.Lock()
		running := r.running
		if running == nil {
			r.running = make(chan struct{})
		}
		r.mu.Unlock()
		if running != nil {
			wait.Nap(ctx, time.Minute, running)
			continue
		}
		if c.settled.Load() < at {
			c.round(ctx)
		}
		r.mu.Lock()
		close(r.running)
		r.running = nil
		r.mu.Unlock()
	}
	return nil
}

// round tries to settle all that this node has applied.
func (c *Copies) round(ctx context.Context) {
	at, began := c.Group.Applied(), time.Now()
	nodes := c.Roster.View().Where(func(n *roster.Node) bool { return n.Up || c.Group.Up(n.ID) })
	answers := ask(ctx, c, destageMethod, &c.rounds.slowToDestage, nodes, at)
	awaited := slices.ContainsFunc(nodes, func(n *roster.Node) bool { return answers[n] == soon })
	able := slices.DeleteFunc(nodes, func(n *roster.Node) bool { return answers[n] != ready })
	// They take turns, so that no disk has the work of every round.
	first := c.rounds.count * copies % max(len(able), 1)
	able, c.rounds.count = slices.Concat(able[first:], able[:first]), c.rounds.count+1
	slices.SortStableFunc(able, func(a, b *roster.Node) int { return c.rank(a) - c.rank(b) })
	saved, destaged := 0, time.Now()
	for saved < copies && len(able) > 0 {
		count := min(copies-saved, len(able))
		saved, able = saved+len(ask(ctx, c, saveMethod, &c.rounds.slowToSave, able[:count], at)), able[count:]
	}
	c.Log.Debug("settled a round", "at", at, "copies", saved, "destage", destaged.Sub(began), "save", time.Since(destaged))
	if saved < copies && awaited {
		wait.Sleep(ctx, askAgain)
	} else if ctx.Err() == nil {
		c.noteSettled(at)
	}
}

func (c *Copies) rank(n *roster.Node) int {
	if c.rounds.slowToSave.Has(n.ID) {
		return 1
	}
	return 0
}

// ask calls some nodes at once, and returns the answers of those that succeed. Once two have, the last node
// gets as long again as the others took, or roster.Patience. If it has lately missed that, it gets no time.
func ask[Resp any](ctx context.Context, c *Copies, m rpc.Method[consensus.Position, Resp], slow *roster.Laggards, nodes []*roster.Node, at consensus.Position) map[*roster.Node]Resp {
	type arrival struct {
		from *roster.Node
		resp *Resp
		err  error
	}
	began, arrivals, answers := time.Now(), make(chan arrival, len(nodes)), map[*roster.Node]Resp{}
	patience := func() time.Duration { return max(roster.Patience, time.Since(began)) }
	calls, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { time.AfterFunc(patience(), cancel) }()
	for _, n := range nodes {
		go func() {
			bound, cancel := n.Bind(calls)
			defer cancel()
			resp, err := m.Call(bound, c.Client, n.Addr, &at)
			if err == nil && time.Since(began) < roster.Patience {
				slow.Clear(n.ID)
			}
			arrivals <- arrival{n, resp, err}
		}()
	}
	var impatience <-chan time.Time
	for pending := slices.Clone(nodes); len(pending) > 0; {
		if len(pending) == 1 && len(answers) >= copies-1 {
			if impatience = time.After(patience()); slow.Has(pending[0].ID) {
				return answers
			}
		}
		select {
		case a := <-arrivals:
			pending = slices.DeleteFunc(pending, func(n *roster.Node) bool { return n == a.from })
			if a.err == nil {
				answers[a.from] = *a.resp
			}
		case <-impatience:
			slow.Mark(pending[0].ID)
			return answers
		case <-ctx.Done():
			return answers
		}
	}
	return answers
}
