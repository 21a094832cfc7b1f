package segment

import (
	"fmt"
	"slices"

	"meshvault/internal/buffer"
	"meshvault/internal/format/archive"
	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/delta"
	"meshvault/internal/format/fields"
	"meshvault/internal/format/patch"
)

// Body is a parsed body whose chunks have not been decoded yet.
type Body struct {
	// Effort is what went into it.
	Effort Effort
	// bases are the base entries: size times two, plus one if used.
	bases     []int
	baseBytes int // the sum of their sizes
	sizes     []int
	plain     int // the sum of sizes
	streams   [streamCount]stream
	blocks    []byte
	growth    int // of the blocks when they are expanded
}

// The streams of a body, in order.
const (
	steps = iota
	literals
	openedHead
	streamCount = openedHead + 3
)

// Parse reads the body of a segment that has the given number of bases.
func Parse(body []byte, bases int) (*Body, error) {
	if len(body) == 0 || body[0] != version {
		return nil, fmt.Errorf("%w: its version is not %d", ErrCorrupt, version)
	}
	r := &fields.Reader{Rest: body[1:]}
	b := &Body{Effort: Effort(r.AtMost(int(Strong))), bases: make([]int, bases)}
	for i := range b.bases {
		b.bases[i] = r.AtMost(2*(MaxBaseBytes-b.baseBytes) + 1)
		b.baseBytes += b.bases[i] / 2
	}
	b.sizes = make([]int, r.AtMost(MaxNames))
	for i := range b.sizes {
		b.sizes[i] = r.AtMost(min(chunk.MaxSize, MaxPlain-b.plain))
		b.plain += b.sizes[i]
	}
	b.streams[steps], b.streams[literals] = readStream(r, 3*b.plain), readStream(r, b.plain)
	for i := openedHead; i < streamCount; i++ {
		b.streams[i] = readStream(r, archive.MaxStream)
	}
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

// Decode returns the body's chunks but for the Opened ones, each named by its hash: those that were
// patched, and those that came as blocks. Their bytes are valid until loan ends.
// bases holds each base that the body Uses.
func (b *Body) Decode(bases []*patch.Chunk, loan *buffer.Loan) (patched []*patch.Chunk, blocks []block.Block, err error) {
	if blocks, err = block.DecodeLent(b.blocks, loan); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if len(b.sizes) == 0 {
		return nil, blocks, nil
	}
	var p delta.Patch
	if p.Steps, err = b.streams[steps].expand(loan); err != nil {
		return nil, nil, err
	}
	if p.Literals, err = b.streams[literals].expand(loan); err != nil {
		return nil, nil, err
	}
	room := loan.Get(b.plain)
	copies, err := b.apply(p, bases, room)
	if err != nil {
		return nil, nil, err
	}
	patched = make([]*patch.Chunk, len(b.sizes))
	at, own := 0, make([]delta.Copy, 0, len(copies)+len(b.sizes)) // Each boundary may cut one in two.
	for i, size := range b.sizes {
		own = slices.AppendSeq(own[len(own):], delta.Within(copies, int32(at), int32(size)))
		patched[i], at = &patch.Chunk{Chunk: chunk.New(room[at:][:size:size]), Bases: bases, Copies: slices.Clip(own)}, at+size
	}
	return patched, blocks, nil
}

// apply fills out with the patched chunks.
func (b *Body) apply(p delta.Patch, bases []*patch.Chunk, out []byte) ([]delta.Copy, error) {
	var from delta.Bases
	for i, entry := range b.bases {
		switch {
		case !b.Uses(i):
			from.Skip(entry / 2)
		case bases[i] == nil || len(bases[i].Data) != entry/2:
			return nil, ErrNoBase
		default:
			from.Add(bases[i].Data)
		}
	}
	copies, err := p.Apply(out, &from)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return copies, nil
}

// Opened returns the chunks of compressed files that the body holds, still to be decoded.
// They are valid until loan ends.
func (b *Body) Opened(loan *buffer.Loan) (opened archive.Opened, err error) {
	for i, into := range []*[]byte{&opened.Head, &opened.Steps, &opened.Literals} {
		if *into, err = b.streams[openedHead+i].expand(loan); err != nil {
			return archive.Opened{}, err
		}
	}
	return opened, nil
}

// HasOpened reports whether there are any.
func (b *Body) HasOpened() bool { return b.streams[openedHead].plain > 0 }
