package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const (
	// MaxRead is the most plain bytes that one Get or GetBlocks returns.
	MaxRead = 128 << 20
	// readStep bounds the frames in memory, which may be far larger than the
	// chunks that are wanted from them.
	readStep = 32 << 20
)

// Reader reads chunks from whichever nodes hold them.
type Reader struct {
	group    *consensus.Group
	roster   *roster.Roster
	stripes  *stripe.Stripes
	cpu      *cpu.Scheduler
	activity *Activity
	table    *Table
	health   *Health
	locator  *Locator

	nodes *nodeCache
	proof proof
	// current says that the node must catch up with its site before it calls a chunk absent.
	current bool
}

// Get implements chunk.Source. It is exact as of this node's applied position,
// and reads condemned packs too. A chunk is nil if no pack has it, or if the nodes have too
// little of it. Nodes that cannot be reached cause an error instead. See also ConclusiveReader.
func (rd *Reader) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return rd.get(ctx, names, reading{})
}

// Lend is Get for a stretch of a file, whose bytes are valid until loan ends.
func (rd *Reader) Lend(ctx context.Context, names []chunk.Name, loan *buffer.Loan) ([][]byte, error) {
	return rd.get(ctx, names, reading{loan: loan})
}

func (rd *Reader) get(ctx context.Context, names []chunk.Name, how reading) ([][]byte, error) {
	rd.activity.noteBusy()
	chunks, err := rd.read(ctx, names, how)
	if err != nil {
		return nil, err
	}
	found := make([][]byte, len(names))
	for i, c := range chunks {
		if c != nil {
			found[i] = c.Data
		}
	}
	return found, nil
}

// GetBases is Get for chunks from which others are about to be made. One that is
// stored as a patch comes with its own bases. Their bytes are valid until loan ends.
func (rd *Reader) GetBases(ctx context.Context, from cpu.Origin, names []chunk.Name, loan *buffer.Loan) ([]*patch.Chunk, error) {
	rd.activity.noteBusy()
	return rd.read(keeper.Exactly(ctx), names, reading{withBases: true, from: from, loan: loan})
}

// GetBasesUnhashed is GetBases for a delta that another site made from hashed bases, and whose result
// will be checked against its name. That check covers every byte that is used of them.
func (rd *Reader) GetBasesUnhashed(ctx context.Context, names []chunk.Name, loan *buffer.Loan) ([]*patch.Chunk, error) {
	rd.activity.noteBusy()
	return rd.read(keeper.Exactly(ctx), names, reading{withBases: true, unhashed: true, from: cpu.Remote, loan: loan})
}

// reading says how chunks are to be read.
type reading struct {
	// whole passes over patches, and withBases keeps what a patch was made from.
	whole, withBases bool
	// sampled lets chunks be found in each other's blocks, without the index.
	sampled bool
	// unhashed takes the index's word for the names of file data in an authenticated frame.
	unhashed bool
	// raw leaves uncompressed what must be encoded anew.
	raw bool
	// beside, if set, is shown the other chunks of the blocks that are expanded for only some.
	beside func([]byte)
	// lone, if set, gets the chunks that lie alone.
	lone loneBases
	// from is the origin of the backup that the read serves.
	from cpu.Origin
	loan *buffer.Loan
}

// ranked returns the reading for a context. Upkeep waits for a processor behind the site's own hosts, as other sites' backups do.
func (how reading) ranked(ctx context.Context) reading {
	if keeper.IsBackground(ctx) {
		how.from = cpu.Remote
	}
	return how
}

func (rd *Reader) read(ctx context.Context, names []chunk.Name, how reading) ([]*patch.Chunk, error) {
	how = how.ranked(ctx)
	unique, places := distinct(names)
	read := make([]patch.Chunk, len(unique))
	err := rd.fetch(ctx, unique, how, func(frames []*frame) error {
		how.lone.note(rd.roster.View(), frames, unique)
		return rd.cpu.InParallel(how.from, len(frames), plainSize(frames), func(i int) error {
			f := frames[i]
			chunks, err := f.chunks(unique, how)
			for j, c := range chunks {
				read[f.wants[j].name].Chunk = c
				if how.withBases && f.patched != nil {
					read[f.wants[j].name] = *f.patched
				}
				rd.nodes.consider(c) // A node that was a delta's base is about to be compared at the gate.
			}
			f.patched = nil // Its bases may take several times the memory of what is returned.
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	found := make([]*patch.Chunk, len(names))
	for i, name := range names {
		if c := &read[places[name]]; c.Data != nil {
			found[i] = c
		}
	}
	return found, nil
}

// distinct returns each name once, and where in that list it is.
func distinct(names []chunk.Name) ([]chunk.Name, map[chunk.Name]int) {
	unique, places := make([]chunk.Name, 0, len(names)), make(map[chunk.Name]int, len(names))
	for _, name := range names {
		if _, seen := places[name]; !seen {
			places[name] = len(unique)
			unique = append(unique, name)
		}
	}
	return unique, places
}

// GetBlocks returns encoded blocks that hold those of the chunks that Get would
// find, each once, and no other chunk. A block that is wanted whole is returned
// as it was stored, and is not even decompressed.
func (rd *Reader) GetBlocks(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return rd.LendBlocks(ctx, names, false, nil)
}

// LendBlocks is GetBlocks for blocks that are valid until loan ends. If raw, the chunks that
// must be encoded anew are not compressed, which would take longer than a LAN does.
func (rd *Reader) LendBlocks(ctx context.Context, names []chunk.Name, raw bool, loan *buffer.Loan) ([][]byte, error) {
	rd.activity.noteBusy()
	return rd.blocks(ctx, names, reading{sampled: true, raw: raw, loan: loan})
}

func (rd *Reader) blocksOf(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return rd.blocks(ctx, names, reading{sampled: true})
}

func (rd *Reader) blocks(ctx context.Context, names []chunk.Name, how reading) (encoded [][]byte, err error) {
	how = how.ranked(ctx)
	names, _ = distinct(names)
	err = rd.fetch(ctx, names, how, func(frames []*frame) error {
		var partial []*frame
		for _, f := range frames {
			if count, _, err := block.Measure(f.encoded); err == nil && count == len(f.wants) {
				encoded = append(encoded, f.encoded)
			} else {
				partial = append(partial, f)
			}
		}
		reencoded, err := rd.reencode(partial, names, how)
		encoded = append(encoded, reencoded...)
		return err
	})
	return encoded, err
}

// reencode encodes the wanted chunks of frames that hold others too. Remnants of
// several blocks compress better together than each alone.
func (rd *Reader) reencode(frames []*frame, names []chunk.Name, how reading) ([][]byte, error) {
	runs := slices.Collect(slices.Chunk(frames, 8))
	reencoded := make([][][]byte, len(runs))
	err := rd.cpu.InParallel(how.from, len(runs), plainSize(frames), func(i int) error {
		var loose []chunk.Chunk
		build := block.Build
		for _, f := range runs[i] {
			chunks, err := f.chunks(names, how)
			if f.patched != nil {
				build, f.patched = block.BuildQuick, nil
			}
			if err != nil {
				return err
			}
			loose = append(loose, chunks...)
		}
		if how.raw {
			reencoded[i] = block.Encodings(block.BuildRaw(loose, how.loan))
		} else {
			reencoded[i] = block.Encodings(build(loose))
		}
		return nil
	})
	return slices.Concat(reencoded...), err
}

// want is a requested name, by its position in the request, and the copy to read.
type want struct {
	name int
	index.Location
}

// frame is a block that has been read, and the wants that it meets.
type frame struct {
	pack    *packtable.Pack
	encoded []byte
	wants   []want
	company
	// patched is the chunk that encoded makes, if that is a patch.
	patched *patch.Chunk
	// parts are the block's chunks and sums their hashes, if adopt has needed those.
	parts [][]byte
	sums  []chunk.Name
}

// accepts reports whether data is the chunk of that name and size. A manifest node is always hashed, since it will be cached.
func (how reading) accepts(data []byte, name chunk.Name, size uint32) bool {
	return how.unhashed && len(data) == int(size) && !manifest.LooksLikeNode(data) || chunk.Sum(data) == name
}

// chunks returns the checked chunk for each want.
func (f *frame) chunks(names []chunk.Name, how reading) (_ []chunk.Chunk, err error) {
	if c := f.patched; c != nil && len(f.wants) == 1 && c.Name == names[f.wants[0].name] {
		return []chunk.Chunk{c.Chunk}, nil
	}
	parts, holds := f.parts, func(w want) bool { return f.sums[w.Ordinal] == names[w.name] }
	if parts == nil {
		if parts, err = block.Expand(f.encoded, how.loan); err != nil {
			return nil, err
		}
		holds = func(w want) bool { return how.accepts(parts[w.Ordinal], names[w.name], w.Size) }
	}
	chunks := make([]chunk.Chunk, len(f.wants))
	for i, w := range f.wants {
		if int(w.Ordinal) >= len(parts) || !holds(w) {
			return nil, fmt.Errorf("pack %d doesn't hold chunk %s where the index says", w.Pack, names[w.name])
		}
		chunks[i] = chunk.Chunk{Name: names[w.name], Data: parts[w.Ordinal]}
		if 2*len(f.wants) <= len(parts) { // A few chunks must not pin a whole block's memory.
			chunks[i].Data = slices.Clone(chunks[i].Data)
		}
	}
	if how.beside != nil && len(f.wants) < len(parts) {
		wanted := make([]bool, len(parts))
		for _, w := range f.wants {
			wanted[w.Ordinal] = true
		}
		for i, part := range parts {
			if !wanted[i] {
				how.beside(part)
			}
		}
	}
	return chunks, nil
}

// plainSize returns the size of the chunks that are wanted of frames.
func plainSize(frames []*frame) (bytes int) {
	for _, f := range frames {
		for _, w := range f.wants {
			bytes += int(w.Size)
		}
	}
	return bytes
}
