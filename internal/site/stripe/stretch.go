package stripe

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// StretchPacks is how many consecutive packs make a stretch. They were written
// at about the same time, so each disk has their shards side by side.
const StretchPacks = 8

// StretchOf returns the number of a pack's stretch.
func StretchOf(n packtable.Number) uint64 { return n / StretchPacks }

// backlogs is until when each node has said that its spindles will be busy.
type backlogs struct {
	mu    sync.Mutex
	until map[uint64]time.Time
}

func (b *backlogs) note(node uint64, backlog time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.until == nil {
		b.until = map[uint64]time.Time{}
	}
	b.until[node] = time.Now().Add(backlog)
}

// of returns what is left of the backlog of each shard's node.
func (b *backlogs) of(shards []packtable.Shard) (left []time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	for _, held := range shards {
		left = append(left, max(b.until[held.Node].Sub(now), 0))
	}
	return left
}

// rankedForStretch is ranked for reading all of a pack, which leaves out the nodes with the longest backlogs.
// The packs of a stretch begin together and so leave out the same nodes, and the others read without gaps.
// Among equals, the next stretch leaves out the next.
func (s *Stripes) rankedForStretch(v *roster.View, p *packtable.Pack) []int {
	turn := func(i int) uint64 {
		return (uint64(slices.Index(v.Nodes, v.Node(p.Shards[i].Node))) + StretchOf(p.Number)) % uint64(len(v.Nodes))
	}
	backlog := s.backlogs.of(p.Shards)
	return slices.SortedFunc(slices.Values(s.ranked(v, p)), func(a, b int) int {
		return cmp.Or(cmp.Compare(s.rank(v, p.Shards[a]), s.rank(v, p.Shards[b])), cmp.Compare(backlog[a], backlog[b]), cmp.Compare(turn(a), turn(b)))
	})
}
