package pack

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// Spares is how many parity shards every pack has, and so how many of its shards may be lost.
	Spares = 2
	// MaxSpares counts the third parity shard too, which a pack may have or not.
	MaxSpares = 3
	// MaxData is the most data shards that a pack is cut into.
	MaxData = 8
)

// Code says how a pack is cut into shards. Data shard i is the i'th stretch of
// the pack, the last padded with zeros, so most blocks lie in one shard. Two or three
// Reed-Solomon shards follow. With one data shard they are plain copies.
//
// No shard depends on how many follow it, so a stored pack can be given a third.
type Code struct {
	// Size is the length of the pack.
	Size uint32
	// Data is the number of data shards, from 1 to MaxData.
	Data int
}

// coders holds one immutable coder for each number of data shards and of parity shards.
var coders = sync.OnceValue(func() (all [MaxData + 1][MaxSpares + 1]reedsolomon.Encoder) {
	for data := 1; data <= MaxData; data++ {
		for parity := Spares; parity <= MaxSpares; parity++ {
			// The arguments are valid. Callers bring their own parallelism.
			all[data][parity], _ = reedsolomon.New(data, parity, reedsolomon.WithMaxGoroutines(1))
		}
	}
	return all
})

// Width returns the number of shards of a pack, with or without a third parity shard.
func Width(data int, third bool) int {
	if third {
		return data + MaxSpares
	}
	return data + Spares
}

// Width returns the most shards that the pack can have.
func (c Code) Width() int { return c.Data + MaxSpares }

// ShardSize returns the length of every shard.
func (c Code) ShardSize() uint32 { return (c.Size + uint32(c.Data) - 1) / uint32(c.Data) }

// Room returns the capacity that lets Encode work without allocating.
func (c Code) Room(width int) int {
	if c.Data == 1 {
		return int(c.Size)
	}
	return int(c.ShardSize()) * width
}

// Encode returns a pack's shards, of which there are width. They share its memory, and use the
// capacity beyond its end.
func (c Code) Encode(pack []byte, width int) [][]byte {
	if c.Data == 1 {
		return slices.Repeat([][]byte{pack}, width)
	}
	size := int(c.ShardSize())
	all := slices.Grow(pack, c.Room(width)-len(pack))[:c.Room(width)]
	clear(all[len(pack) : size*c.Data])
	shards := slices.Collect(slices.Chunk(all, size))
	_ = coders()[c.Data][width-c.Data].Encode(shards) // It fails only on shards of unequal size.
	return shards
}

// Reconstruct fills in the nil elements of shards that want names, from any Data
// others. The code works byte by byte, so the elements may be any stretches of
// the shards, as long as they are the same stretches of each. The
// element of a third parity shard may be left out.
func (c Code) Reconstruct(shards [][]byte, want ...int) error {
	required := make([]bool, len(shards))
	for _, i := range want {
		required[i] = true
	}
	if err := coders()[c.Data][len(shards)-c.Data].ReconstructSome(shards, required); err != nil {
		return fmt.Errorf("rebuild a shard: %w", err)
	}
	return nil
}

// Locate yields, in order, the data shards that hold r and its range in each.
func (c Code) Locate(r Range) iter.Seq2[int, Range] {
	return func(yield func(int, Range) bool) {
		size := c.ShardSize()
		for at := r.Offset; at < r.End(); {
			part := Range{Offset: at % size, Length: min(size-at%size, r.End()-at)}
			if !yield(int(at/size), part) {
				return
			}
			at += part.Length
		}
	}
}
