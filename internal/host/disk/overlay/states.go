package overlay

import (
	"bytes"
	"iter"
	"slices"
)

// state says where a block's bytes are. The values are part of the format.
type state byte

const (
	inBase state = iota
	written
	zeroed
)

const (
	blockSize = 4096
	// A page holds the states of pageBlocks blocks, in two bits each, from the lowest up.
	pageSize, pageBlocks = 4096, 4 * 4096
)

type page [pageSize]byte

// states has the state of every block.
type states struct {
	// pages are nil where all blocks are inBase.
	pages []*page
	// dirty has the numbers of those that differ from the file.
	dirty map[int64]bool
}

func (s *states) of(block int64) state {
	p := s.pages[block/pageBlocks]
	if p == nil {
		return inBase
	}
	return state(p[block%pageBlocks/4] >> (block % 4 * 2) & 3)
}

// set changes the blocks that hold any of the bytes between two offsets.
func (s *states) set(from, to int64, next state) {
	for block := from / blockSize; block*blockSize < to; block++ {
		if old, n := s.of(block), block/pageBlocks; old != next {
			if s.pages[n] == nil {
				s.pages[n] = new(page)
			}
			s.pages[n][block%pageBlocks/4] ^= byte(old^next) << (block % 4 * 2)
			s.dirty[n] = true
		}
	}
}

// takeDirty returns copies of the dirty pages, by their numbers, and takes them for clean.
func (s *states) takeDirty() map[int64]*page {
	copies := make(map[int64]*page, len(s.dirty))
	for n := range s.dirty {
		copies[n] = new(*s.pages[n])
	}
	clear(s.dirty)
	return copies
}

// stretch is the bytes from one offset up to another, which have one state.
type stretch struct {
	from, to int64
	state    state
}

// between yields the stretches that exactly cover the bytes between two offsets.
func (s *states) between(from, to int64) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		for at := from; at < to; {
			first := s.of(at / blockSize)
			next := at/blockSize + 1
			for next*blockSize < to && s.of(next) == first {
				next++
			}
			if !yield(stretch{at, min(next*blockSize, to), first}) {
				return
			}
			at = next * blockSize
		}
	}
}

var zeroBlock [blockSize]byte

// byContent divides the blocks at an offset into those that are all zeros, and the written ones.
func byContent(blocks []byte, offset int64) (list []stretch) {
	for block := range slices.Chunk(blocks, blockSize) {
		next := written
		if bytes.Equal(block, zeroBlock[:len(block)]) {
			next = zeroed
		}
		if len(list) == 0 || list[len(list)-1].state != next {
			list = append(list, stretch{from: offset, state: next})
		}
		offset += int64(len(block))
		list[len(list)-1].to = offset
	}
	return list
}
