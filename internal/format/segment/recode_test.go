package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/sample"
)

func TestRecodingShrinksABodyWithoutItsBases(t *testing.T) {
	bases := [][]byte{sample.Text(1, 60_000)}
	chunks := []chunk.Chunk{chunk.New(append([]byte("new"), bases[0]...)), chunk.New(sample.Text(2, 90_000)), chunk.New(sample.Noise(3, 50_000))}
	opened := archive.Opened{Head: sample.Text(4, 50_000)}
	quick, _ := Encode(block.Build(chunks), bases, opened, Quick)
	parsed, err := Parse(quick, 1)
	if err != nil {
		t.Fatal(err)
	}
	strong, err := parsed.Recode()
	if err != nil || len(quick)-len(strong) < parsed.Compressible()/8 {
		t.Fatalf("%d bytes became %d: %v", len(quick), len(strong), err)
	}
	got, err := decode(strong, bases)
	for _, c := range chunks {
		if !got[c.Name] {
			t.Errorf("a chunk is missing: %v", err)
		}
	}
	parsed, _ = Parse(strong, 1)
	if back, err := parsed.Opened(nil); err != nil || !bytes.Equal(back.Head, opened.Head) || parsed.Effort != Strong {
		t.Errorf("the opened part has changed: %v", err)
	}
}

func TestALogThatHasOnlyThePhrasesOfItsBaseGoesAsItIs(t *testing.T) {
	log := func(seed uint64) (text []byte) {
		for rng := rand.New(rand.NewPCG(seed, 0)); len(text) < 900_000; {
			text = fmt.Appendf(text, "%d GET /%.12s/index.html %d Mozilla/5.0 (X11; Linux x86_64) Gecko/20100101\n", rng.IntN(1e4), chunk.Sum([]byte{byte(rng.IntN(20))}), rng.IntN(1e4))
		}
		return text
	}
	parts, _ := chunk.Split(log(2), true)
	var chunks []chunk.Chunk
	for _, part := range parts {
		chunks = append(chunks, chunk.New(part))
	}
	for seed, want := range map[uint64]bool{1: false, 2: true} {
		if _, patched := Encode(block.BuildLong(chunks, nil), [][]byte{log(seed)}, archive.Opened{}, Quick); patched != want {
			t.Errorf("against log %d, patched is %v", seed, patched)
		}
	}
}

func FuzzBWT(f *testing.F) {
	for _, size := range []int{300, 9000} {
		packed, _ := packBWT(sample.Text(1, size))
		f.Add(packed[1:], uint16(size))
	}
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		_, _ = stream{int(size) + len(data) + 2, append([]byte{bwtCoder}, data...)}.expand(nil)
		_ = unpackBWT(data, make([]byte, size))
		if packed, err := packBWT(data); err == nil {
			back := make([]byte, len(data))
			if err := unpackBWT(packed[1:], back); err != nil || !bytes.Equal(back, data) {
				t.Errorf("%d bytes don't come back: %v", len(data), err)
			}
		}
	})
}
