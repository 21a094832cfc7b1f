package store

import (
	"context"
	"slices"
	"time"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/pack"
	"meshvault/internal/format/patch"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/wait"
)

// commandBatch bounds the packs that one command names.
const commandBatch = 1024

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
// order, or none if it has left the table. It reads only the trailer.
func (s *Store) Entries(ctx context.Context, n packtable.Number) (entries []pack.Entry, err error) {
	err = s.following(ctx, n, func(p *packtable.Pack) (err error) {
		entries, err = s.Stripes.Entries(ctx, p)
		return err
	})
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
// reserve, and its memory does not grow with packs.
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

// Fill returns the share of one of Rewrite's packs that p would take, given the size of its chunks.
func Fill(p *packtable.Pack, plain uint64) float64 {
	fill := max(float64(p.Size)/PackSize, float64(plain)/mostPlain)
	if p.Leans != nil {
		return max(fill, float64(p.Chunks)/packPatches)
	}
	return fill
}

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
	entries, err := r.store.Entries(ctx, n)
	if err != nil {
		return err
	}
	var names []chunk.Name
	for _, e := range entries {
		if !r.held[e.Name] && keep(e.Name) {
			names = append(names, e.Name)
		}
	}
	presence, err := r.store.Have(ctx, names, r.store.Group.Applied())
	if err != nil {
		return err
	}
	// A pack may expand ten thousand times, so it is read in parts.
	var part []chunk.Name
	var plain uint32
	for i, name := range names {
		if presence[i].State != Durable {
			part, plain = append(part, name), plain+presence[i].Size
		}
		if len(part) > 0 && (plain >= 2*PackSize || i == len(names)-1) {
			if err := r.copyChunks(ctx, part, p != nil && p.Leans != nil); err != nil {
				return err
			}
			part, plain = nil, 0
		}
	}
	return nil
}

// read returns those of the chunks that it finds. A patch stays one if its bases are Durable.
func (r *rewriter) read(ctx context.Context, names []chunk.Name, patches bool) ([]block.Block, error) {
	if !patches {
		encoded, err := r.store.blocksOf(ctx, names)
		if err != nil {
			return nil, err
		}
		return decodeEach(encoded)
	}
	chunks, err := r.store.read(ctx, names, reading{withBases: true})
	if err != nil {
		return nil, err
	}
	support, err := r.store.support(ctx, condense(slices.DeleteFunc(chunks, func(c *patch.Chunk) bool { return c == nil }), 0))
	return append(support.whole, support.patches...), err
}

func decodeEach(encoded [][]byte) (blocks []block.Block, err error) {
	blocks = make([]block.Block, len(encoded))
	for i := 0; i < len(encoded) && err == nil; i++ {
		blocks[i], err = block.Decode(encoded[i])
	}
	return blocks, err
}

func (r *rewriter) copyChunks(ctx context.Context, names []chunk.Name, patches bool) error {
	blocks, err := r.read(ctx, names, patches)
	if err != nil {
		return err
	}
	missing := map[chunk.Name]bool{}
	for _, name := range names {
		missing[name] = true
	}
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

// Drop removes those of the packs that were condemned at or before the given
// position, and returns the bytes that they took on all disks. It gives the nodes
// that are up some seconds to delete them. Their live chunks must be rewritten.
// A pack on which another still leans stays.
func (s *Store) Drop(ctx context.Context, packs []packtable.Number, condemned consensus.Position) (freed uint64, err error) {
	packs = slices.Sorted(slices.Values(packs))
	slices.Reverse(packs) // A pack must outlast the newer ones that lean on it.
	for part := range slices.Chunk(packs, commandBatch) {
		bytes, err := packtable.Drop.Propose(ctx, s.Group, &packtable.Sentence{Packs: part, Condemned: condemned})
		if err != nil {
			return freed, err
		}
		freed += *bytes
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for at := s.Group.Applied(); len(packs) > 0 && s.sweeping(at) && wait.Sleep(ctx, 10*time.Millisecond); {
		continue
	}
	return freed, nil
}

// sweeping reports whether a node that is up has yet to delete what was dropped up to at.
func (s *Store) sweeping(at consensus.Position) (busy bool) {
	s.Group.View(func(r kv.Reader, _ consensus.Position) {
		for _, n := range s.Roster.View().Nodes {
			for oldest := range packtable.Garbage(r, n.ID) {
				busy = busy || n.Up && oldest <= at
				break
			}
		}
	})
	return busy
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
