package statecopy

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

var (
	// destageMethod moves a node's shards from flash to its disks, and says whether its copy can go to a position.
	// It fails if some may still be on flash.
	destageMethod = rpc.Method[consensus.Position, readiness]{Path: "/store/state/destage", Allow: rpc.SiteNodes}
	// onFlashMethod is for a node at which that has failed.
	onFlashMethod = rpc.Method[consensus.Position, destaged]{Path: "/store/state/on-flash", Allow: rpc.SiteNodes, MaxBytes: 64 << 20}
)

// destaged is a node's answer once it has moved what it could.
type destaged struct {
	Readiness readiness
	OnFlash   []shard.Name
}

// Census says which of the shards that were stored before it are on the site's disks.
type Census struct {
	view    *roster.View
	answers map[*roster.Node]destaged
	// failed counts the nodes that were up, and did not say what they have on flash.
	failed  int
	onFlash map[shard.Name]bool
}

// TakeCensus has the nodes move their shards from flash, and say which they could not.
func (c *Copies) TakeCensus(ctx context.Context) *Census {
	return c.census(ctx, new(roster.Laggards), c.Group.Applied())
}

func (c *Copies) census(ctx context.Context, slow *roster.Laggards, at consensus.Position) *Census {
	s := &Census{view: c.Roster.View(), onFlash: map[shard.Name]bool{}}
	nodes := s.view.Where(func(n *roster.Node) bool { return n.Up || c.Group.Up(n.ID) })
	s.answers, s.failed = ask(ctx, slow, nodes, func(ctx context.Context, n *roster.Node) (*destaged, error) {
		if r, err := destageMethod.Call(ctx, c.Client, n.Addr, &at); err == nil {
			return &destaged{Readiness: *r}, nil
		}
		return onFlashMethod.Call(ctx, c.Client, n.Addr, &at)
	})
	for _, answer := range s.answers {
		s.AddStuck(answer.OnFlash)
	}
	return s
}

// Promised reports whether the site is meant to come back from its disks.
func (s *Census) Promised() bool {
	return restsOnDisks(s.view, func(n *roster.Node) bool { return s.answers[n].Readiness == diskless })
}

// AddStuck counts some shards as stuck in their nodes' data folders.
func (s *Census) AddStuck(names []shard.Name) {
	for _, name := range names {
		s.onFlash[name] = true
	}
}

// IsStuck reports whether a shard could not leave flash.
func (s *Census) IsStuck(n shard.Name) bool { return s.onFlash[n] }

// TakesOnDisks reports whether a node has disks, and has moved all its shards there.
func (s *Census) TakesOnDisks(id uint64) bool {
	answer, answered := s.answers[s.view.Node(id)]
	return answered && answer.Readiness != diskless && len(answer.OnFlash) == 0
}

// StuckPacks returns the packs of a table that have a good shard which could not leave flash, oldest first.
func (s *Census) StuckPacks(r kv.Reader) []*packtable.Pack {
	packs := map[packtable.Number]*packtable.Pack{}
	for name := range s.onFlash {
		if p, i, lost := packtable.Naming(r, name); p != nil && !lost && !p.Shards[i].Bad {
			packs[p.Number] = p
		}
	}
	var ordered []*packtable.Pack
	for _, n := range slices.Sorted(maps.Keys(packs)) {
		ordered = append(ordered, packs[n])
	}
	return ordered
}

// Spares returns how many more shards of a pack are known to be on disks than it needs. Those of a node that has not answered don't count.
func (s *Census) Spares(p *packtable.Pack) int {
	spares := -p.Code().Data
	for i, held := range p.Shards {
		answer, answered := s.answers[s.view.Node(held.Node)]
		if answered && answer.Readiness != diskless && !held.Bad && !s.onFlash[p.Name(i)] {
			spares++
		}
	}
	return spares
}

// readable reports whether the nodes that have answered have enough of a pack's shards, wherever they keep them.
func (s *Census) readable(p *packtable.Pack) bool {
	shape := p.Shape()
	return len(slices.DeleteFunc(shape.Holders, func(id uint64) bool {
		_, answered := s.answers[s.view.Node(id)]
		return !answered
	})) >= shape.Data
}

// forbids reports whether a state must stay out of the copies: a snapshot or an object in it uses a pack that needs shards which are
// only on flash. A pack that can't be read at all has more nodes away than the site outlasts, and must not stop the changes of other hosts.
func (s *Census) forbids(r kv.Reader) bool {
	return slices.ContainsFunc(s.StuckPacks(r), func(p *packtable.Pack) bool {
		return s.Spares(p) < 0 && s.readable(p) && packtable.InUse(r, p.Number)
	})
}

// tooManyUnknown reports whether some node may have any shard on flash, and parity does not cover all the nodes that may lack theirs.
// The shards of a node that is Gone have been made again elsewhere, or soon will be.
func (s *Census) tooManyUnknown() bool {
	return s.failed > 0 && len(s.view.Where(func(n *roster.Node) bool {
		answer, answered := s.answers[n]
		return !answered && !n.Gone || len(answer.OnFlash) > 0
	})) > pack.Spares
}

// AnyStuck reports whether some node has lately said that it has shards which can't leave flash.
func AnyStuck(v *roster.View) bool { return slices.ContainsFunc(v.Nodes, isStuck) }

func isStuck(n *roster.Node) bool { return n.Up && n.Report.StuckOnFlash > 0 }

// AwaitPacks returns once some packs, and their bases, could come back from the disks. It gives repair time to move shards that can't
// leave flash, and then fails with rpc.NodesDown. This node must have applied the entries that added the packs.
func (c *Copies) AwaitPacks(ctx context.Context, numbers []packtable.Number) error {
	if len(numbers) == 0 || !c.OnDisks() {
		return nil
	}
	for began := time.Now(); ; {
		var packs []*packtable.Pack
		c.Group.Look(func(r kv.Reader) { packs = packtable.WithBases(r, numbers) })
		s := c.TakeCensus(ctx)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case !s.Promised() || !slices.ContainsFunc(packs, func(p *packtable.Pack) bool { return s.Spares(p) < 0 }):
			return nil
		case time.Since(began) > diskPatience || !wait.Sleep(ctx, lag/4):
			return rpc.Errorf(rpc.NodesDown, "site %s has part of the data only in its data folders, since too few of its disks take shards; "+
				"see meshvault status, and then repeat the command", c.Site)
		}
	}
}
