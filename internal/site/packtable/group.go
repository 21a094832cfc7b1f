package packtable

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// leastShard is the size under which a shard costs more in files, fsyncs and
// calls than coding wider saves in space.
const leastShard = 32 << 10

// MostData returns the most data shards that a pack of this size is worth.
func MostData(size uint32) int {
	return int(min(max(miniature.Enlarge(uint64(size))/leastShard, 1), pack.MaxData))
}

// Shape is all that decides how exposed a pack is and what repair it needs.
// Packs are placed by one pattern, and repaired shape by shape, so a site has few
// shapes however many packs it has. Health is judged by them.
type Shape struct {
	_ struct{} `cbor:",toarray"`
	// Data is the number of data shards, and MostData what the size is worth.
	Data, MostData int
	// Holders are the nodes with a good shard, in ascending order.
	Holders []uint64
	// Third says that the packs are to have three parity shards.
	Third bool
}

// Width returns the number of shards that the packs have when they lack none.
func (s Shape) Width() int { return pack.Width(s.Data, s.Third) }

// Shape returns the pack's shape.
func (p *Pack) Shape() Shape {
	shape := Shape{Data: p.Code().Data, MostData: MostData(p.Size), Third: p.Third}
	for _, s := range p.Shards {
		if s.Node != 0 && !s.Bad {
			shape.Holders = append(shape.Holders, s.Node)
		}
	}
	slices.Sort(shape.Holders)
	return shape
}

func (s Shape) key(kind byte) []byte {
	data := byte(s.Data)
	if s.Third {
		data |= 0x80
	}
	k := append(key(kind), data, byte(s.MostData), byte(len(s.Holders)))
	for _, node := range s.Holders {
		k = binary.BigEndian.AppendUint64(k, node)
	}
	return k
}

// Group counts the packs of one shape. No group is empty.
type Group struct {
	_            struct{} `cbor:",toarray"`
	Shape        Shape
	Packs, Bytes uint64
}

// Groups returns every group.
func Groups(r kv.Reader) (groups []Group) {
	for _, value := range kv.Prefix(r, key(kindGroup)) {
		groups = append(groups, kv.Decode[Group](value))
	}
	return groups
}

// WithShape yields the numbers above n of the packs of one shape, in order.
func WithShape(r kv.Reader, shape Shape, n Number) iter.Seq[Number] {
	return func(yield func(Number) bool) {
		for k := range r.Scan(binary.BigEndian.AppendUint64(shape.key(kindMember), n+1), kv.PrefixEnd(shape.key(kindMember))) {
			if !yield(lastNumber(k)) {
				return
			}
		}
	}
}

// String returns a key that only this shape has.
func (s Shape) String() string { return string(s.key(kindGroup)) }

// enter writes p's row and counts it in its group.
func (e *edit) enter(p *Pack) {
	e.store(p)
	shape := p.Shape()
	g, ok := kv.Load[Group](e.tx, shape.key(kindGroup))
	if !ok {
		e.Regrouped = e.at
	}
	kv.Store(e.tx, shape.key(kindGroup), Group{Shape: shape, Packs: g.Packs + 1, Bytes: g.Bytes + uint64(p.Size)})
	e.tx.Set(binary.BigEndian.AppendUint64(shape.key(kindMember), p.Number), nil)
}

// leave undoes enter.
func (e *edit) leave(p *Pack) {
	e.tx.Delete(key(kindPack, p.Number))
	shape := p.Shape()
	if g, _ := kv.Load[Group](e.tx, shape.key(kindGroup)); g.Packs > 1 {
		kv.Store(e.tx, shape.key(kindGroup), Group{Shape: shape, Packs: g.Packs - 1, Bytes: g.Bytes - uint64(p.Size)})
	} else {
		e.tx.Delete(shape.key(kindGroup))
		e.Regrouped = e.at
	}
	e.tx.Delete(binary.BigEndian.AppendUint64(shape.key(kindMember), p.Number))
}
