package segment

import (
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/patch"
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
	b := &Body{Effort: Effort(r.AtMost(int(Open | Strong)))}
	b.bases = make([]int, r.AtMost(bases))
	r.Require(len(b.bases) == 0 || len(b.bases) == bases)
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
func (b *Body) Uses(i int) bool { return i < len(b.bases) && b.bases[i]&1 == 1 }

// Work returns how many bytes Decode must patch or gain by expanding.
func (b *Body) Work() int { return b.plain + b.growth }

// Decode makes the body's chunks but for the Opened ones, each named by its hash. It hands over those that
// were patched as soon as each is made, and returns those that came as blocks. An error voids them all.
// Their bytes are valid until loan ends. bases holds each base that the body Uses.
func (b *Body) Decode(bases []*patch.Chunk, loan *buffer.Loan, patched func(*patch.Chunk)) (blocks []block.Block, err error) {
	if blocks, err = block.DecodeLent(b.blocks, loan); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if len(b.sizes) == 0 {
		return blocks, nil
	}
	var p delta.Patch
	if p.Steps, err = b.streams[steps].expand(loan); err != nil {
		return nil, err
	}
	if p.Literals, err = b.streams[literals].expand(loan); err != nil {
		return nil, err
	}
	room, sizes, at := loan.Get(b.plain), b.sizes, 0
	var own []delta.Copy
	handOver := func(filled int, copies []delta.Copy) {
		for len(sizes) > 0 && at+sizes[0] <= filled {
			size := sizes[0]
			own = slices.AppendSeq(own[:0], delta.Within(copies, int32(at), int32(size)))
			patched(&patch.Chunk{Chunk: chunk.New(room[at:][:size:size]), Bases: bases, Copies: slices.Clone(own)})
			sizes, at = sizes[1:], at+size
		}
	}
	handOver(0, nil) // Empty chunks need no step.
	if err := b.apply(p, bases, room, handOver); err != nil {
		return nil, err
	}
	return blocks, nil
}

// apply fills out with the patched chunks, and calls made as delta.Patch.ApplyGradually does.
func (b *Body) apply(p delta.Patch, bases []*patch.Chunk, out []byte, made func(int, []delta.Copy)) error {
	var from delta.Bases
	for i, entry := range b.bases {
		switch {
		case !b.Uses(i):
			from.Skip(entry / 2)
		case bases[i] == nil || len(bases[i].Data) != entry/2:
			return ErrNoBase
		default:
			from.Add(bases[i].Data)
		}
	}
	if _, err := p.ApplyGradually(out, &from, made); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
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
