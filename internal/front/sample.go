package front

import (
	"bytes"
	"context"
	"slices"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// sampleSize is how many chunks stand for any number.
const sampleSize = 32

// changeSample counts chunks that have changed, and keeps a few. Those that begin a file are
// sampled apart from the rest, so that neither one large file nor many small ones hide the others.
type changeSample struct{ firsts, rest sample }

// sample keeps the items with the lowest names, which are a fair choice, and the same each night.
type sample struct {
	amount
	items []manifest.Item
}

func (c *changeSample) add(item manifest.Item) {
	s := &c.rest
	if item.Offset == 0 {
		s = &c.firsts
	}
	s.amount.add(item)
	s.keep(item, sampleSize)
}

func (s *sample) keep(item manifest.Item, most int) {
	at, _ := slices.BinarySearchFunc(s.items, item, func(a, b manifest.Item) int { return bytes.Compare(a.Name[:], b.Name[:]) })
	if at < most && !(at < len(s.items) && s.items[at].Name == item.Name) {
		s.items = slices.Insert(s.items[:min(len(s.items), most-1)], at, item)
	}
}

func (c *changeSample) amount() amount { return amount{c.firsts.files, c.firsts.bytes + c.rest.bytes} }

// read returns the sampled chunks.
func (c *changeSample) read(ctx context.Context, src chunk.Source) ([]chunk.Chunk, error) {
	var names []chunk.Name
	for _, item := range slices.Concat(c.firsts.items, c.rest.items) {
		names = append(names, item.Name)
	}
	return readChunks(ctx, src, names)
}

// lost estimates how much of the change is no mere edit, and returns examples of that.
func (c *changeSample) lost(ctx context.Context, src chunk.Source) (lost amount, examples []chunk.Chunk, err error) {
	for _, s := range []*sample{&c.firsts, &c.rest} {
		fates, err := s.fates(ctx, src)
		if err != nil {
			return lost, nil, err
		}
		var seen, gone amount
		for _, fate := range fates {
			if seen.add(fate.Item); !fate.survives() {
				gone.add(fate.Item)
				examples = append(examples, fate.old)
			}
		}
		lost.files += s.files * gone.files / max(1, seen.files)
		lost.bytes += s.bytes * gone.bytes / max(1, seen.bytes)
	}
	return lost, examples, nil
}

// fate is a chunk that has changed, and those that have taken its place in its file.
type fate struct {
	manifest.Item
	old        chunk.Chunk
	successors []chunk.Chunk
}

func (s *sample) fates(ctx context.Context, src chunk.Source) (fates []fate, err error) {
	var names []chunk.Name
	for _, item := range s.items {
		names = append(append(names, item.Name), item.Like...)
	}
	chunks, err := readChunks(ctx, src, names)
	if err != nil {
		return nil, err
	}
	for _, item := range s.items {
		fates, chunks = append(fates, fate{item, chunks[0], chunks[1 : 1+len(item.Like)]}), chunks[1+len(item.Like):]
	}
	return fates, nil
}

func readChunks(ctx context.Context, src chunk.Source, names []chunk.Name) (chunks []chunk.Chunk, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	found, err := src.Get(ctx, names)
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		if found[i] == nil {
			return nil, errUnreadable
		}
		chunks = append(chunks, chunk.Chunk{Name: name, Data: found[i]})
	}
	return chunks, nil
}

// survives reports whether a quarter of the old chunk can be found in its successors.
func (f *fate) survives() bool {
	const probeSize, probes = 24, 16
	old, successors := f.old.Data, f.successors
	if len(old) < 2*probeSize { // Any edit changes most of it, but leaves text as text.
		return slices.ContainsFunc(successors, func(c chunk.Chunk) bool { return utf8.Valid(c.Data) == utf8.Valid(old) })
	}
	tried, found := 0, 0
	for i := range probes {
		probe := old[i*(len(old)-probeSize)/(probes-1):][:probeSize]
		if bytes.Count(probe, probe[:1]) == probeSize { // Padding is no content.
			continue
		}
		tried++
		if slices.ContainsFunc(successors, func(c chunk.Chunk) bool { return bytes.Contains(c.Data, probe) }) {
			found++
		}
	}
	return found > 0 && 4*found >= tried
}

// These limits of compressedShare lie apart, so that data which barely compresses can't pass for both.
const compressible, incompressible = 0.8, 0.95

// compressedShare returns what compression leaves of some chunks, or zero if there are none.
func compressedShare(chunks []chunk.Chunk) float64 {
	plain, encoded := 0, 0
	for _, b := range block.Build(chunks) {
		plain, encoded = plain+b.Size(), encoded+len(b.Encoded)
	}
	return float64(encoded) / float64(max(1, plain))
}
