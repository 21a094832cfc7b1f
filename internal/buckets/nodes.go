package buckets

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// nodeBytes is how much of a seal's manifest is gathered before it is stored.
const nodeBytes = 8 << 20

// nodes reads and stores the manifest nodes of one seal. It implements tree.Nodes.
type nodes struct {
	chunk.Source
	store *Store
	ctx   context.Context
	// key is the seal's.
	key   record.Key
	owner string
	// frees says that deleted objects keep their room until the seal is stored, and that it may borrow room for that.
	frees bool
	// pinned keeps collection from what has been stored.
	pinned *content.Held

	waiting []chunk.Chunk
	like    map[chunk.Name][]chunk.Name
	size    int
}

func (s *Store) newNodes(ctx context.Context, id bucket.ID) *nodes {
	return &nodes{Source: s.Chunks.Lenient.Nodes(), store: s, ctx: ctx, key: record.NewKey(), owner: id.Owner, like: map[chunk.Name][]chunk.Name{}}
}

func (n *nodes) close() {
	if n.pinned != nil {
		n.pinned.Release()
	}
}

func (n *nodes) Emit(node manifest.Node) error {
	if _, repeated := n.like[node.Name]; repeated || node.Held {
		return nil
	}
	n.waiting, n.like[node.Name], n.size = append(n.waiting, node.Chunk), node.Like, n.size+len(node.Data)
	if n.size < nodeBytes {
		return nil
	}
	return n.Flush(n.ctx)
}

func (n *nodes) Flush(ctx context.Context) error {
	if len(n.waiting) == 0 {
		return nil
	}
	if n.pinned == nil {
		n.pinned = n.store.content.Open(content.Ref{})
	}
	chunks := n.store.Chunks
	var blocks []block.Block
	chunks.CPU.Compute(cpu.Local, n.size, func() {
		for one := range slices.Chunk(n.waiting, 1) { // A read of one key must expand the whole block of its leaf.
			blocks = append(blocks, block.Build(one)...)
		}
	})
	blocks = n.store.Replicator.Offer(ctx, n.owner, n.key, blocks, n.like)
	n.waiting, n.like, n.size = nil, map[chunk.Name][]chunk.Name{}, 0
	err := chunks.Writer.Write(ctx, blocks)
	switch {
	case rpc.CodeOf(err) != rpc.Full:
		return err
	case n.frees: // A delete frees nothing until it is sealed.
		return chunks.Writer.WriteFreeing(ctx, blocks)
	}
	return chunks.Writer.WriteReserved(ctx, blocks)
}
