package repair

import (
	"context"
	"math"

	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// mostInTransit is more than the moves of all nodes put on one node before the shards that they replace are freed.
const mostInTransit = 2 << 30

// transitRoom returns what moves may take of the fullest of some nodes. A move stores its
// new shards before the old ones go, and must leave room for a backup's pack meanwhile.
func (s *assessment) transitRoom(nodes ...*roster.Node) int64 {
	least := int64(math.MaxInt64)
	for _, n := range nodes {
		least = min(least, n.Report.Space.Free)
	}
	return least - shard.FileSize(stripe.RoomFor(s.View, store.PackSize, false).Shard)
}

// shardSize returns what a pack of some size takes on each target.
func (p plan) shardSize(size uint32) int64 { return shard.FileSize(size / uint32(p.data)) }

// leavesRoom reports whether the site still takes backups while one pack of that size moves.
func (s *assessment) leavesRoom(p plan, size uint32) bool {
	return p.shardSize(size) <= s.transitRoom(p.targets...)
}

// tight reports whether some backlogs are moves that can wait, and could take over half of a node's room if all nodes made them at once.
func (s *assessment) tight(backlogs []*backlog) bool {
	if backlogs[0].urgency < bunched {
		return false
	}
	due := map[*roster.Node]int64{}
	for _, b := range backlogs {
		for _, n := range b.targets {
			due[n] += int64(b.packs) * b.shardSize(b.size)
		}
	}
	for n, bytes := range due {
		if min(bytes, mostInTransit) > s.transitRoom(n)/2 {
			return true
		}
	}
	return false
}

// workTightly is work for the one node that makes tight moves. It does those that fit in
// half of the room, or the first, and returns when the room of their old shards is free.
func (r *Repair) workTightly(ctx context.Context, s *assessment, tasks []*task) (more bool) {
	var taken int64
	for i, t := range tasks {
		if p := r.store.Table.Pack(t.number); p != nil {
			taken += t.shardSize(p.Size)
		}
		if i > 0 && taken > s.transitRoom(t.targets...)/2 {
			tasks = tasks[:i]
			break
		}
	}
	if more = r.work(ctx, s, tasks); more {
		r.flight.drain()
		r.store.Reclaimer.FreeDropped(ctx)
		r.store.Roster.Refresh(ctx)
	}
	return more
}
