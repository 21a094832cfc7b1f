package segment

import (
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/patch"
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
	head := []byte{version, byte(effort)}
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

// Recode returns the same chunks in a body that is compressed with more effort.
// It seldom asks for the bases, which are as for Decode, and does without them if they are nil.
func (b *Body) Recode(effort Effort, bases func() []*patch.Chunk) ([]byte, error) {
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
	body, err := b.recode(w, c, effort, &loan)
	p := delta.Patch{Steps: c.steps, Literals: c.literals}
	if err != nil || effort < Strong || p.Phrases() <= max(len(p.Literals), leastBWT) {
		return body, err
	}
	if found, target := bases(), loan.Get(b.plain); found != nil {
		if err := b.apply(p, found, target, func(int, []delta.Copy) {}); err == nil {
			p = p.WithoutPhrases(target)
			c.steps, c.literals = p.Steps, p.Literals
			if spelt, err := b.recode(w, c, effort, &loan); err == nil && len(spelt) < len(body) {
				body = spelt
			}
		}
	}
	return body, nil
}

// recode returns the body that has c's streams and b's blocks.
func (b *Body) recode(w *workspace, c contents, effort Effort, loan *buffer.Loan) ([]byte, error) {
	for encoded := range b.eachBlock {
		if !compressed(encoded) {
			c.blocks = append(c.blocks, encoded)
			continue
		}
		parts, err := block.Expand(encoded, loan)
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
	return w.marshal(&c, effort), nil
}
