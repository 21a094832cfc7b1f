package packtable

import (
	"fmt"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/cursor"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func (e *edit) store(p *Pack) { e.tx.Set(key(kindPack, p.Number), encodeRow(p)) }

func encodeRow(p *Pack) []byte {
	row := kv.Encode(p)
	if len(p.Dependencies) > 0 {
		row = append(row, kv.Encode(p.Dependencies)...)
	}
	return row
}

func decodeRow(row []byte) *Pack {
	p := new(Pack)
	p.read(row)
	return p
}

// read reverses encodeRow, and reuses p.Shards. As in kv.Decode, a row that does not decode is a bug.
func (p *Pack) read(row []byte) {
	const fieldsWithThird = 10
	c := cursor.New(row)
	fields := c.Array()
	c.Require(fields == fieldsWithThird || fields == fieldsWithThird-1)
	p.Number = c.Uint64()
	c.Bytes(p.ID[:])
	p.Size, p.Trailer, p.Chunks = c.Uint32(), c.Uint32(), c.Uint32()
	if p.Shards = p.Shards[:0]; !c.Null() {
		count := c.Array()
		p.Shards = slices.Grow(p.Shards, count)[:count]
	}
	for i := range p.Shards {
		c.Fields(4)
		p.Shards[i] = Shard{Node: c.Uint64(), Stamp: c.Uint64(), Nonce: c.Uint32(), Bad: c.Bool()}
	}
	p.Layout, p.Added, p.Condemned = c.Uint32(), c.Uint64(), c.Uint64()
	p.Third = fields == fieldsWithThird && c.Bool()
	if p.Dependencies = nil; c.More() {
		p.Dependencies = make([]Dependency, c.Array())
	}
	for i := range p.Dependencies {
		c.Fields(2)
		p.Dependencies[i] = Dependency{Pack: c.Uint64(), Bytes: c.Uint32()}
	}
	if err := c.Err(); err != nil {
		panic(fmt.Errorf("decode the row of pack %d: %w", p.Number, err))
	}
}

// Glance yields the packs numbered above after and up to last, in order. Each is valid only until the next.
func Glance(r kv.Reader, after, last Number) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		var p Pack
		for _, row := range r.Scan(key(kindPack, after+1), key(kindPack, last+1)) {
			if p.read(row); !yield(&p) {
				return
			}
		}
	}
}
