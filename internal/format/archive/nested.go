package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// A piece's content may hold deflate streams again, as a war holds jars, or a layer does. A nested piece has its content
// opened once more, and so has each stretch of its base. That is all: no deeper stream is opened, so none can nest without end.
// A point knows nothing of inner streams, so one is opened only in the piece in which it begins.
const (
	// A nested piece may have nestedContent more content than its codec allows, and twice that more in its base.
	nestedContent = 16 << 20
	// It is tried if more than one byte in nestedFrom would otherwise be sent.
	nestedFrom = 256
)

func (b bounds) nested() bounds {
	b.maxContent, b.baseContent = b.maxContent+nestedContent, b.baseContent+2*nestedContent
	return b
}

// mayNest reports whether content has the header of a member of a zip file, or that of gzip.
func mayNest(content []byte) bool {
	return bytes.Contains(content, []byte("PK\x03\x04")) || bytes.Contains(content, []byte("\x1f\x8b\x08\x00")) || bytes.Contains(content, []byte("\x1f\x8b\x08\x08"))
}

// openInner opens the streams in content, up to about so much of theirs, and reports whether that was all of it.
func openInner(p *deflate.Piece, content []byte, most int, recipe bool) (whole bool) {
	p.Open(content, deflate.Point{Layout: deflate.Scattered}, deflate.Limits{Until: len(content), Content: most, Recipe: recipe})
	return p.Size == len(content) && !p.End().Inside
}

// nestedRecipe returns the size of the outer content, the recipe that makes it of the inner, and then the outer codec's.
// The guide is for the inner content.
func (k *kitchen) nestedRecipe(ctx context.Context, inner *deflate.Piece, outer codec, data []byte) ([]byte, error) {
	first := k.deflate.Recipe(inner, &k.guide)
	k.guide.Reset()
	second, err := outer.recipe(ctx, k, data)
	return slices.Concat(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(inner.Size)), uint64(len(first))), first, second), err
}

// remakeNested follows a nestedRecipe.
func (k *kitchen) remakeNested(ctx context.Context, outer codec, b bounds, recipe, content []byte, size int) ([]byte, error) {
	r := fields.Reader{Rest: recipe}
	length, first := r.AtMost(b.maxContent), r.Counted()
	if r.Bad {
		return nil, deflate.ErrCorrupt
	}
	if err := k.spend(ctx, length); err != nil {
		return nil, err
	}
	content, err := k.deflate.Bytes(first, content, &k.guide, length)
	if err != nil {
		return nil, err
	}
	k.guide.Reset()
	return outer.remake(ctx, k, r.Rest, content, size)
}

// anchorsWithin returns the anchors of the streams in content, which begins at offset. Each lies about where its stream does.
func anchorsWithin(scratch *deflate.Piece, content []byte, offset int64) []anchor {
	if !mayNest(content) {
		return nil
	}
	if openInner(scratch, content, nestedContent, false); len(scratch.Content) <= scratch.Size+scratch.Size/8 {
		return nil
	}
	var found []anchor
	for _, a := range anchorsIn(scratch.Content, 0) {
		if at, inside := scratch.Place(int(a.at)); inside {
			found = append(found, anchor{a.hash, offset + int64(at)})
		}
	}
	return found
}
