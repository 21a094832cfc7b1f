package repair

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// allowance says which room the new shards of a pack may take.
type allowance int

const (
	// freeRoom is all that backups may use.
	freeRoom allowance = iota
	// standInRoom leaves backups the last of it. It is for shards that stand in for those of a
	// node that is away, which take more space than those did and may soon not be needed. It is also for a third spare
	// without which the pack still outlasts any rack or machine.
	standInRoom
	// reserveRoom includes the reserve. It is for shards that are lost, whose space is free or soon will be.
	reserveRoom
)

// allowanceFor returns the room for repairing packs of a shape, of which the given holders stay.
func (s *assessment) allowanceFor(shape packtable.Shape, p plan) allowance {
	away := slices.ContainsFunc(s.members(shape), func(id uint64) bool { return !s.Node(id).Up && !slices.Contains(p.kept, id) })
	switch lost := len(shape.Holders) < shape.Width(); {
	case p.urgency == exposed && (lost || !away || s.blip == 0): // or a commit is waiting for it
		return reserveRoom
	case away || shape.Third && len(p.kept) == shape.Data+pack.Spares && s.wellSpread(shape.Data, p.kept):
		return standInRoom
	case lost && len(p.kept) == len(shape.Holders):
		return reserveRoom
	}
	return freeRoom
}

func (a allowance) handling() shard.Handling {
	return shard.Handling{Reserve: a == reserveRoom, StandIn: a == standInRoom, Background: true}
}
