// Package changes records in a site's state when each object was last changed, so that the log can refuse a late request.
//
// Objects share a fixed number of slots, which bounds the state. An object may therefore seem changed when it is not.
// That costs a request one more round trip to its caller, and is never wrong.
package changes

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
)

// Format is the first in which a site records changes.
const Format version.Format = 6

const (
	positionKey = "mp" // the present position
	slotPrefix  = "mo" // + slot: the position to which its last change led
)

// Slot stands for an object. The upper half is its kind, so the objects of a busy kind never delay those of another.
type Slot uint32

// SlotsOf returns the slots of some objects, each once.
func SlotsOf(objects ...rpc.Object) []Slot {
	slots := make([]Slot, len(objects))
	for i, o := range objects {
		slots[i] = Slot(crc32.ChecksumIEEE([]byte(o.Kind))<<16 | crc32.ChecksumIEEE([]byte(o.Name))>>16)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

func (s Slot) key() []byte { return binary.BigEndian.AppendUint32([]byte(slotPrefix), uint32(s)) }

// Position rises with each change, and is never zero.
func Position(r kv.Reader) uint64 {
	position, _ := kv.Load[uint64](r, []byte(positionKey))
	return max(position, 1)
}

// Note records a change of some objects, if the site has the Format for that.
func Note(tx kv.Tx, slots []Slot) {
	if len(slots) == 0 || kv.Format(tx) < Format {
		return
	}
	position := Position(tx) + 1
	kv.Store(tx, []byte(positionKey), position)
	for _, s := range slots {
		kv.Store(tx, s.key(), position)
	}
}

// Since reports whether any of some objects may have changed since a position.
// One that the site has not reached is from before a rollback, and proves nothing.
func Since(r kv.Reader, slots []Slot, seen uint64) bool {
	return seen > Position(r) || slices.ContainsFunc(slots, func(s Slot) bool {
		last, _ := kv.Load[uint64](r, s.key())
		return last > seen
	})
}
