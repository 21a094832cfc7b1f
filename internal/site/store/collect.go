package store

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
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

// Contents is a pack with what its trailer says.
type Contents struct {
	*packtable.Pack
	Entries []pack.Entry
}

// Contents reads the trailers of many packs in few calls. It leaves out those that have
// left the table, and those whose trailers are lost, which are for repair to salvage.
func (s *Store) Contents(ctx context.Context, numbers []packtable.Number) ([]Contents, error) {
	var packs []*packtable.Pack
	s.Group.Look(func(r kv.Reader) {
		for _, n := range numbers {
			if p := packtable.Get(r, n); p != nil {
				packs = append(packs, p)
			}
		}
	})
	trailers := make([][]pack.Entry, len(packs))
	_ = s.Stripes.Trailers(ctx, packs, func(i int, entries []pack.Entry) error { // Those that fail are tried again below.
		trailers[i] = entries
		return nil
	})
	var all []Contents
	for i, p := range packs {
		var err error
		if trailers[i] == nil {
			trailers[i], err = s.Entries(ctx, p.Number)
		}
		if err == nil {
			all = append(all, Contents{p, trailers[i]})
		} else if !errors.Is(err, stripe.ErrLost) && !errors.Is(err, ErrGone) {
			return nil, err
		}
	}
	return all, nil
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

func namesIn(entries []pack.Entry) []chunk.Name {
	names := make([]chunk.Name, len(entries))
	for i, e := range entries {
		names[i] = e.Name
	}
	return names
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
