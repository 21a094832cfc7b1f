package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A snapshot with more than manyLinks loses those that the others imply, as far as a walk of impliedWalk snapshots shows.
const manyLinks, impliedWalk = 8, 256

// dropImpliedLinks unlinks s from the ancestors, other than its parents, that it also reaches through another.
// Where sites build on each other's snapshots, bypass would otherwise come to link each snapshot to all its elders.
func (u *update) dropImpliedLinks(s *stored) {
	if len(s.Up) <= manyLinks || kv.Format(u.tx) < 5 {
		return
	}
	implied := u.beyond(s.Up)
	for _, id := range s.Up {
		if implied[id] && !slices.Contains(s.snapshot.Parents, id) {
			a := u.edit(load(u.tx, id))
			s.Up, a.Down = without(s.Up, id), without(a.Down, s.id)
			u.write(a)
		}
	}
}

// beyond returns the nearer ancestors of some snapshots. It looks no further back than the oldest of those.
func (u *update) beyond(ids []record.ID) map[record.ID]bool {
	found, queue, oldest := map[record.ID]bool{}, slices.Clone(ids), ^uint64(0)
	for i := 0; i < len(queue) && i < len(ids)+impliedWalk; i++ {
		s := load(u.tx, queue[i])
		if s == nil { // It is the one that is being freed.
			continue
		}
		if i < len(ids) {
			oldest = min(oldest, s.snapshot.Order)
		} else if s.snapshot.Order <= oldest {
			continue
		}
		for _, id := range s.Up {
			if !found[id] && !slices.Contains(ids, id) {
				queue = append(queue, id)
			}
			found[id] = true
		}
	}
	return found
}
