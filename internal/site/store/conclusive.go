package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// proof is what a Reader needs before it calls a chunk absent. Without it the read fails,
// since nobody knows: the chunk's disks may only be unmounted. The zero value is the strictest.
type proof uint8

const (
	// inNoPack: no pack has the chunk. So repair has given up any that had it, and the log says so.
	inNoPack proof = iota
	// nothingAway: no pack has the chunk, or it is beyond parity while nothing is away that could explain that.
	nothingAway
	// noProof: the nodes that answer have too little of the chunk, for whatever reason.
	noProof
)

// asking returns a Reader that shares the caches of rd, and needs a current state and that proof.
func (rd *Reader) asking(p proof) *Reader {
	other := *rd
	other.proof, other.current = p, true
	return &other
}

// ConclusiveReader is for restores, checks and audits, which report a missing chunk as lost.
// Its reads fail if the chunk may only be away.
type ConclusiveReader struct{ reader *Reader }

// Get is [Reader.Get] with that proof.
func (c ConclusiveReader) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return c.reader.Get(ctx, names)
}

// LendBlocks is [Reader.LendBlocks] with that proof.
func (c ConclusiveReader) LendBlocks(ctx context.Context, names []chunk.Name, raw bool, loan *buffer.Loan) ([][]byte, error) {
	return c.reader.LendBlocks(ctx, names, raw, loan)
}

// LendAnew is [Reader.LendAnew] with that proof.
func (c ConclusiveReader) LendAnew(ctx context.Context, names []chunk.Name, raw bool, loan *buffer.Loan) ([][]byte, error) {
	return c.reader.LendAnew(ctx, names, raw, loan)
}

// Nodes is [Reader.Nodes] with that proof.
func (c ConclusiveReader) Nodes() chunk.Source { return c.reader.Nodes() }

// FreshNodes is [Reader.FreshNodes] with that proof.
func (c ConclusiveReader) FreshNodes() chunk.Source { return c.reader.FreshNodes() }

// Have is [Locator.Have], but calls a chunk Absent only on the word of an index that has read every pack.
func (c ConclusiveReader) Have(ctx context.Context, names []chunk.Name, after consensus.Position) ([]Presence, error) {
	return c.reader.locator.have(ctx, names, after, c.reader.proof)
}
