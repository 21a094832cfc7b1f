package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// commandBatch bounds the packs that one command names.
const commandBatch = 1024

// ErrGone says that a pack has left the table.
var ErrGone = rpc.Errorf(rpc.Conflict, "the pack has left the table")

// Packs returns up to limit packs that are numbered above after, in order.
func (s *Store) Packs(after packtable.Number, limit int) (packs []*packtable.Pack) {
	s.Group.View(func(r kv.Reader, _ consensus.Position) { packs = packtable.Page(packtable.After(r, after), limit) })
	return packs
}

// Pack returns pack n as it is now, or nil if it is not in the table.
func (s *Store) Pack(n packtable.Number) (p *packtable.Pack) {
	s.Group.View(func(r kv.Reader, _ consensus.Position) { p = packtable.Get(r, n) })
	return p
}

// following runs read on a pack, and again if it fails because repair has moved
// the pack meanwhile. A pack that has left the table has nothing to read.
func (s *Store) following(ctx context.Context, n packtable.Number, read func(*packtable.Pack) error) error {
	for p := s.Pack(n); p != nil; {
		err := read(p)
		if err == nil {
			return nil
		}
		if _, err := s.Group.Barrier(ctx); err != nil {
			return err
		}
		tried := p.Layout
		if p = s.Pack(n); p != nil && p.Layout == tried {
			return err
		}
	}
	return nil
}

// Entries returns the names, sizes and frames of the chunks in pack n, in its
// order, or ErrGone. It reads only the trailer.
func (s *Store) Entries(ctx context.Context, n packtable.Number) (entries []pack.Entry, err error) {
	err = s.following(ctx, n, func(p *packtable.Pack) (err error) {
		entries, err = s.Stripes.Entries(ctx, p)
		return err
	})
	if err == nil && len(entries) == 0 {
		return nil, ErrGone
	}
	return entries, err
}

// Condemn makes the chunks in packs Weak, so that nothing new is built on them.
// It returns a position at which all of them were condemned.
func (s *Store) Condemn(ctx context.Context, packs []packtable.Number) (at consensus.Position, err error) {
	for part := range slices.Chunk(packs, commandBatch) {
		position, err := packtable.Condemn.Propose(ctx, s.Group, &part)
		if err != nil {
			return 0, err
		}
		at = *position
	}
	return at, nil
}

// Pardon undoes the condemnation of those packs that were condemned at or before
// the given position.
func (s *Store) Pardon(ctx context.Context, packs []packtable.Number, condemned consensus.Position) error {
	for part := range slices.Chunk(packs, commandBatch) {
		if _, err := packtable.Pardon.Propose(ctx, s.Group, &packtable.Sentence{Packs: part, Condemned: condemned}); err != nil {
			return err
		}
	}
	return nil
}

// Rewrite makes Durable every chunk of the condemned packs that keep accepts.
// It copies those that are not Durable elsewhere, once each and in order, into
// full packs, and returns the bytes of those before coding. It may use the disks'
// reserve, and its memory does not grow with packs. A pack that has left the table is an error.
func (s *Store) Rewrite(ctx context.Context, packs []packtable.Number, keep func(chunk.Name) bool) (written uint64, err error) {
	r := rewriter{store: s, held: map[chunk.Name]bool{}}
	for _, n := range packs {
		if err := r.copyFrom(ctx, n, keep); err != nil {
			return r.written, err
		}
	}
	err = r.flush(ctx)
	return r.written, err
}

// mostPlain bounds what Rewrite puts in one pack, as it is before compression.
const mostPlain = 4 * PackSize

// rewriter fills one pack at a time.
type rewriter struct {
	store  *Store
	blocks []block.Block
	// size is what blocks take in a pack, and plain what they take in memory.
	size, plain int
	// held is the chunks in blocks.
	held    map[chunk.Name]bool
	written uint64
}

func (r *rewriter) copyFrom(ctx context.Context, n packtable.Number, keep func(chunk.Name) bool) error {
	p := r.store.Pack(n)
	if p == nil {
		return ErrGone
	}
	entries, err := r.store.Entries(ctx, n)
	if err != nil {
		return err
	}
	var kept []pack.Entry
	seen := map[chunk.Name]bool{}
	for _, e := range entries {
		if !r.held[e.Name] && !seen[e.Name] && keep(e.Name) {
			kept = append(kept, e)
			seen[e.Name] = true
		}
	}
	presence, err := r.store.Have(ctx, namesIn(kept), r.store.Group.Applied())
	if err != nil {
		return err
	}
	var wanted []pack.Entry
	for i, e := range kept {
		if presence[i].State != Durable {
			wanted = append(wanted, e)
		}
	}
	unwanted := map[pack.Range]int{} // how many chunks of each frame stay behind
	for _, e := range entries {
		unwanted[e.Frame]++
	}
	for _, e := range wanted {
		unwanted[e.Frame]--
	}
	// A pack may expand ten thousand times, so it is read in parts.
	for len(wanted) > 0 {
		n, plain := 0, uint32(0)
		for ; n < len(wanted) && (plain < 2*PackSize || wanted[n].Frame == wanted[n-1].Frame); n++ {
			plain += wanted[n].Size
		}
		var blocks []block.Block
		if p.Leans != nil {
			blocks, err = r.readPatches(ctx, namesIn(wanted[:n]))
		} else {
			blocks, err = r.readBlocks(ctx, wanted[:n], unwanted)
		}
		if err == nil {
			err = r.addInOrder(ctx, blocks, namesIn(wanted[:n]))
		}
		if err != nil {
			return err
		}
		wanted = wanted[n:]
	}
	return nil
}

func namesIn(entries []pack.Entry) []chunk.Name {
	names := make([]chunk.Name, len(entries))
	for i, e := range entries {
		names[i] = e.Name
	}
	return names
}

// readBlocks returns those of the chunks that it finds. A block that is wanted whole
// stays as it is, and the remnants of neighbouring blocks are compressed together.
func (r *rewriter) readBlocks(ctx context.Context, wanted []pack.Entry, unwanted map[pack.Range]int) ([]block.Block, error) {
	var intact, remnants []chunk.Name
	var runs []int // for each remnant, how many intact chunks come before it
	for _, e := range wanted {
		if unwanted[e.Frame] == 0 {
			intact = append(intact, e.Name)
		} else {
			remnants = append(remnants, e.Name)
			runs = append(runs, len(intact))
		}
	}
	encoded, err := r.store.blocksOf(ctx, intact)
	if err != nil {
		return nil, err
	}
	blocks, err := decodeEach(encoded)
	if err != nil {
		return nil, err
	}
	found, err := r.store.read(ctx, remnants, reading{})
	var run []chunk.Chunk
	for i, c := range found {
		if c != nil {
			run = append(run, c.Chunk)
		}
		if i == len(found)-1 || runs[i+1] != runs[i] {
			blocks = append(blocks, block.Build(run)...)
			run = nil
		}
	}
	return blocks, err
}

// readPatches returns those of the chunks that it finds. A patch stays one if its bases are Durable.
func (r *rewriter) readPatches(ctx context.Context, names []chunk.Name) ([]block.Block, error) {
	chunks, err := r.store.read(ctx, names, reading{withBases: true})
	if err != nil {
		return nil, err
	}
	support, err := r.store.support(ctx, condense(chunks))
	return append(support.whole, support.patches...), err
}

func decodeEach(encoded [][]byte) (blocks []block.Block, err error) {
	blocks = make([]block.Block, len(encoded))
	for i := 0; i < len(encoded) && err == nil; i++ {
		blocks[i], err = block.Decode(encoded[i])
	}
	return blocks, err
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
	if r.size+pack.MaxSealedSize(b) > PackSize || r.plain > mostPlain {
		if err := r.flush(ctx); err != nil {
			return err
		}
	}
	r.blocks, r.size, r.plain = append(r.blocks, b), r.size+pack.MaxSealedSize(b), r.plain+b.Size()
	for _, c := range b.Chunks {
		r.held[c.Name] = true
	}
	return nil
}

func (r *rewriter) flush(ctx context.Context) error {
	if err := r.store.WriteReserved(ctx, r.blocks); err != nil {
		return err
	}
	r.blocks, r.size, r.plain, r.written = nil, 0, 0, r.written+uint64(r.size)
	clear(r.held)
	return nil
}

// Damage returns the packs that have lost chunks since the last audit. Those
// chunks are Absent now, so an audit finds them by asking Have about each snapshot.
func (s *Store) Damage() (damage []packtable.Damage) {
	s.Group.View(func(r kv.Reader, _ consensus.Position) { damage = slices.Collect(packtable.Damaged(r)) })
	return damage
}

// Audited records that no listed snapshot depends on damage declared at or
// before the given position.
func (s *Store) Audited(ctx context.Context, at consensus.Position) error {
	_, err := packtable.Audited.Propose(ctx, s.Group, &at)
	return err
}
