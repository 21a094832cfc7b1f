package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

// LendAnew is LendBlocks for blocks that depend only on the names. Stored blocks show, by their
// order and encoding, whether the reader's own upload was the first of each chunk.
func (rd *Reader) LendAnew(ctx context.Context, names []chunk.Name, raw bool, loan *buffer.Loan) ([][]byte, error) {
	names, _ = distinct(names)
	found, err := rd.get(ctx, names, reading{sampled: true, loan: loan})
	if err != nil {
		return nil, err
	}
	var chunks []chunk.Chunk
	size := 0
	for i, data := range found {
		if data != nil {
			chunks, size = append(chunks, chunk.Chunk{Name: names[i], Data: data}), size+len(data)
		}
	}
	if raw || size == 0 {
		return block.Encodings(block.BuildRaw(chunks, loan)), nil
	}
	runs := slices.Collect(slices.Chunk(chunks, 64))
	encoded := make([][][]byte, len(runs))
	err = rd.cpu.InParallel(cpu.Local, len(runs), size, func(i int) error {
		encoded[i] = block.Encodings(block.BuildQuick(runs[i]))
		return nil
	})
	return slices.Concat(encoded...), err
}
