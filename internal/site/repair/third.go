package repair

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// thirdReadEvery is the rest for each shard that a node reads in order to add a third parity shard. It leaves
// a site of one spindle a node six sevenths of their time, and gets through 180 TB on twelve nodes in eleven days.
// It is busyRests times as long while the site serves hosts or other sites.
const thirdReadEvery, busyRests = time.Second / pack.MaxData, 4

// trickle holds back tasks that add a third parity shard, but for one now and then.
func (r *Repair) trickle(tasks []*task) []*task {
	if len(tasks) == 0 || tasks[0].urgency != thirdDue {
		return tasks
	}
	rest := time.Duration(tasks[0].shape.Data) * thirdReadEvery
	if r.store.Activity.Busy() {
		rest *= busyRests
	}
	if time.Since(r.lastThird) < rest {
		return nil
	}
	r.lastThird = time.Now()
	return tasks[:1]
}

// complete reports whether every node that is to stay can store shards, if it has room.
func (s *assessment) complete() bool {
	return !slices.ContainsFunc(s.Nodes, func(n *roster.Node) bool { return !n.Draining && !n.ReportsRoom() })
}

// givesThird reports whether stored packs are to get a third parity shard now.
// They stop getting it before new packs do, so that this never makes a site run low on room.
func (s *assessment) givesThird(room stripe.Room) bool {
	return room.Third() && room.Fullness < roomyBelow && s.complete()
}

// addThird gives packs with two parity shards a third, on one of the free nodes. Their other shards stay.
func (s *assessment) addThird(p plan, shape packtable.Shape, size uint32, room stripe.Room, free []*roster.Node) (plan, bool) {
	if shape.Third || !s.givesThird(room) {
		return p, false
	}
	p.urgency = thirdDue
	if shape.Width() == len(s.Where((*roster.Node).ReportsRoom)) { // The site has shrunk, so no node is free.
		p = p.recode(room.Data(shape.MostData), true, room)
	} else {
		free = slices.DeleteFunc(slices.Clone(free), func(n *roster.Node) bool { return s.fullness(n) >= roomyBelow })
		p.third, p.targets = true, s.choose(shape, p.kept, free, 1)
	}
	return p, len(p.kept)+len(p.targets) == p.width() && s.leavesRoom(p, size)
}

// deadAfter is how long packs with two spares wait for the node that has their third.
const deadAfter = day

// leaves reports whether a node is to hold no shards in the end.
func leaves(n *roster.Node) bool { return n.Draining || n.Gone && time.Since(n.Since) > deadAfter }

// closeGap is for packs with three parity shards that no node is left to fill up. It codes them anew
// with fewer shards, or else a gap among the data shards would have to be reconstructed by each read.
// They have two spares, and that rewrites all that the site has, so a node that may merely be away is waited for.
func (s *assessment) closeGap(p plan, shape packtable.Shape, size uint32) (plan, bool) {
	room := stripe.RoomFor(&s.emptiestFirst, size, false)
	left := len(s.holders(shape, func(n *roster.Node) bool { return n == nil || leaves(n) })) > 0 ||
		len(shape.Holders) < shape.Width() && slices.ContainsFunc(s.Nodes, leaves) // The bad shard may be that node's.
	if slices.ContainsFunc(s.Nodes, (*roster.Node).Expected) || len(room.Now) < shape.Data+pack.Spares || !left && !s.complete() {
		return p, false
	}
	if p.allowance = freeRoom; s.givesThird(room) {
		p = p.recode(room.Data(shape.MostData), true, room)
	} else {
		p = p.recode(shape.Data, false, room)
	}
	return p, s.leavesRoom(p, size)
}
