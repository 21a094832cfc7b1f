package front

import (
	"bytes"
	"context"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// sampleSize is how many chunks stand for any number.
const sampleSize = 32

// magnitudes sort files by size: under 4 KiB, and each further class up to eight times the last.
const magnitudes = 6

// changeSample counts chunks that have changed, and keeps a few. Those that begin a file are sampled apart from the rest,
// and by the file's size and whether it has kept its name, so that no crowd of files hides those that are unlike it.
type changeSample struct {
	firsts [2 * magnitudes]sample
	rest   sample
	// more is how many are kept of each class of firsts, beyond sampleSize.
	more int
}

func classOf(file *manifest.Versions) int {
	class := min((bits.Len64(file.Size>>12)+2)/3, magnitudes-1)
	if namesake(file) == nil {
		class += magnitudes
	}
	return class
}

// sample keeps the items with the lowest names, which are a fair choice, and the same each night.
type sample struct {
	amount
	items []manifest.Item
}

func (c *changeSample) add(item manifest.Item) {
	s, most := &c.rest, sampleSize
	if item.Offset == 0 {
		s, most = &c.firsts[classOf(item.File)], sampleSize+c.more
	}
	s.amount.add(item)
	s.keep(item, most)
}

func (s *sample) keep(item manifest.Item, most int) {
	at, _ := slices.BinarySearchFunc(s.items, item, func(a, b manifest.Item) int { return bytes.Compare(a.Name[:], b.Name[:]) })
	if at < most && !(at < len(s.items) && s.items[at].Name == item.Name) {
		s.items = slices.Insert(s.items[:min(len(s.items), most-1)], at, item)
	}
}

// part returns what some of the items stand for, given the amount of them all.
func (s *sample) part(some, all amount) amount {
	return amount{s.files * some.files / max(1, all.files), s.bytes * some.bytes / max(1, all.bytes)}
}

func (c *changeSample) amount() amount {
	all := c.rest.amount
	for _, s := range c.firsts {
		all.files, all.bytes = all.files+s.files, all.bytes+s.bytes
	}
	return all
}

// read returns a fair choice of the chunks that begin a file, and of the rest.
func (c *changeSample) read(ctx context.Context, src chunk.Source) ([]chunk.Chunk, error) {
	var firsts sample
	for _, s := range c.firsts {
		for _, item := range s.items {
			firsts.keep(item, sampleSize)
		}
	}
	var names []chunk.Name
	for _, item := range slices.Concat(firsts.items, c.rest.items) {
		names = append(names, item.Name)
	}
	return readChunks(ctx, src, names)
}

// lost estimates how much of the change is no mere edit, and returns examples of that.
func (c *changeSample) lost(ctx context.Context, src chunk.Source) (lost amount, examples []chunk.Chunk, err error) {
	var found changeSample
	for _, s := range append(c.firsts[:], c.rest) {
		fates, err := s.fates(ctx, src)
		if err != nil {
			return lost, nil, err
		}
		var seen, gone amount
		for _, fate := range fates {
			if seen.add(fate.Item); !fate.survives() {
				gone.add(fate.Item)
				found.add(fate.Item)
			}
		}
		lost = lost.plus(s.part(gone, seen))
	}
	examples, err = found.read(ctx, src)
	return lost, examples, err
}

// fate is a chunk that has changed, and those that have taken its place in its file.
type fate struct {
	manifest.Item
	old        chunk.Chunk
	successors []chunk.Chunk
	// files is how many a chunk that begins one stands for, and packed what compression leaves of it.
	files, packed float64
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
		fates = append(fates, fate{
			Item: item, old: chunks[0], successors: chunks[1 : 1+len(item.Like)],
			files: s.files / float64(len(s.items)), packed: compressedShare(chunks[:1]),
		})
		chunks = chunks[1+len(item.Like):]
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
// It takes nearly all if they come from a file that only has its place in a renamed series, and may merely resemble it.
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
	if len(f.File.Old) == 0 {
		return found > 0 && 8*found >= 7*tried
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
