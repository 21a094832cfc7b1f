package pack

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

func blocksOf(sizes ...int) (blocks []block.Block) {
	noise := rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		data := make([]byte, size)
		_, _ = noise.Read(data)
		blocks = append(blocks, block.Build([]chunk.Chunk{chunk.New(data[:size/2]), chunk.New(data[size/2:])})...)
	}
	return blocks
}

func testCipher() *Cipher { return NewCipher([32]byte{1}, ID{2}) }

func open(c *Cipher, pack []byte, r Range) ([]byte, error) {
	return c.Open(slices.Clone(pack[r.Offset:r.End()]), r.Offset)
}

var sizes = rapid.SliceOfN(rapid.IntRange(0, 3000), 1, 12)

func TestTheTrailerLeadsToEveryChunkThroughAnyLossOfTwoOrThreeShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, blocks := testCipher(), blocksOf(sizes.Draw(t, "sizes")...)
		sealed := c.Seal(bytes.Repeat([]byte{0xaa}, 1<<16), DescribeAll(blocks))
		if len(sealed.Bytes) > MaxSealedSize(blocks...) || !c.Intact(sealed.Bytes) {
			t.Fatal("the pack is too long, or not intact")
		}
		code := Code{Size: uint32(len(sealed.Bytes)), Data: rapid.IntRange(1, MaxData).Draw(t, "data")}
		shards := code.Encode(slices.Clone(sealed.Bytes), code.Data+Spares)
		if rapid.Bool().Draw(t, "a third parity shard is added") {
			shards = append(shards, code.Encode(sealed.Bytes, code.Width())[len(shards)])
		}
		lost := rapid.SliceOfN(rapid.IntRange(0, len(shards)-1), len(shards)-code.Data, len(shards)-code.Data).Draw(t, "lost")
		for _, i := range lost {
			shards[i] = nil
		}
		if err := code.Reconstruct(shards, lost...); err != nil {
			t.Fatal(err)
		}
		read := func(r Range) []byte {
			var frame []byte
			for i, part := range code.Locate(r) {
				frame = append(frame, shards[i][part.Offset:part.End()]...)
			}
			contents, err := c.Open(frame, r.Offset)
			if err != nil {
				t.Fatal(err)
			}
			return contents
		}
		entries, err := ParseTrailer(read(sealed.Trailer))
		if err != nil || !slices.Equal(entries, sealed.Entries) || len(entries) != 2*len(blocks) {
			t.Fatalf("the trailer differs (%v)", err)
		}
		for _, e := range entries {
			if parts, err := block.Expand(read(e.Frame), nil); err != nil || chunk.Sum(parts[e.Ordinal]) != e.Name || len(parts[e.Ordinal]) != int(e.Size) {
				t.Fatalf("%+v leads elsewhere (%v)", e, err)
			}
		}
	})
}

func TestSalvageFindsExactlyTheBlocksOutsideAHole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := testCipher()
		sealed := c.Seal(nil, DescribeAll(blocksOf(sizes.Draw(t, "sizes")...)))
		from := rapid.IntRange(0, len(sealed.Bytes)-1).Draw(t, "from")
		to := rapid.IntRange(from+1, len(sealed.Bytes)).Draw(t, "to")
		for i := from; i < to; i++ {
			sealed.Bytes[i]++
		}
		var want, got []chunk.Name
		for _, e := range sealed.Entries {
			if int(e.Frame.End()) <= from || int(e.Frame.Offset) >= to {
				want = append(want, e.Name)
			}
		}
		for encoded := range c.Salvage(sealed.Bytes) {
			b, err := block.Decode(encoded)
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, b.Chunks[0].Name, b.Chunks[1].Name)
		}
		if c.Intact(sealed.Bytes) || !slices.Equal(got, want) {
			t.Fatalf("salvaged %d chunks, want %d", len(got), len(want))
		}
	})
}

func TestAFrameOpensOnlyInItsOwnPlace(t *testing.T) {
	blocks := blocksOf(100, 100)
	sealed := testCipher().Seal(nil, DescribeAll(blocks))
	frame := sealed.Entries[0].Frame
	if bytes.Contains(sealed.Bytes, blocks[0].Chunks[0].Data) || bytes.Contains(sealed.Bytes, sealed.Entries[0].Name[:]) {
		t.Fatal("the pack shows its contents")
	}
	_, otherPack := open(NewCipher([32]byte{1}, ID{3}), sealed.Bytes, frame)
	_, otherMesh := open(NewCipher([32]byte{3}, ID{2}), sealed.Bytes, frame)
	_, otherOffset := testCipher().Open(sealed.Bytes[:frame.Length], frame.Length)
	for _, err := range []error{otherPack, otherMesh, otherOffset} {
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("got %v", err)
		}
	}
}

func TestTheFormatIsStable(t *testing.T) {
	sealed := testCipher().Seal(nil, DescribeAll(blocksOf(100, 3001)))
	for width, want := range map[int]string{6: "dd3bc28235cc352b", 7: "93ede29c3c5d39ca"} {
		shards := Code{Size: uint32(len(sealed.Bytes)), Data: 4}.Encode(sealed.Bytes, width)
		if got := fmt.Sprintf("%.16s", chunk.Sum(bytes.Join(shards, nil))); got != want {
			t.Errorf("stored packs of %d shards could no longer be read: %s", width, got)
		}
	}
}

func FuzzParseTrailer(f *testing.F) {
	sealed := testCipher().Seal(nil, DescribeAll(blocksOf(10, 300)))
	trailer, _ := open(testCipher(), sealed.Bytes, sealed.Trailer)
	f.Add(trailer)
	f.Fuzz(func(t *testing.T, buf []byte) {
		entries, _ := ParseTrailer(buf)
		for _, e := range entries {
			if e.Frame.End() < e.Frame.Offset || e.Size > chunk.MaxSize {
				t.Fatalf("accepted %+v", e)
			}
		}
	})
}

func FuzzSalvage(f *testing.F) {
	f.Add(testCipher().Seal(nil, DescribeAll(blocksOf(10, 300))).Bytes)
	f.Fuzz(func(t *testing.T, buf []byte) {
		if found := slices.Collect(testCipher().Salvage(buf)); len(found) > 2 {
			t.Fatal("salvaged a block that was never sealed")
		}
	})
}
