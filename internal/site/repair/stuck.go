package repair

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// stuckAtOnce is how many packs with shards stuck on flash are moved together.
const stuckAtOnce = 4

// moveStuckForever gives other nodes' disks the shards that can't leave their own node's flash. Only the leader runs it:
// a node stops taking shards with its disks, so these are the writes of a few seconds.
func (r *Repair) moveStuckForever(ctx context.Context) {
	for r.store.Group.Rest(ctx, time.Second/2) {
		if !statecopy.AnyStuck(r.store.Roster.View()) {
			continue
		}
		if err := r.moveStuck(ctx, r.store.Copies.TakeCensus(ctx), reserveRoom); err != nil && ctx.Err() == nil {
			r.store.Log.Warn("can't move shards from flash to other nodes' disks yet", "error", err)
		}
	}
}

// MoveToOtherDisks does the same for shards in the data folders, for which their own nodes' first disks have no room.
// Those may be many, so they leave backups the last of the room. Failures are left for the caller's check to find.
func (r *Repair) MoveToOtherDisks(ctx context.Context, names []shard.Name) {
	census := r.store.Copies.TakeCensus(ctx)
	census.AddStuck(names)
	_ = r.moveStuck(ctx, census, standInRoom)
}

// moveStuck takes at most that room.
func (r *Repair) moveStuck(ctx context.Context, census *statecopy.Census, most allowance) error {
	if !census.Promised() {
		return nil
	}
	var packs []*packtable.Pack
	r.store.Group.Look(func(table kv.Reader) { packs = census.StuckPacks(table) })
	slices.SortStableFunc(packs, func(a, b *packtable.Pack) int { return census.Spares(a) - census.Spares(b) })
	s := r.assess(r.store.Roster.View())
	var moves errgroup.Group
	moves.SetLimit(stuckAtOnce)
	for _, old := range packs {
		if p, ok := s.planStuck(old, census, most); ok {
			moves.Go(func() error {
				_, err := r.mend(ctx, old, p, s)
				return err
			})
		}
	}
	return moves.Wait()
}

// planStuck gives a pack's stuck shards to free nodes. If that leaves it under two spares on disks, and a narrower code
// on the nodes that take shards has more, it takes that.
func (s *assessment) planStuck(old *packtable.Pack, census *statecopy.Census, most allowance) (plan, bool) {
	shape, spares := old.Shape(), census.Spares(old)
	p := plan{urgency: exposed, data: shape.Data, third: shape.Third, allowance: most}
	if most == reserveRoom && spares > 0 {
		p.allowance = freeRoom
	}
	room := stripe.RoomFor(&s.emptiestFirst, old.Size, p.allowance == reserveRoom)
	room = room.Sparing(func(n *roster.Node) bool {
		return !census.TakesOnDisks(n.ID) || most == standInRoom && !n.Report.Space.FitsBesideKept(room.Shard)
	})
	for i, held := range old.Shards {
		if slices.Contains(shape.Holders, held.Node) && !held.Bad && !census.IsStuck(old.Name(i)) {
			p.kept = append(p.kept, held.Node)
		}
	}
	free := slices.DeleteFunc(slices.Clone(room.Now), func(n *roster.Node) bool { return slices.Contains(shape.Holders, n.ID) })
	p.targets = s.choose(shape, p.kept, free, shape.Width()-len(p.kept))
	spares += len(p.targets)
	data := min(shape.Data, room.Ideal(len(room.Now), shape.MostData))
	if recoded := min(len(room.Now)-data, pack.Spares); recoded > max(spares, 0) {
		return p.recode(data, false, room), true
	}
	return p, len(p.targets) > 0
}
