package store

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const (
	// leastPatched is the smallest chunk that is stored as a patch. Smaller ones
	// compress well together, and would each cost a reader a seek.
	leastPatched = 32 << 10
	// WorthAPack is the bytes of chunks whose compression costs what one more pack does.
	WorthAPack = 512 << 10
	// applyBatch is how many patches' bases are read at once.
	applyBatch = MaxRead / (patch.MaxBases * patch.MaxBaseSize)
)

var errBaseLost = fmt.Errorf("a patch's base is %w", stripe.ErrLost)

// Condenser encodes, for Write, chunks that were made from those that GetBases
// returned: as patches where that pays, and otherwise as blocks. The zero value is empty.
type Condenser struct {
	patches   []block.Block
	all, rest []chunk.Chunk
	// patched is the bytes that patches stand for.
	patched int
}

// Add takes a chunk. It is quickest just after the chunk was made.
func (d *Condenser) Add(c *patch.Chunk) {
	d.all = append(d.all, c.Chunk)
	if len(c.Data) >= leastPatched && !manifest.LooksLikeNode(c.Data) {
		if b, ok := c.Encode(); ok {
			d.patches = append(d.patches, b)
			d.patched += len(c.Data)
			return
		}
	}
	d.rest = append(d.rest, c.Chunk)
}

// Blocks returns all that was added.
func (d *Condenser) Blocks() []block.Block { return d.blocks(WorthAPack) }

// blocks has no patch unless they stand for at least that many bytes.
func (d *Condenser) blocks(least int) []block.Block {
	if d.patched < least {
		return block.BuildQuick(d.all)
	}
	return append(block.BuildQuick(d.rest), d.patches...)
}

// condense encodes chunks as patches wherever that pays, however few those are. It passes over a nil one.
func condense(chunks []*patch.Chunk) []block.Block {
	var d Condenser
	for _, c := range chunks {
		if c != nil {
			d.Add(c)
		}
	}
	return d.blocks(0)
}

// parsePatches returns the patches, and all their bases in order.
func parsePatches(encoded [][]byte) (patches []*patch.Patch, bases []chunk.Name, err error) {
	for _, e := range encoded {
		p, err := patch.Parse(e)
		if err != nil {
			return nil, nil, err
		}
		patches = append(patches, p)
		bases = append(bases, p.Bases...)
	}
	return patches, bases, nil
}

// apply returns the chunk that each patch makes, or nil if read finds a base lost for certain.
func (rd *Reader) apply(encoded [][]byte, how reading, read func(bases []chunk.Name) ([]*patch.Chunk, error)) ([]*patch.Chunk, error) {
	patches, names, err := parsePatches(encoded)
	if err != nil {
		return nil, err
	}
	found, err := read(names)
	if err != nil {
		return nil, err
	}
	bases, chunks := make([][]*patch.Chunk, len(patches)), make([]*patch.Chunk, len(patches))
	for i, p := range patches {
		bases[i], found = found[:len(p.Bases)], found[len(p.Bases):]
	}
	return chunks, rd.cpu.InParallel(how.from, len(patches), len(patches)*leastPatched, func(i int) (err error) {
		if !slices.Contains(bases[i], nil) {
			chunks[i], err = patches[i].Apply(bases[i], how.loan)
		}
		return err
	})
}

// support is what may be written of some blocks and patches.
type support struct {
	// patches are those whose bases are all Durable, and whole holds the rest.
	patches, whole []block.Block
}

func (w *Writer) support(ctx context.Context, blocks []block.Block) (sup support, err error) {
	var given []block.Block
	for _, b := range blocks {
		if patch.Is(b.Encoded) {
			given = append(given, b)
		} else {
			sup.whole = append(sup.whole, b)
		}
	}
	supported, _, err := w.dependencies(ctx, block.Encodings(given))
	if err != nil {
		return support{}, err
	}
	var loose []chunk.Chunk
	for i, b := range given {
		if supported[i] {
			sup.patches = append(sup.patches, b)
		} else {
			loose = append(loose, b.Chunks...)
		}
	}
	sup.whole = append(sup.whole, block.BuildQuick(loose)...)
	return sup, nil
}

// dependencies says which patches have all their bases Durable, and in which packs.
func (w *Writer) dependencies(ctx context.Context, encoded [][]byte) (supported []bool, dependencies []packtable.Dependency, err error) {
	patches, names, err := parsePatches(encoded)
	if err != nil {
		return nil, nil, err
	}
	homes, err := w.locator.homes(ctx, names)
	if err != nil {
		return nil, nil, err
	}
	supported = make([]bool, len(patches))
	copied := map[packtable.Number]uint32{}
	for i, p := range patches {
		own := homes[:len(p.Bases)]
		homes = homes[len(own):]
		if supported[i] = !slices.Contains(own, 0); supported[i] {
			for j, home := range own {
				copied[home] += uint32(p.Shares[j])
			}
		}
	}
	for _, n := range slices.Sorted(maps.Keys(copied)) {
		dependencies = append(dependencies, packtable.Dependency{Pack: n, Bytes: copied[n]})
	}
	return supported, dependencies, nil
}

// keepSupported returns the patches that a pack can take now. The bases of the
// others have been condemned or weakened since they were staged, so it stores those whole.
func (w *Writer) keepSupported(ctx context.Context, patches []pack.Block, how shard.Handling) (kept []pack.Block, dependencies []packtable.Dependency, err error) {
	var all, loose [][]byte
	for _, b := range patches {
		all = append(all, b.Encoded)
	}
	supported, dependencies, err := w.dependencies(ctx, all)
	if err != nil {
		return nil, nil, err
	}
	for i, b := range patches {
		if supported[i] {
			kept = append(kept, b)
		} else {
			loose = append(loose, b.Encoded)
		}
	}
	for some := range slices.Chunk(loose, applyBatch) {
		if err := w.writeApplied(ctx, some, how); err != nil {
			return nil, nil, err
		}
	}
	return kept, dependencies, nil
}

func (w *Writer) writeApplied(ctx context.Context, patches [][]byte, how shard.Handling) error {
	made, err := w.reader.apply(patches, reading{from: cpu.Remote}, func(bases []chunk.Name) ([]*patch.Chunk, error) {
		return w.reader.read(ctx, bases, reading{whole: true, from: cpu.Remote})
	})
	if err != nil {
		return err
	}
	var chunks []chunk.Chunk
	for _, c := range made {
		if c == nil {
			return rpc.Errorf(rpc.NotFound, "the base of a patch went before the patch was stored")
		}
		chunks = append(chunks, c.Chunk)
	}
	for _, run := range w.split(block.BuildQuick(chunks)) {
		if err := w.writePack(ctx, pack.DescribeAll(run), how); err != nil {
			return err
		}
	}
	return nil
}
