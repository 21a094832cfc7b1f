package shard

import (
	"bytes"
	"context"
	"io/fs"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
)

// source is a volume that has some of a shard, whose first byte is or would be at start.
type source struct {
	volume uint64
	start  int64
	home   bool
}

// piece is ranges of a shard that are worth one read.
type piece struct {
	source
	ranges []pack.Range
}

// pieces plans the reads for some ranges. It takes from flash whatever that has.
// No piece of the Home spans two sections.
func pieces(ranges []pack.Range, found *entry, gap int64) (plan []piece) {
	rest := source{found.Home.Volume, found.Home.Offset + dataOffset(found.Size), true}
	if found.Copy != nil {
		rest, gap = source{found.Copy.Volume, found.Copy.Offset + dataOffset(found.Size), false}, fastGap
	}
	for _, r := range ranges {
		for at := r.Offset; at < r.End(); {
			from, near, end := rest, gap, min(r.End(), (at/sectionSize+1)*sectionSize)
			for _, c := range found.Excerpts {
				if c.Part.Offset <= at && at < c.Part.End() {
					from, near, end = source{c.At.Volume, c.At.Offset - int64(c.Part.Offset), false}, fastGap, min(r.End(), c.Part.End())
					break
				} else if at < c.Part.Offset {
					end = min(end, c.Part.Offset)
				}
			}
			part := pack.Range{Offset: at, Length: end - at}
			if n := len(plan) - 1; n >= 0 && plan[n].source == from && int64(at)-plan[n].span().to <= near && plan[n].section() == at/sectionSize {
				plan[n].ranges = append(plan[n].ranges, part)
			} else {
				plan = append(plan, piece{from, []pack.Range{part}})
			}
			at = end
		}
	}
	return plan
}

// span returns the piece's offsets in its shard.
func (p piece) span() span {
	return span{int64(p.ranges[0].Offset), int64(p.ranges[len(p.ranges)-1].End())}
}

func (p piece) section() uint32 { return p.ranges[0].Offset / sectionSize }

func (rd *reader) readParts(ctx context.Context, w Want, found *entry, p priority) (reading Reading) {
	gap := int64(fastGap)
	if d := rd.volumes.diskOf(found.Home); d != nil && !d.flash {
		gap = d.queue.gap()
	}
	for _, piece := range pieces(w.Ranges, rd.volumes.liveCopies(found), gap) {
		faults := len(reading.Rotten)
		switch err := rd.readPiece(ctx, found.header(w.Name), piece, p, &reading); {
		case !piece.home && ctx.Err() == nil && (err != nil || len(reading.Rotten) > faults):
			rd.volumes.forgetCopies(w.Name, true)
			return rd.readParts(ctx, w, &entry{Size: found.Size, Label: found.Label, Metadata: found.Metadata, Home: found.Home}, p)
		case err != nil:
			return failed(err)
		}
	}
	reading.Rotten = slices.Compact(reading.Rotten)
	return reading
}

func (rd *reader) readPiece(ctx context.Context, h header, piece piece, p priority, into *Reading) error {
	d := rd.volumes.diskOf(place{Volume: piece.volume})
	if d == nil {
		return fs.ErrNotExist
	}
	need := span{piece.start + piece.span().from, piece.start + piece.span().to}
	x, ok, err := rd.fetchCheaply(d, piece.volume, need)
	if !ok && !p.background && d.queue.slow() {
		return rd.readThroughWindows(ctx, d, h, piece, p.exact, into)
	} else if !ok {
		x, err = rd.fetchInTurn(ctx, d, piece.volume, need, p.background, p.background || need.size() >= directFrom)
	}
	if err != nil {
		return err
	}
	if p.exact && d.flash && len(x.bad) == 0 && rd.flash.fades(piece.volume) {
		for _, part := range piece.ranges { // What lies between them on flash may be another shard's.
			rd.flash.cache(&record{header: header{name: h.name}, part: &part}, small, x.cut(piece.start+int64(part.Offset), int64(part.Length)))
		}
	}
	into.take(x, piece)
	return nil
}

// excerptsMatch reports whether a shard's excerpts are what its bytes say.
func (rd *reader) excerptsMatch(ctx context.Context, found *entry, data []byte) bool {
	for _, c := range found.Excerpts {
		x, err := rd.fetch(ctx, c.At.Volume, span{c.At.Offset, c.At.Offset + int64(c.Part.Length)}, priority{})
		same := err == nil && bytes.Equal(x.data[:c.Part.Length], data[c.Part.Offset:c.Part.End()])
		buffer.Put(x.whole)
		if !same {
			return false
		}
	}
	return true
}

// take adds a piece's ranges, and takes over x. It copies them if they are under
// half of it, so that a reply doesn't hold on to the gaps.
func (r *Reading) take(x extent, p piece) {
	if 2*p.bytes() < int64(len(x.data)) {
		r.copy(x, p)
		buffer.Put(x.whole)
		return
	}
	for _, part := range p.ranges {
		r.Parts = append(r.Parts, x.cut(p.start+int64(part.Offset), int64(part.Length)))
		r.Rotten = append(r.Rotten, badPages(x.bad, p.start, part)...)
	}
	r.Buffers = append(r.Buffers, x.whole)
}

// copy adds a copy of a piece's ranges.
func (r *Reading) copy(x extent, p piece) {
	joined := buffer.Get(int(p.bytes()))[:0]
	for _, part := range p.ranges {
		joined = append(joined, x.cut(p.start+int64(part.Offset), int64(part.Length))...)
		r.Rotten = append(r.Rotten, badPages(x.bad, p.start, part)...)
	}
	r.Parts = append(r.Parts, joined)
	r.Buffers = append(r.Buffers, joined)
}

func (p piece) bytes() (total int64) {
	for _, part := range p.ranges {
		total += int64(part.Length)
	}
	return total
}
