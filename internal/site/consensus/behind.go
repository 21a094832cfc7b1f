package consensus

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// An applier is behind from when its committed entries will take it longer than a limit, until they will take half as long.
// That goes by work and not by age: some node of a large site has always just stood still, and soon makes up for it.
// See journal/bulk-work.md.
const (
	followerBacklog = 200 * time.Millisecond
	// leaderBacklog is less, since every upload and commit of the site waits for the leader's applier.
	leaderBacklog = 50 * time.Millisecond
	// However cheap the entries seem, they count for the age of the oldest divided by ageFactor.
	ageFactor = 4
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

// exceed reports whether the entries after a position will take longer than limit.
func (c *entryCosts) exceed(limit time.Duration, requests []*pb.Message, applied Position) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range requests {
		for _, entry := range m.GetEntries() {
			if entry.GetIndex() <= applied {
				continue
			}
			cost, known := c.mean[classOf(entry)]
			if !known {
				cost = partCost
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
	behind := r.applies.waited()/ageFactor > limit || r.g.bulk.costs.exceed(limit, slices.Concat(r.applies.taken, r.applies.waiting), r.g.Applied())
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
