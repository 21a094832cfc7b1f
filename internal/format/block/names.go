package block

import "github.com/meshvault/meshvault/internal/format/chunk"

// Names returns the names of the blocks' chunks, in order.
func Names(blocks []Block) []chunk.Name {
	names := make([]chunk.Name, 0, len(blocks))
	for _, b := range blocks {
		for _, c := range b.Chunks {
			names = append(names, c.Name)
		}
	}
	return names
}

// Size returns the plain bytes of the block's chunks.
func (b Block) Size() (plain int) {
	for _, c := range b.Chunks {
		plain += len(c.Data)
	}
	return plain
}
