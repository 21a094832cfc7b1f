package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// walkCache is the memory of one walk for the nodes that came with those that it asked for.
// Those of collection are few at a time, and have provenCache.
const walkCache, provenCache = 16 << 20, 64 << 20

// Nodes returns Get behind a bounded cache, for manifest nodes. That a node is
// cached proves nothing about its being stored.
func (rd *Reader) Nodes() chunk.Source { return cachedNodes{rd.nodes, rd} }

// FreshNodes is like Nodes, but begins with nothing. So each node that it returns was in a pack after this call.
func (rd *Reader) FreshNodes() chunk.Source { return cachedNodes{newNodeCache(walkCache), rd} }

// ProvenNodes is FreshNodes for reads on whose word data is freed, which can't be taken back. A node is
// absent only if no pack has it. A read fails if it may only be away, or repair does not soon give up its pack.
func (rc *Reclaimer) ProvenNodes() *ProvenNodes {
	return &ProvenNodes{cachedNodes{newNodeCache(provenCache), rc.reader.asking(inNoPack)}}
}

// ProvenNodes is a source of manifest nodes that also says where they lie.
type ProvenNodes struct{ fresh cachedNodes }

// Get implements chunk.Source.
func (p *ProvenNodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return p.fresh.Get(ctx, names)
}

// Holds reports whether a node has been read lately, or has come with one that was.
func (p *ProvenNodes) Holds(name chunk.Name) bool {
	p.fresh.mu.Lock()
	defer p.fresh.mu.Unlock()
	_, held := p.fresh.held.Get(name)
	return held
}

// BlockPlace is where a block begins.
type BlockPlace struct {
	Pack   packtable.Number
	Offset uint32
}

// Blocks returns for each node a block that has it, or zero if it finds none at once.
func (p *ProvenNodes) Blocks(ctx context.Context, names []chunk.Name) ([]BlockPlace, error) {
	found, err := p.fresh.reader.locator.locateAny(ctx, names, false, noProof)
	if err != nil {
		return nil, err
	}
	blocks := make([]BlockPlace, len(names))
	for i, copies := range found.copies {
		for _, c := range copies {
			if found.packs[c.Pack] != nil {
				blocks[i] = BlockPlace{c.Pack, c.Frame.Offset}
				break
			}
		}
	}
	return blocks, nil
}
