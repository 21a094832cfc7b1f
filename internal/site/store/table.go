package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// Table reads the site's pack table and the packs' trailers, and keeps account of the damage that awaits an audit.
type Table struct {
	ages    ages
	group   *consensus.Group
	stripes *stripe.Stripes
	log     *slog.Logger
}

// Summary returns the pack table's totals.
func (tb *Table) Summary() (summary packtable.Summary) {
	tb.group.View(func(r kv.Reader, _ consensus.Position) { summary = packtable.Summarize(r) })
	return summary
}

// ErrGone says that a pack has left the table.
var ErrGone = rpc.Errorf(rpc.Conflict, "the pack has left the table")

// Packs returns up to limit packs that are numbered above after, in order.
func (tb *Table) Packs(after packtable.Number, limit int) (packs []*packtable.Pack) {
	tb.group.View(func(r kv.Reader, _ consensus.Position) { packs = packtable.Page(packtable.After(r, after), limit) })
	return packs
}

// Pack returns pack n as it is now, or nil if it is not in the table.
func (tb *Table) Pack(n packtable.Number) (p *packtable.Pack) {
	tb.group.View(func(r kv.Reader, _ consensus.Position) { p = packtable.Get(r, n) })
	return p
}

// following runs read on a pack, and again if it fails because repair has moved
// the pack meanwhile. A pack that has left the table has nothing to read.
func (tb *Table) following(ctx context.Context, n packtable.Number, read func(*packtable.Pack) error) error {
	for p := tb.Pack(n); p != nil; {
		err := read(p)
		if err == nil {
			return nil
		}
		if _, err := tb.group.Barrier(ctx); err != nil {
			return err
		}
		tried := p.Layout
		if p = tb.Pack(n); p != nil && p.Layout == tried {
			return err
		}
	}
	return nil
}

// Entries returns the names, sizes and frames of the chunks in pack n, in its
// order, or ErrGone. It reads only the trailer.
func (tb *Table) Entries(ctx context.Context, n packtable.Number) (entries []pack.Entry, err error) {
	err = tb.following(ctx, n, func(p *packtable.Pack) (err error) {
		entries, err = tb.stripes.Entries(ctx, p)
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
func (tb *Table) Contents(ctx context.Context, numbers []packtable.Number) ([]Contents, error) {
	var packs []*packtable.Pack
	tb.group.Look(func(r kv.Reader) {
		for _, n := range numbers {
			if p := packtable.Get(r, n); p != nil {
				packs = append(packs, p)
			}
		}
	})
	trailers := make([][]pack.Entry, len(packs))
	_ = tb.stripes.Trailers(ctx, packs, func(i int, entries []pack.Entry) error { // Those that fail are tried again below.
		trailers[i] = entries
		return nil
	})
	var all []Contents
	for i, p := range packs {
		var err error
		if trailers[i] == nil {
			trailers[i], err = tb.Entries(ctx, p.Number)
		}
		if err == nil {
			all = append(all, Contents{p, trailers[i]})
		} else if !errors.Is(err, stripe.ErrLost) && !errors.Is(err, ErrGone) {
			return nil, err
		}
	}
	return all, nil
}

// Damage returns the packs that have lost chunks since the last audit. Those
// chunks are Absent now, so an audit finds them by asking Have about each snapshot.
func (tb *Table) Damage() (damage []packtable.Damage) {
	tb.group.View(func(r kv.Reader, _ consensus.Position) { damage = slices.Collect(packtable.Damaged(r)) })
	return damage
}

// Audited records that no listed snapshot depends on damage declared at or
// before the given position.
func (tb *Table) Audited(ctx context.Context, at consensus.Position) error {
	_, err := packtable.Audited.Propose(ctx, tb.group, &at)
	return err
}
