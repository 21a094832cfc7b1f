package segment

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"meshvault/internal/buffer"
	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/delta"
	"meshvault/internal/format/fields"
	"meshvault/internal/format/patch"
)

// Body is a parsed body whose chunks have not been decoded yet.
type Body struct {
	// bases are the base entries: size times two, plus one if used.
	bases           []int
	baseBytes       int // the sum of their sizes
	sizes           []int
	plain           int // the sum of sizes
	steps, literals stream
	blocks          []byte
	growth          int // of the blocks when they are expanded
}

type stream struct {
	plain  int
	stored []byte
}

func readStream(r *fields.Reader, limit int) stream {
	plain := r.AtMost(limit)
	return stream{plain, r.Take(uint64(r.AtMost(plain)))}
}

// Parse reads the body of a segment that has the given number of bases.
func Parse(body []byte, bases int) (*Body, error) {
	if len(body) == 0 || body[0] != version {
		return nil, fmt.Errorf("%w: its version is not %d", ErrCorrupt, version)
	}
	r := &fields.Reader{Rest: body[1:]}
	b := &Body{bases: make([]int, bases)}
	for i := range b.bases {
		b.bases[i] = r.AtMost(2*(MaxBaseBytes-b.baseBytes) + 1)
		b.baseBytes += b.bases[i] / 2
	}
	b.sizes = make([]int, r.AtMost(MaxNames))
	for i := range b.sizes {
		b.sizes[i] = r.AtMost(min(chunk.MaxSize, MaxPlain-b.plain))
		b.plain += b.sizes[i]
	}
	b.steps, b.literals = readStream(r, 3*b.plain), readStream(r, b.plain)
	if r.Bad {
		return nil, fmt.Errorf("%w: it is cut short or past a limit", ErrCorrupt)
	}
	b.blocks = r.Rest
	count, plain, err := block.Measure(b.blocks)
	if err != nil || count+len(b.sizes) > MaxNames || plain+b.plain > MaxPlain {
		return nil, fmt.Errorf("%w: its blocks are damaged or past a limit", ErrCorrupt)
	}
	b.growth = plain - len(b.blocks)
	return b, nil
}

// Uses reports whether decoding needs the i-th base.
func (b *Body) Uses(i int) bool { return b.bases[i]&1 == 1 }

// Work returns how many bytes Decode must patch or gain by expanding.
func (b *Body) Work() int { return b.plain + b.growth }

// Decode returns the body's chunks, each named by its hash: those that were
// patched, and those that came as blocks. Their bytes are valid until loan ends.
// bases holds each base that the body Uses.
func (b *Body) Decode(bases []*patch.Chunk, loan *buffer.Loan) (patched []*patch.Chunk, blocks []block.Block, err error) {
	if blocks, err = block.DecodeLent(b.blocks, loan); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if len(b.sizes) == 0 {
		return nil, blocks, nil
	}
	var from delta.Bases
	for i, entry := range b.bases {
		switch {
		case !b.Uses(i):
			from.Skip(entry / 2)
		case bases[i] == nil || len(bases[i].Data) != entry/2:
			return nil, nil, ErrNoBase
		default:
			from.Add(bases[i].Data)
		}
	}
	var p delta.Patch
	if p.Steps, err = b.steps.expand(loan); err != nil {
		return nil, nil, err
	}
	if p.Literals, err = b.literals.expand(loan); err != nil {
		return nil, nil, err
	}
	room := loan.Get(b.plain)
	copies, err := p.Apply(room, &from)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	patched = make([]*patch.Chunk, len(b.sizes))
	at := 0
	for i, size := range b.sizes {
		own := slices.Collect(delta.Within(copies, int32(at), int32(size)))
		patched[i], at = &patch.Chunk{Chunk: chunk.New(room[at:][:size:size]), Bases: bases, Copies: own}, at+size
	}
	return patched, blocks, nil
}

var expanders buffer.Shelf[*zstd.Decoder]

func (s stream) expand(loan *buffer.Loan) ([]byte, error) {
	if len(s.stored) == s.plain {
		return s.stored, nil
	}
	expander, ok := expanders.Take()
	if !ok {
		// The options are valid.
		expander, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
			zstd.WithDecoderMaxMemory(4*MaxPlain), zstd.WithDecodeAllCapLimit(true))
	}
	defer expanders.Put(expander, expanderBytes)
	plain, err := expander.DecodeAll(s.stored, block.Room(s.plain, loan))
	if err != nil || len(plain) != s.plain {
		return nil, fmt.Errorf("%w: a stream does not expand to its stated length", ErrCorrupt)
	}
	return plain, nil
}
