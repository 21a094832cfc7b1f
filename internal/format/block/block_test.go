package block

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/sample"
)

func named(data []byte) chunk.Chunk { return chunk.Chunk{Name: chunk.Sum(data), Data: data} }

func names(blocks []Block) (all []chunk.Name) {
	for _, b := range blocks {
		for _, c := range b.Chunks {
			all = append(all, c.Name)
		}
	}
	return all
}

func TestKeepAndDecodeReturnTheChosenChunksInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var chunks []chunk.Chunk
		var keep []bool
		var want []chunk.Name
		for i := range rapid.IntRange(0, 20).Draw(t, "count") {
			fill := rapid.SampledFrom([]func(byte, int) []byte{sample.Noise[byte], sample.Text[byte]}).Draw(t, "fill")
			c := named(fill(byte(i), rapid.SampledFrom([]int{0, 1, 300, 20_000, 70_000}).Draw(t, "size")))
			chunks, keep = append(chunks, c), append(keep, rapid.IntRange(0, 3).Draw(t, "keep") < 3)
			if keep[i] {
				want = append(want, c.Name)
			}
		}
		build := rapid.SampledFrom([]func([]chunk.Chunk) []Block{Build, BuildQuick}).Draw(t, "build")
		kept := Keep(build(chunks), func(i int) bool { return keep[i] })
		decoded, err := DecodeAll(bytes.Join(Encodings(kept), nil))
		if err != nil || !slices.Equal(names(decoded), want) || !slices.Equal(names(kept), want) {
			t.Fatalf("got other chunks than were kept (%v)", err)
		}
	})
}

func TestKeepReusesWholeBlocks(t *testing.T) {
	blocks := Build([]chunk.Chunk{named(sample.Text(1, 70_000)), named(sample.Text(2, chunk.MaxSize))})
	kept := Keep(blocks, func(i int) bool { return i == 1 })
	if len(kept) != 1 || &kept[0].Encoded[0] != &blocks[1].Encoded[0] {
		t.Fatal("a whole block was encoded again")
	}
	if _, err := Decode(kept[0].Encoded); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyNoiseIsStoredRaw(t *testing.T) {
	counter := make([]byte, 70_000)
	for i := range counter {
		counter[i] = byte(i)
	}
	for name, c := range map[string]struct {
		data  []byte
		codec byte
	}{
		"noise":           {sample.Noise(1, 70_000), codecRaw},
		"text":            {sample.Text(1, 70_000), codecZstd},
		"counter":         {counter, codecZstd},
		"noise then zero": {append(sample.Noise(1, 60_000), make([]byte, 6000)...), codecZstd},
		"repeated page":   {bytes.Repeat(sample.Noise(1, 4096), 16), codecZstd},
	} {
		if got := Build([]chunk.Chunk{named(c.data)})[0].Encoded[0]; got != c.codec {
			t.Errorf("%s: codec %#x, want %#x", name, got, c.codec)
		}
	}
}

func TestLayout(t *testing.T) {
	got := Build([]chunk.Chunk{named([]byte("ab")), named([]byte("c"))})[0].Encoded
	if hex.EncodeToString(got) != "10020201616263" {
		t.Fatalf("the format changed: %x", got)
	}
}

func TestBombsAreRefused(t *testing.T) {
	zeros := Build([]chunk.Chunk{named(make([]byte, chunk.MaxSize))})[0].Encoded
	h, _ := parse(zeros)
	understated := binary.AppendUvarint([]byte{codecZstd, 1, 0x80, 0x20}, uint64(len(h.payload)))
	for name, buf := range map[string][]byte{
		"batch":       bytes.Repeat(zeros, MaxBatchSize/chunk.MaxSize+1),
		"understated": append(understated, h.payload...),
	} {
		if _, err := DecodeAll(buf); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestLongBlocksHoldAllChunksInFewerBytes(t *testing.T) {
	var chunks []chunk.Chunk
	for part := range slices.Chunk(append(slices.Repeat(sample.Text(1, 100<<10), 25), sample.Noise(1, 300<<10)...), 60<<10) {
		chunks = append(chunks, chunk.New(part))
	}
	long, short := slices.Concat(Encodings(BuildLong(chunks, nil))...), BuildQuick(chunks)
	blocks, err := DecodeAll(long)
	if err != nil || !slices.Equal(Names(blocks), Names(short)) {
		t.Fatalf("other chunks came back: %v", err)
	}
	if before := len(slices.Concat(Encodings(short)...)); len(long) >= before {
		t.Errorf("long blocks take %d bytes, and short ones %d", len(long), before)
	}
}

func FuzzDecodeAll(f *testing.F) {
	f.Add(Build([]chunk.Chunk{named(sample.Text(1, 500)), named(sample.Text(2, 90))})[0].Encoded)
	f.Add(Build([]chunk.Chunk{named(sample.Noise(1, 50))})[0].Encoded)
	f.Fuzz(func(t *testing.T, buf []byte) {
		blocks, err := DecodeAll(buf)
		if err == nil && !bytes.Equal(bytes.Join(Encodings(blocks), nil), buf) {
			t.Fatal("the blocks do not cover the input")
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func BenchmarkBuild(b *testing.B) {
	for name, data := range map[string][]byte{"noise": sample.Noise(1, 64<<10), "text": sample.Text(1, 64<<10)} {
		chunks := []chunk.Chunk{named(data)}
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				Build(chunks)
			}
		})
	}
}
