package replicate

import (
	"maps"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// The old version of a smallEdit shares a block with dozens of other files, which every site would have to expand.
	smallEdit = 16 << 10
	// No link keeps up once a node has shortQueue bytes that no site has asked for.
	shortQueue = 4 << 20
)

// worthwhileHints leaves out those of small files while the links are fast and keep up. Their deltas
// then cost more than they save (journal/ingest.md). Old manifest nodes are read at the gate in any case.
func (r *Replicator) worthwhileHints(blocks []block.Block, like map[chunk.Name][]chunk.Name) map[chunk.Name][]chunk.Name {
	if r.peerIsLinkBound() || r.bodies.waiting() >= shortQueue || r.wantedSegment() < segmentSize {
		return like
	}
	like = maps.Clone(like)
	for _, b := range blocks {
		for _, c := range b.Chunks {
			if len(c.Data) <= smallEdit && !manifest.LooksLikeNode(c.Data) {
				delete(like, c.Name)
			}
		}
	}
	return like
}
