package repair

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// blip is how long a node may be out of sight before even a pack with no spare
// is repaired. A site's nodes don't all start in the same second.
const blip = 3 * time.Second

// aboutAsEmpty is how much fuller than the emptiest a node may be, and still get reconstructed shards.
const aboutAsEmpty = 1.1

// roomyBelow is the fullness under which a node can afford a narrower code.
const roomyBelow = 0.75

// urgency orders the work, most pressing first.
type urgency int

const (
	exposed  urgency = iota // no spare, or beyond parity
	degraded                // one spare
	leaving                 // two spares, but a third is lost, a shard is on a node that is being drained, or the pack depends on one rack or machine
	bunched                 // a rack or a machine has more than its share of the shards
	narrow                  // a wider code would save space
	thirdDue                // there is room for a third parity shard
	lopsided                // a node holds much more than another
)

// plan is what to do with packs of one shape. It is decided without I/O.
type plan struct {
	urgency urgency
	// beyond says that the members have too few good shards. Unless their bad
	// ones make up for it, the pack is damaged.
	beyond bool
	// short says the same of the nodes that are present.
	short bool
	// data is the number of data shards afterwards. If it changes, all are new.
	data int
	// third says that there are three parity shards afterwards.
	third bool
	// kept is the holders that stay, and targets the nodes to give a shard.
	kept      []uint64
	targets   []*roster.Node
	allowance allowance
	// copies says that each target gets a shard that a node has now, so that only those are read.
	copies bool
	// limit, if not zero, is how many packs to treat before looking again.
	limit int
}

func (p plan) width() int { return pack.Width(p.data, p.third) }

// reads returns the bytes that the plan reads of a pack of that size.
func (p plan) reads(size uint32) int64 {
	if p.copies {
		return int64(size) * int64(len(p.targets)) / int64(p.data)
	}
	return int64(size)
}

// assessment is the site as one pass sees it.
type assessment struct {
	*roster.View
	groups []packtable.Group
	// load is the bytes of good shards on each node.
	load map[uint64]uint64
	// emptiestFirst is the same picture with its nodes in that order.
	emptiestFirst roster.View
	// blip is the constant of that name, unless someone is waiting.
	blip time.Duration
	// yields says that a host waits for the repair of other packs.
	yields bool
	// affordable is affordableSpares, which is worked out when a plan needs it.
	affordable func() int
	// drainLacks is the same for roomLackedByDrain.
	drainLacks func() uint64
	// halt says why no pack may be given up, unless it is empty. accepted says that an operator has lifted that.
	halt     string
	accepted bool
}

func newAssessment(v *roster.View, groups []packtable.Group) *assessment {
	s := &assessment{View: v, groups: groups, load: map[uint64]uint64{}, blip: blip, yields: hostsWait(v)}
	s.affordable, s.drainLacks = sync.OnceValue(s.affordableSpares), sync.OnceValue(s.roomLackedByDrain)
	for _, g := range groups {
		for _, id := range g.Shape.Holders {
			s.load[id] += g.Bytes / uint64(g.Shape.Data)
		}
	}
	s.emptiestFirst = *v
	s.emptiestFirst.Nodes = slices.SortedStableFunc(slices.Values(v.Nodes), func(a, b *roster.Node) int { return cmp.Compare(s.fullness(a), s.fullness(b)) })
	return s
}

// hurries reports whether work of that urgency gives way to nobody. Packs without a spare give way only to those of them for which a host waits.
func (s *assessment) hurries(u urgency) bool { return u == exposed && !s.yields }

// fullness is the share of its room that a node has used.
func (s *assessment) fullness(n *roster.Node) float64 {
	return float64(s.load[n.ID]) / float64(max(n.Report.Space.Used+n.Report.Space.Free, 1))
}

func (s *assessment) present(n *roster.Node) bool {
	return n != nil && (n.Up || time.Since(n.Since) < s.blip)
}

func (s *assessment) holders(shape packtable.Shape, match func(*roster.Node) bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(shape.Holders), func(id uint64) bool { return !match(s.Node(id)) })
}

// members returns the holders that the site still has, up or not.
func (s *assessment) members(shape packtable.Shape) []uint64 {
	return s.holders(shape, func(n *roster.Node) bool { return n != nil })
}

// plan decides what packs of a shape and size need, if it can be done now. Packs
// that have two spares and outlast any rack or machine get no layout that doesn't.
func (s *assessment) plan(shape packtable.Shape, size uint32) (plan, bool) {
	p, ok := s.propose(shape, size)
	ok = ok && !s.waitsForRoom(shape)
	if ok && p.urgency >= leaving && s.wellSpread(shape.Data, s.holders(shape, (*roster.Node).Stays)) {
		ok = s.wellSpread(p.data, p.kept, p.targets...)
	}
	p.copies = p.data == shape.Data && p.width() == len(shape.Holders) && !slices.ContainsFunc(shape.Holders, func(id uint64) bool {
		return !slices.Contains(p.kept, id) && !s.Node(id).Counts(0)
	})
	return p, ok
}

func (s *assessment) propose(shape packtable.Shape, size uint32) (plan, bool) {
	p := plan{data: shape.Data, third: shape.Third, beyond: s.Beyond(shape)}
	spares := len(s.holders(shape, s.present)) - shape.Data
	if p.short = spares < 0; p.short && !p.beyond && !s.HasStrays() {
		return p, false // Only the return of a node can help.
	}
	p.urgency = urgency(min(max(spares, 0), pack.Spares))
	// A node that is merely restarting keeps its shard, unless the pack can't wait.
	p.kept = s.holders(shape, func(n *roster.Node) bool { return n.Stays() && (s.present(n) || p.urgency != exposed) })
	p.allowance = s.allowanceFor(shape, p)
	room := stripe.RoomFor(&s.emptiestFirst, size, p.allowance == reserveRoom)
	cramped := func(n *roster.Node) bool { return !n.Report.Space.FitsBesideKept(room.Shard) }
	roomy := !slices.ContainsFunc(room.Now, cramped)
	if p.allowance == standInRoom {
		room = room.Sparing(cramped)
	}
	free := slices.DeleteFunc(slices.Clone(room.Now), func(n *roster.Node) bool { return slices.Contains(p.kept, n.ID) })

	gaps := shape.Width() - len(p.kept)
	if p.urgency == exposed {
		p.targets = s.choose(shape, p.kept, free, s.gapsToFill(shape, p, gaps))
		if len(free) == 0 && room.Data(shape.MostData) >= 1 && (roomy || p.allowance != standInRoom) {
			if data := room.Data(shape.MostData); data != shape.Data { // Otherwise it is beyond parity, and needs no targets.
				if s.affordable() < pack.MaxSpares {
					data = max(data, min(len(room.Now)-s.affordable(), shape.Data-1))
				}
				p = p.recode(data, false, room)
			}
			return p, true
		}
		return p, len(free) > 0 || p.beyond
	}

	// nodes is how many could hold a shard in the long run.
	nodes := room.Soon() + len(s.holders(shape, func(n *roster.Node) bool {
		return n.Stays() && !slices.Contains(room.Away, n) && !slices.Contains(room.Now, n)
	}))
	ideal := room.Ideal(nodes, shape.MostData)
	recodable := len(room.Now) >= ideal+pack.Spares
	third := len(room.Now) > ideal+pack.Spares && (shape.Third && room.Third() || s.givesThird(room))
	switch {
	case gaps > 0 && shape.Data+pack.Spares > nodes && recodable && (roomy || p.allowance == freeRoom):
		p.allowance = min(p.allowance, standInRoom) // A narrower code does not give the room back.
		if p.allowance == standInRoom && s.affordable() < pack.MaxSpares {
			data := min(nodes-pack.Spares, shape.Data)
			return p.recode(data, false, room), s.affordable() == pack.Spares && len(room.Now) >= data+pack.Spares
		}
		return p.recode(ideal, third, room), true
	case gaps > 0 && shape.Third && len(free) == 0:
		return s.closeGap(p, shape, size)
	case gaps > 0:
		p.targets = s.choose(shape, p.kept, free, s.gapsToFill(shape, p, gaps))
		return p, len(p.targets) > 0
	case shape.Data+spares < shape.Width():
		return p, false
	case worthWidening(shape.Data, ideal) && recodable && s.leavesRoom(p.recode(ideal, third, room), size):
		p.urgency = narrow
		return p.recode(ideal, third, room), true
	case worthWidening(shape.Data, ideal) && len(s.Where((*roster.Node).Expected)) > 0:
		return p, false // It can be done when the node is back. If nodes are full instead, moving shards makes room for it.
	case shape.Data > s.Layout.MostData():
		// The narrower code takes more space, which a site that is filling up needs more.
		p.urgency = bunched
		return p.recode(ideal, third, room), recodable && s.fullness(room.Now[len(room.Now)-1]) < roomyBelow
	}
	if moved, ok := s.unbunch(p, free); ok {
		return moved, true
	}
	if added, ok := s.addThird(p, shape, size, room, free); ok {
		return added, true
	}
	return s.rebalance(p, shape, size, free)
}

// choose returns up to count of the nodes, which have the emptiest first, to join the holders
// in kept. Among those that crowd no rack and are about as empty, each shape has favourites
// of its own. So a repair writes to many disks at once, and yet doesn't multiply the shapes.
func (s *assessment) choose(shape packtable.Shape, kept []uint64, nodes []*roster.Node, count int) (chosen []*roster.Node) {
	var seed uint64
	for _, id := range shape.Holders {
		seed = mix(seed ^ id)
	}
	for kept, nodes = slices.Clone(kept), slices.Clone(nodes); len(chosen) < count && len(nodes) > 0; {
		best := s.leastCrowding(kept, nodes)
		least := s.fullness(best[0])
		most := least + (aboutAsEmpty-1)*max(min(least, 1-least), 0) // Nearly full nodes must also have about as much room.
		best = slices.DeleteFunc(best, func(n *roster.Node) bool { return s.fullness(n) > most })
		next := slices.MinFunc(best, func(a, b *roster.Node) int { return cmp.Compare(mix(seed^a.ID), mix(seed^b.ID)) })
		chosen = append(chosen, next)
		kept = append(kept, next.ID)
		nodes = slices.DeleteFunc(nodes, func(n *roster.Node) bool { return n == next })
	}
	return chosen
}

// mix scrambles a number, in the same way on every node.
func mix(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }

// recode replaces all shards.
func (p plan) recode(data int, third bool, room stripe.Room) plan {
	p.data, p.third, p.kept = data, third, nil
	p.targets = domain.Spread(room.Now, p.width(), (*roster.Node).Place)
	return p
}

// worthWidening reports whether a wider code saves a tenth of the space, or
// nearly. A smaller gain would have the whole site rewritten for every new node.
func worthWidening(data, ideal int) bool {
	return 100*(ideal+pack.Spares)*data <= 91*(data+pack.Spares)*ideal
}

// rebalance moves one shard from the fullest holder to the emptiest free node,
// if they differ by a fifth. Every node is doing the same, so it limits the move
// to what cannot overshoot.
func (s *assessment) rebalance(p plan, shape packtable.Shape, size uint32, free []*roster.Node) (plan, bool) {
	if len(free) == 0 || shape.Data < min(stripe.DataShards(len(s.Nodes)), s.Layout.MostData()) && shape.MostData < pack.MaxData {
		return p, false // Small packs weigh nothing, and collection merges them.
	}
	from := slices.MaxFunc(p.kept, func(a, b uint64) int { return cmp.Compare(s.fullness(s.Node(a)), s.fullness(s.Node(b))) })
	excess := s.excess(p.kept)
	p.kept = slices.DeleteFunc(p.kept, func(id uint64) bool { return id == from })
	to := s.leastCrowding(p.kept, free)[0]
	if s.excess(p.kept, to.ID) > excess {
		return p, false
	}
	gap := 1 - s.fullness(to)/s.fullness(s.Node(from))
	p.urgency, p.targets = lopsided, []*roster.Node{to}
	p.limit = int(gap * float64(s.load[from]) / float64(size/uint32(shape.Data)+1) / float64(len(s.Nodes)))
	return p, gap > 0.2 && p.limit > 0
}

// layout returns the shards that a pack keeps under the plan, and the node to
// send each new one to. Real gaps are filled before shards that must move.
func (p plan) layout(site *assessment, old *packtable.Pack) ([]packtable.Shard, []*roster.Node) {
	shards, nodes := make([]packtable.Shard, p.width()), make([]*roster.Node, p.width())
	if p.data == old.Code().Data {
		copy(shards, old.Shards)
	}
	var gaps, movable []int
	for i, s := range shards {
		switch {
		case s.Bad || !site.present(site.Node(s.Node)) && !slices.Contains(p.kept, s.Node):
			gaps = append(gaps, i)
		case !slices.Contains(p.kept, s.Node):
			movable = append(movable, i)
		}
	}
	// Reads go to data shards, so each node gets its share of them.
	turn := int(old.Number % uint64(max(len(p.targets), 1)))
	targets := slices.Concat(p.targets[turn:], p.targets[:turn])
	for j, i := range append(gaps, movable...) {
		if j < len(targets) {
			nodes[i] = targets[j]
		}
	}
	return shards, nodes
}
