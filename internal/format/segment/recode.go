package segment

import (
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
)

// contents is what a body holds, before its streams are compressed.
type contents struct {
	bases, sizes    []int
	steps, literals []byte
	opened          archive.Opened
	blocks          [][]byte
}

// marshal returns the body.
func (w *workspace) marshal(c *contents, effort Effort) []byte {
	head := binary.AppendUvarint(append(w.head[:0], version, byte(effort)), uint64(len(c.bases)))
	for _, entry := range c.bases {
		head = binary.AppendUvarint(head, uint64(entry))
	}
	head = binary.AppendUvarint(head, uint64(len(c.sizes)))
	for _, size := range c.sizes {
		head = binary.AppendUvarint(head, uint64(size))
	}
	for _, plain := range [][]byte{c.steps, c.literals, c.opened.Head, c.opened.Steps, c.opened.Literals} {
		head = w.appendStream(head, plain, effort)
	}
	w.head = head
	return slices.Concat(append([][]byte{head}, c.blocks...)...)
}

// Compressible returns how many of the body's bytes more effort could make fewer.
func (b *Body) Compressible() int {
	size := 0
	for _, s := range b.streams {
		if len(s.stored) < s.plain-s.plain/16 {
			size += len(s.stored)
		}
	}
	for encoded := range b.eachBlock {
		if compressed(encoded) {
			size += len(encoded)
		}
	}
	return size
}

// EachNew shows the compressible bytes that the body spells out, since its bases lack them. It needs no base.
func (b *Body) EachNew(show func([]byte)) error {
	var loan buffer.Loan
	defer loan.End()
	plain, err := b.streams[literals].expand(&loan)
	if err != nil {
		return err
	}
	show(plain)
	for encoded := range b.eachBlock {
		if !compressed(encoded) {
			continue
		}
		parts, err := block.Expand(encoded, &loan)
		if err != nil {
			return err
		}
		for _, data := range parts {
			show(data)
		}
	}
	return nil
}

func (b *Body) eachBlock(yield func([]byte) bool) {
	for rest := b.blocks; len(rest) > 0; {
		var encoded []byte
		if encoded, rest, _ = block.Next(rest); !yield(encoded) { // Parse has checked them.
			return
		}
	}
}

func compressed(encoded []byte) bool {
	_, plain, _ := block.Measure(encoded)
	return len(encoded) < plain-plain/16
}

// Recode returns the same chunks in a body that has them all under the strong coder.
func (b *Body) Recode() ([]byte, error) {
	w := takeWorkspace()
	defer workspaces.Put(w, workspaceBytes)
	var loan buffer.Loan
	defer loan.End()
	c := contents{bases: b.bases, sizes: slices.Clip(b.sizes)}
	for i, into := range []*[]byte{&c.steps, &c.literals, &c.opened.Head, &c.opened.Steps, &c.opened.Literals} {
		plain, err := b.streams[i].expand(&loan)
		if err != nil {
			return nil, err
		}
		*into = slices.Clip(plain)
	}
	for encoded := range b.eachBlock {
		if !compressed(encoded) {
			c.blocks = append(c.blocks, encoded)
			continue
		}
		parts, err := block.Expand(encoded, &loan)
		if err != nil {
			return nil, err
		}
		for _, data := range parts {
			c.sizes = append(c.sizes, len(data))
			if len(data) > 0 {
				c.steps = append(binary.AppendUvarint(c.steps, uint64(len(data))), 0)
				c.literals = append(c.literals, data...)
			}
		}
	}
	return w.marshal(&c, b.Effort|Strong), nil
}
