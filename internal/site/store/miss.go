package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

type expectedKey struct{}

// Expecting returns the context for reads of a listed snapshot, whose tree has that
// root. A read under it that misses a chunk records the miss in the site's log before
// it returns. The gate then trusts no base until the snapshot has been audited.
func Expecting(ctx context.Context, root chunk.Name) context.Context {
	return context.WithValue(ctx, expectedKey{}, root)
}

// noteMiss is for a read that has not found a chunk. The audit will look for the proof.
func (tb *Table) noteMiss(ctx context.Context) {
	if root, _ := ctx.Value(expectedKey{}).(chunk.Name); !root.IsZero() {
		_ = tb.ReportMiss(ctx, root) // The next read would miss it again.
	}
}

// ReportMiss records that a tree lacks a chunk. The zero root stands for any tree.
func (tb *Table) ReportMiss(ctx context.Context, root chunk.Name) error {
	var known bool
	tb.group.Look(func(r kv.Reader) { known = packtable.HasMiss(r, root) })
	if known {
		return nil
	}
	tb.log.Error("a read has missed a chunk of a listed snapshot; the site will audit it", "root", root.String())
	_, err := packtable.Miss.Propose(ctx, tb.group, &root)
	return err
}
