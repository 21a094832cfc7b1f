package packtable

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A lost disk has millions of shards, and recording them moves Summary.Disturbed for minutes on end.
// So the table also keeps whose shards those were, and work that does not rely on that node can pass.

// badShards tells the disturbances by bad shards from all others, as of the last bad shard.
type badShards struct {
	// Last is the position of that, and Other of the last disturbance before it that ByNode does not explain.
	Last, Other consensus.Position
	// ByNode has the last bad shard of each node that has had one since Other.
	ByNode []Mark
}

// noteBadShard must come before the entry moves Disturbed.
func (e *edit) noteBadShard(node uint64) {
	if kv.Format(e.tx) < 6 {
		return
	}
	b := loadBadShards(e.tx, e.Disturbed)
	b.Last = e.at
	b.ByNode = append(slices.DeleteFunc(b.ByNode, func(m Mark) bool { return m.Node == node }), Mark{Node: node, At: e.at})
	kv.Store(e.tx, key(kindBadShards), b)
}

func loadBadShards(r kv.Reader, disturbed consensus.Position) badShards {
	if b, _ := kv.Load[badShards](r, key(kindBadShards)); b.Last == disturbed {
		return b
	}
	return badShards{Other: disturbed}
}

// DisturbedWithout is Summary.Disturbed, but for the bad shards of some nodes.
func DisturbedWithout(r kv.Reader, nodes []uint64) consensus.Position {
	disturbed := Summarize(r).Disturbed
	if len(nodes) == 0 {
		return disturbed
	}
	b := loadBadShards(r, disturbed)
	last := b.Other
	for _, m := range b.ByNode {
		if !slices.Contains(nodes, m.Node) {
			last = max(last, m.At)
		}
	}
	return last
}

// NodesWithBadShards returns nodes that have recorded a bad shard after a position. It lacks those from before the last disturbance of another kind.
func NodesWithBadShards(r kv.Reader, after consensus.Position) (nodes []uint64) {
	for _, m := range loadBadShards(r, Summarize(r).Disturbed).ByNode {
		if m.At > after {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}
