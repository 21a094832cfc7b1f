package segment

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/sample"
)

// decode gives the decoder only the bases that the body asks for.
func decode(body []byte, bases [][]byte) (map[chunk.Name]bool, error) {
	parsed, err := Parse(body, len(bases))
	if err != nil {
		return nil, err
	}
	given := make([]*patch.Chunk, len(bases))
	for i := range bases {
		if parsed.Uses(i) {
			given[i] = &patch.Chunk{Chunk: chunk.New(bases[i])}
		}
	}
	var patched []*patch.Chunk
	blocks, err := parsed.Decode(given, nil, func(c *patch.Chunk) { patched = append(patched, c) })
	names := map[chunk.Name]bool{}
	for _, name := range block.Names(blocks) {
		names[name] = true
	}
	for _, c := range patched {
		names[c.Name] = true
	}
	return names, err
}

func TestRoundTrip(t *testing.T) {
	data := rapid.Custom(func(t *rapid.T) []byte {
		kind := rapid.SampledFrom([]func(byte, int) []byte{sample.Noise[byte], sample.Text[byte]}).Draw(t, "kind")
		return kind(rapid.ByteMax(3).Draw(t, "seed"), rapid.IntRange(0, 70_000).Draw(t, "size"))
	})
	rapid.Check(t, func(t *rapid.T) {
		bases := rapid.SliceOfN(data, 0, 4).Draw(t, "bases")
		old := slices.Concat(bases...)
		var chunks []chunk.Chunk
		want := map[chunk.Name]bool{}
		for range rapid.IntRange(0, 5).Draw(t, "chunks") {
			from := rapid.IntRange(0, len(old)).Draw(t, "from")
			c := chunk.New(slices.Concat(old[from:rapid.IntRange(from, len(old)).Draw(t, "to")], data.Draw(t, "new")))
			chunks = append(chunks, c)
			want[c.Name] = true
		}
		body, _ := Encode(block.Build(chunks), bases, archive.Opened{}, Effort(rapid.IntRange(0, int(Strong)).Draw(t, "effort")))
		if got, err := decode(body, bases); err != nil || !maps.Equal(got, want) {
			t.Fatalf("decoded %d of %d chunks: %v", len(got), len(want), err)
		}
	})
}

func TestEditTravelsAsDeltaAndNeedsItsBase(t *testing.T) {
	bases := [][]byte{sample.Noise(1, 60_000), sample.Noise(2, 60_000), sample.Noise(3, 60_000)}
	edited := slices.Concat(bases[0][30_000:], []byte("edit"), bases[1][:30_000])
	body, patched := Encode(block.Build([]chunk.Chunk{chunk.New(edited)}), bases, archive.Opened{}, Quick)
	if !patched || len(body) > 100 {
		t.Fatalf("a four-byte edit took %d bytes", len(body))
	}
	if _, err := decode(body, [][]byte{bases[0], bases[1], nil}); err != nil {
		t.Errorf("an unused base was needed: %v", err)
	}
	if _, err := decode(body, [][]byte{bases[0], nil, bases[2]}); !errors.Is(err, ErrNoBase) {
		t.Errorf("without its base: %v", err)
	}
}

func TestUnrelatedBaseCostsAlmostNothing(t *testing.T) {
	blocks := block.Build([]chunk.Chunk{chunk.New(sample.Noise(1, 60_000))})
	body, patched := Encode(blocks, [][]byte{sample.Noise(2, 60_000)}, archive.Opened{}, Quick)
	if patched || len(body) > len(blocks[0].Encoded)+16 {
		t.Fatalf("%d bytes for a block of %d", len(body), len(blocks[0].Encoded))
	}
}

func FuzzDecode(f *testing.F) {
	bases := [][]byte{sample.Text(1, 500), sample.Noise(1, 100)}
	for _, effort := range []Effort{Quick, Strong} {
		body, _ := Encode(block.Build([]chunk.Chunk{chunk.New(sample.Text(1, 900)), chunk.New(sample.Noise(2, 40))}), bases, archive.Opened{}, effort)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := decode(body, bases); err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrNoBase) {
			t.Fatalf("unclassified error: %v", err)
		}
	})
}
