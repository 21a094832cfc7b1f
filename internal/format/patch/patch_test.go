package patch

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/sample"
)

func whole(data []byte) *Chunk { return &Chunk{Chunk: chunk.New(data)} }

// stored returns c as a site would read it back, whose whole chunks are in wholes.
func stored(t rapid.TB, c *Chunk, wholes map[chunk.Name]*Chunk) *Chunk {
	b, ok := c.Encode()
	if !ok {
		wholes[c.Name] = whole(c.Data)
		return wholes[c.Name]
	}
	p, err := Parse(b.Encoded)
	if err != nil {
		t.Fatal(err)
	}
	var bases []*Chunk
	for _, name := range p.Bases {
		bases = append(bases, wholes[name])
		if wholes[name] == nil {
			t.Fatal("a patch builds on a chunk that is not whole")
		}
	}
	read, err := p.Apply(bases, nil)
	if err != nil || read.Name != c.Name || !bytes.Equal(read.Data, c.Data) {
		t.Fatalf("a patch makes another chunk: %v", err)
	}
	return read
}

func TestEveryGenerationBuildsOnWholeChunksWhateverItsCopiesSay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		wholes := map[chunk.Name]*Chunk{}
		var all []*Chunk
		for seed := range 6 {
			all = append(all, stored(t, whole(sample.Noise(seed, 4000)), wholes))
		}
		for generation := range 10 {
			c := &Chunk{Bases: slices.Clone(all)}
			for range rapid.IntRange(1, 8).Draw(t, "pieces") {
				base := rapid.IntRange(0, len(all)-1).Draw(t, "base")
				from := rapid.IntRange(0, len(all[base].Data)).Draw(t, "from")
				n := rapid.IntRange(0, len(all[base].Data)-from).Draw(t, "n")
				claimed := from + rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "lie")
				c.Copies = append(c.Copies, delta.Copy{At: int32(len(c.Data)), N: int32(n), Base: int32(base), From: int32(claimed)})
				c.Data = slices.Concat(c.Data, all[base].Data[from:from+n], sample.Noise(100+generation, rapid.IntRange(0, 50).Draw(t, "new")))
			}
			c.Name = chunk.Sum(c.Data)
			all = append(all, stored(t, c, wholes))
		}
	})
}

// overwritten returns base with n new bytes at the given place.
func overwritten(base *Chunk, at, n int) *Chunk {
	rest := int32(at + n)
	return &Chunk{
		Chunk: chunk.New(slices.Concat(base.Data[:at], sample.Noise(at+1, n), base.Data[rest:])), Bases: []*Chunk{base},
		Copies: []delta.Copy{{N: int32(at)}, {At: rest, N: int32(len(base.Data)) - rest, From: rest}},
	}
}

func TestAPatchGrowsWithItsEditsUntilTheChunkIsStoredWhole(t *testing.T) {
	wholes := map[chunk.Name]*Chunk{}
	c := stored(t, whole(sample.Noise(0, 60_000)), wholes)
	for night := range 4 {
		c = overwritten(c, night*10_000, 8000)
		b, ok := c.Encode()
		if edits := 8000 * (night + 1); ok != (edits < 30_000) || ok && len(b.Encoded) > edits+100 {
			t.Errorf("%d bytes of edits made a patch (%v) of %d", edits, ok, len(b.Encoded))
		}
		if _, err := block.Decode(b.Encoded); err == nil {
			t.Error("a patch passes for a block")
		}
		c = stored(t, c, wholes)
	}
}

func FuzzApply(f *testing.F) {
	base := whole(sample.Text(1, 2000))
	b, _ := overwritten(base, 500, 100).Encode()
	f.Add(b.Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		p, err := Parse(encoded)
		if err == nil {
			_, err = p.Apply(slices.Repeat([]*Chunk{base}, len(p.Bases)), nil)
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("unclassified error: %v", err)
		}
	})
}
