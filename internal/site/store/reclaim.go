package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// commandBatch bounds the packs that one command names.
const commandBatch = 1024

// Reclaimer takes collection's steps on packs: it condemns them, copies their live chunks, and drops them.
type Reclaimer struct {
	group   *consensus.Group
	client  *rpc.Client
	roster  *roster.Roster
	table   *Table
	health  *Health
	locator *Locator
	reader  *Reader
	writer  *Writer
}

// Condemn makes the chunks in packs Weak, so that nothing new is built on them.
// It returns a position at which all of them were condemned.
func (rc *Reclaimer) Condemn(ctx context.Context, packs []packtable.Number) (at consensus.Position, err error) {
	for part := range slices.Chunk(packs, commandBatch) {
		position, err := packtable.Condemn.Propose(ctx, rc.group, &part)
		if err != nil {
			return 0, err
		}
		at = *position
	}
	return at, nil
}

// Pardon undoes the condemnation of those packs that were condemned at or before
// the given position.
func (rc *Reclaimer) Pardon(ctx context.Context, packs []packtable.Number, condemned consensus.Position) error {
	for part := range slices.Chunk(packs, commandBatch) {
		if _, err := packtable.Pardon.Propose(ctx, rc.group, &packtable.Sentence{Packs: part, Condemned: condemned}); err != nil {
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
