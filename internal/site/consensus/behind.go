package consensus

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// An applier is behind from when the costly entries that wait for it will take longer than a limit, until they will take half as long.
// That goes by work and not by age: some node of a large site has always just stood still, and soon makes up for it.
// See journal/bulk-work.md.
const (
	followerBacklog = 200 * time.Millisecond
	// leaderBacklog is less, since every upload and commit of the site waits for the leader's applier.
	leaderBacklog = 50 * time.Millisecond
	// An applier for which any entry has waited longestWait is behind too, so that bulk work does not make its node lag.
	longestWait = maxLag / 4
)

// entryClass is a kind of command, and the bits in the length of its entry.
type entryClass struct {
	kind string
	size int
}

func classOf(entry *pb.Entry) entryClass {
	e, _ := openEnvelope(entry) // An entry that has no envelope has no kind.
	return entryClass{e.kind, bits.Len(uint(len(entry.GetData())))}
}

// entryCosts has the time that this node has lately taken to apply an entry of each class.
type entryCosts struct {
	mu   sync.Mutex
	mean map[entryClass]time.Duration
}

// note takes an entry's time. One during which the machine stood still counts for at most four times the mean.
func (c *entryCosts) note(entry *pb.Entry, took time.Duration) {
	class := classOf(entry)
	c.mu.Lock()
	defer c.mu.Unlock()
	mean := c.mean[class]
	if mean == 0 {
		mean = min(took, mostPartCost)
	}
	if c.mean == nil {
		c.mean = map[entryClass]time.Duration{}
	}
	c.mean[class] = mean + (min(took, 4*mean)-mean)/4
}

// exceed reports whether the costly entries after a position will take longer than limit.
func (c *entryCosts) exceed(limit time.Duration, requests []*pb.Message, after Position) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range requests {
		for _, entry := range m.GetEntries() {
			if entry.GetIndex() <= after {
				continue
			}
			cost, known := c.mean[classOf(entry)]
			if !known {
				cost = partCost
			}
			if cost < costly {
				continue
			}
			if limit -= cost; limit < 0 {
				return true
			}
		}
	}
	return false
}

// noteBacklog works out whether this node's applier is behind, and has the other nodes told if that has changed.
func (r *replica) noteBacklog() {
	limit := followerBacklog
	if r.lead.Load() == r.id {
		limit = leaderBacklog
	}
	if r.behind.Load() {
		limit /= 2
	}
	underWay := r.g.Applied() + 1
	behind := r.applies.waited() > longestWait || r.g.bulk.costs.exceed(limit, slices.Concat(r.applies.taken, r.applies.waiting), underWay)
	if r.behind.Swap(behind) != behind {
		r.g.role.fire()
	}
}

// anyBehind reports whether the applier of a current node is behind. One that lags is given no work, so nobody waits for it.
func (g *Group) anyBehind() bool {
	if r := g.replica(); r != nil && r.behind.Load() {
		return true
	}
	return slices.ContainsFunc(g.membership().Members, func(m Member) bool {
		h, answers := g.peers.at(m.Addr)
		return answers && h.Stage.Behind && g.IsCurrent(m)
	})
}
