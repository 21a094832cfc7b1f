package offline

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
)

const (
	// One request reads packsAtOnce, each in runs of adjacent frames of up to about longestRun.
	packsAtOnce, longestRun = 4, 1 << 20
)

// fill reads the chunks that found lacks, trying one copy of each after another.
// Unless patches is set, it passes over copies that are patches.
func (c *chunks) fill(ctx context.Context, found [][]byte, names []chunk.Name, patches bool, loan *buffer.Loan) (err error) {
	copies := make([][]place, len(names))
	for i := 0; i < len(names) && err == nil; i++ {
		if found[i] == nil {
			copies[i], err = c.index.places(names[i])
		}
	}
	for turn := 0; err == nil; turn++ {
		var wanted []int
		var places []place
		for i := range names {
			if found[i] == nil && turn < len(copies[i]) {
				wanted, places = append(wanted, i), append(places, copies[i][turn])
			}
		}
		if len(wanted) == 0 {
			break
		}
		var read [][]byte
		read, err = c.readPlaces(ctx, places, patches, loan)
		for j, data := range read {
			found[wanted[j]] = data
		}
	}
	return err
}

// readPlaces returns the chunk at each place, or nil.
func (c *chunks) readPlaces(ctx context.Context, places []place, patches bool, loan *buffer.Loan) ([][]byte, error) {
	byPack := map[uint64]map[pack.Range][]int{}
	for i, p := range places {
		if byPack[p.pack] == nil {
			byPack[p.pack] = map[pack.Range][]int{}
		}
		byPack[p.pack][p.frame] = append(byPack[p.pack][p.frame], i)
	}
	found, parsed := make([][]byte, len(places)), make([]*patch.Patch, len(places))
	var packs errgroup.Group
	packs.SetLimit(packsAtOnce)
	for number, wanted := range byPack {
		frames := slices.SortedFunc(maps.Keys(wanted), func(a, b pack.Range) int { return cmp.Compare(a.Offset, b.Offset) })
		packs.Go(func() error {
			return c.readFrames(ctx, number, frames, func(frame pack.Range, contents []byte) {
				if patch.Is(contents) {
					for _, i := range wanted[frame] {
						parsed[i], _ = patch.Parse(slices.Clone(contents)) // A corrupt one is lost.
					}
					return
				}
				// Only what is wanted is kept, since that may be a thousandth of each block.
				var expanded buffer.Loan
				defer expanded.End()
				all, _ := block.Expand(contents, &expanded) // So is a corrupt block.
				for _, i := range wanted[frame] {
					if n := int(places[i].ordinal); n < len(all) {
						found[i] = append(loan.Get(len(all[n]))[:0], all[n]...)
					}
				}
			})
		})
	}
	if err := packs.Wait(); err != nil || !patches {
		return found, err
	}
	return found, c.apply(ctx, found, parsed, loan)
}

// readFrames visits those of a pack's frames, which ascend, that can be opened. The contents are valid during the visit.
func (c *chunks) readFrames(ctx context.Context, number uint64, frames []pack.Range, visit func(pack.Range, []byte)) error {
	medium, ref, err := c.index.pack(number)
	if err != nil {
		return err
	}
	r, err := c.media[medium].open(ctx, c.index, ref)
	if err != nil {
		return err
	}
	r.read(frames, visit)
	return ctx.Err()
}

func (r *packReader) read(frames []pack.Range, visit func(pack.Range, []byte)) {
	for _, way := range r.ways {
		var failed []pack.Range
		for len(frames) > 0 {
			n, start := 1, frames[0].Offset
			for n < len(frames) && frames[n].Offset == frames[n-1].End() && frames[n].End()-start <= longestRun {
				n++
			}
			run := buffer.Get(int(frames[n-1].End() - start))
			way(run, start)
			for _, frame := range frames[:n] {
				if contents, err := r.cipher.Open(run[frame.Offset-start:frame.End()-start], frame.Offset); err == nil {
					visit(frame, contents)
				} else {
					failed = append(failed, frame)
				}
			}
			buffer.Put(run)
			frames = frames[n:]
		}
		frames = failed
	}
}

// apply puts into found what each patch makes, unless a base is lost. It passes over a nil patch.
func (c *chunks) apply(ctx context.Context, found [][]byte, patches []*patch.Patch, loan *buffer.Loan) error {
	// The bases of so many patches take at most 32 MiB, and usually a tenth of that.
	const atOnce = 32
	var todo []int
	for i, p := range patches {
		if p != nil {
			todo = append(todo, i)
		}
	}
	var ofBases buffer.Loan
	defer ofBases.End()
	for some := range slices.Chunk(todo, atOnce) {
		var names []chunk.Name
		for _, i := range some {
			names = append(names, patches[i].Bases...)
		}
		read := make([][]byte, len(names))
		if err := c.fill(ctx, read, names, false, &ofBases); err != nil {
			return err
		}
		for _, i := range some {
			found[i], read = applyOne(patches[i], read[:len(patches[i].Bases)], loan), read[len(patches[i].Bases):]
		}
		ofBases.End()
	}
	return nil
}

func applyOne(p *patch.Patch, read [][]byte, loan *buffer.Loan) []byte {
	if slices.ContainsFunc(read, isNil) {
		return nil
	}
	bases := make([]*patch.Chunk, len(read))
	for i, data := range read {
		bases[i] = &patch.Chunk{Chunk: chunk.Chunk{Name: p.Bases[i], Data: data}}
	}
	made, err := p.Apply(bases, loan)
	if err != nil {
		return nil
	}
	return made.Data
}
