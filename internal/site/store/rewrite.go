package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// rewriteStep is the plain bytes that Rewrite reads at once. A pack may expand ten thousand times.
	rewriteStep = 2 * PackSize
	// mostPlain bounds what Rewrite puts in one pack, as it is before compression.
	mostPlain = 4 * PackSize
)

// Rewrite makes Durable every chunk of the condemned packs that keep accepts.
// It copies those that are not Durable elsewhere, once each and in order, into
// full packs, and returns the bytes of those before coding. It may use the disks'
// reserve. Before each step it tells pace how many plain bytes it is about to copy.
// Its round trips follow those bytes, however many packs they lie in.
func (rc *Reclaimer) Rewrite(ctx context.Context, packs []Contents, keep func(chunk.Name) bool, pace func(bytes int)) (written uint64, err error) {
	moves, err := rc.planMoves(ctx, packs, keep)
	r := rewriter{reader: rc.reader, writer: rc.writer}
	for len(moves) > 0 && err == nil {
		n, plain := 0, 0
		for ; n < len(moves) && (plain < rewriteStep || moves[n].frame == moves[n-1].frame); n++ {
			plain += int(moves[n].size)
		}
		pace(plain)
		err = r.copy(ctx, moves[:n])
		moves = moves[n:]
	}
	if err == nil {
		err = r.flush(ctx)
	}
	return r.written, err
}

// move is a chunk that has to be copied.
type move struct {
	name  chunk.Name
	size  uint32
	frame *sourceFrame
}

// sourceFrame is a frame that chunks are copied from.
type sourceFrame struct {
	patch bool
	// left is how many of its chunks stay behind.
	left int
}

func (rc *Reclaimer) planMoves(ctx context.Context, packs []Contents, keep func(chunk.Name) bool) ([]move, error) {
	var kept []move
	seen := map[chunk.Name]bool{}
	for _, p := range packs {
		var frame *sourceFrame
		for i, e := range p.Entries {
			if i == 0 || e.Frame != p.Entries[i-1].Frame {
				frame = &sourceFrame{patch: p.Dependencies != nil}
			}
			frame.left++
			if !seen[e.Name] && keep(e.Name) {
				seen[e.Name] = true
				kept = append(kept, move{e.Name, e.Size, frame})
			}
		}
	}
	presence, err := rc.locator.Have(ctx, namesOfMoves(kept), rc.group.Applied())
	if err != nil {
		return nil, err
	}
	var moves []move
	for i, m := range kept {
		if presence[i].State != Durable {
			m.frame.left--
			moves = append(moves, m)
		}
	}
	return moves, nil
}

func namesOfMoves(moves []move) []chunk.Name {
	names := make([]chunk.Name, len(moves))
	for i, m := range moves {
		names[i] = m.name
	}
	return names
}

// rewriter fills one pack at a time.
type rewriter struct {
	reader *Reader
	writer *Writer
	blocks []block.Block
	// load is what blocks take in a pack, and plain what they take in memory.
	load    load
	plain   int
	written uint64
}

// copy keeps a block as it is if all its chunks move, and a patch if its bases are Durable.
func (r *rewriter) copy(ctx context.Context, moves []move) error {
	var patches, intact []chunk.Name
	var remnants [][]chunk.Name // in runs that no intact block divides
	for i, m := range moves {
		switch {
		case m.frame.patch:
			patches = append(patches, m.name)
		case m.frame.left == 0:
			intact = append(intact, m.name)
		case len(remnants) > 0 && moves[i-1].frame.left > 0:
			remnants[len(remnants)-1] = append(remnants[len(remnants)-1], m.name)
		default:
			remnants = append(remnants, []chunk.Name{m.name})
		}
	}
	whole, err := r.readIntact(ctx, intact)
	if err != nil {
		return err
	}
	joined, err := r.readRemnants(ctx, remnants)
	if err != nil {
		return err
	}
	patched, err := r.readPatches(ctx, patches)
	if err != nil {
		return err
	}
	return r.addInOrder(ctx, slices.Concat(whole, joined, patched), namesOfMoves(moves))
}

func (r *rewriter) readIntact(ctx context.Context, names []chunk.Name) ([]block.Block, error) {
	encoded, err := r.reader.blocksOf(ctx, names)
	if err != nil {
		return nil, err
	}
	return decodeEach(encoded)
}

func decodeEach(encoded [][]byte) (blocks []block.Block, err error) {
	blocks = make([]block.Block, len(encoded))
	for i := 0; i < len(encoded) && err == nil; i++ {
		blocks[i], err = block.Decode(encoded[i])
	}
	return blocks, err
}

// readRemnants compresses together the chunks that it finds of each run.
func (r *rewriter) readRemnants(ctx context.Context, runs [][]chunk.Name) (blocks []block.Block, err error) {
	found, err := r.reader.read(ctx, slices.Concat(runs...), reading{})
	if err != nil {
		return nil, err
	}
	for _, run := range runs {
		var chunks []chunk.Chunk
		for _, c := range found[:len(run)] {
			if c != nil {
				chunks = append(chunks, c.Chunk)
			}
		}
		blocks = append(blocks, block.Build(chunks)...)
		found = found[len(run):]
	}
	return blocks, nil
}

func (r *rewriter) readPatches(ctx context.Context, names []chunk.Name) ([]block.Block, error) {
	chunks, err := r.reader.read(ctx, names, reading{withBases: true})
	if err != nil {
		return nil, err
	}
	support, err := r.writer.support(ctx, condense(chunks))
	return append(support.whole, support.patches...), err
}

// addInOrder adds blocks, which must hold all of names, in the order of those. That keeps a file's chunks together.
func (r *rewriter) addInOrder(ctx context.Context, blocks []block.Block, names []chunk.Name) error {
	missing := map[chunk.Name]int{} // with their places among names
	for i, name := range names {
		missing[name] = i
	}
	slices.SortStableFunc(blocks, func(a, b block.Block) int { return missing[a.Chunks[0].Name] - missing[b.Chunks[0].Name] })
	for _, b := range blocks {
		if err := r.add(ctx, b); err != nil {
			return err
		}
		for _, c := range b.Chunks {
			delete(missing, c.Name)
		}
	}
	for name := range missing {
		// Dropping its pack now would hide the loss from the audit of damage.
		return rpc.Errorf(rpc.Unavailable, "live chunk %s can't be read; its pack must be repaired or salvaged first", name)
	}
	return nil
}

func (r *rewriter) add(ctx context.Context, b block.Block) error {
	for r.plain > mostPlain || !r.load.add(load{size: pack.MaxSealedSize(b), chunks: len(b.Chunks)}, r.writer.packSize) {
		if err := r.flush(ctx); err != nil {
			return err
		}
	}
	r.blocks, r.plain = append(r.blocks, b), r.plain+b.Size()
	return nil
}

func (r *rewriter) flush(ctx context.Context) error {
	if err := r.writer.WriteReserved(ctx, r.blocks); err != nil {
		return err
	}
	r.blocks, r.load, r.plain, r.written = nil, load{}, 0, r.written+uint64(r.load.size)
	return nil
}
