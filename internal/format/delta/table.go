package delta

import (
	"encoding/binary"
	"math/bits"
)

// window is how many bytes are hashed to find a match.
const window = 16

// table finds places in the bases by a hash of window bytes. The hash's high bits choose a slot, which
// has a place and a tag of its other bits. Most probes end at the tags, which fit the processor's cache.
type table struct {
	tags   []byte
	places []uint32
	shift  uint
}

// reset empties the table, and gives it more than that many slots.
func (t *table) reset(slots int) {
	width := bits.Len(uint(slots | 1))
	t.shift = uint(64 - width)
	if cap(t.tags) < 1<<width {
		t.tags, t.places = make([]byte, 1<<width), make([]uint32, 1<<width)
	}
	t.tags = t.tags[:1<<width]
	clear(t.tags)
}

// add enters the places of data that are so far apart. data begins at start.
func (t *table) add(data []byte, start, stride int) {
	tags, places, shift := t.tags, t.places, t.shift&63
	for i := 0; i+window <= len(data); i += stride {
		h := hash(data[i : i+window])
		tags[h>>shift], places[h>>shift] = tag(h), uint32(start+i)
	}
}

func (t *table) has(hash uint64) bool { return t.tags[hash>>(t.shift&63)] == tag(hash) }

func (t *table) place(hash uint64) int { return int(t.places[hash>>(t.shift&63)]) }

// tag is never zero, which marks an empty slot.
func tag(hash uint64) byte { return byte(hash>>24) | 1 }

func hash(b []byte) uint64 {
	hi, lo := bits.Mul64(binary.LittleEndian.Uint64(b)^0x9e3779b97f4a7c15, binary.LittleEndian.Uint64(b[8:])^0xc2b2ae3d27d4eb4f)
	return (hi ^ lo) * 0xff51afd7ed558ccd
}
