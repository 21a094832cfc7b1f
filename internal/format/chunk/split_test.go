package chunk

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"
)

func sizes(chunks [][]byte) []int {
	out := make([]int, len(chunks))
	for i, c := range chunks {
		out[i] = len(c)
	}
	return out
}

// The cut points and the hash are format. If this test fails, every stored file looks new.
func TestGolden(t *testing.T) {
	chunks, _ := Split(slices.Concat(sample.Noise(1, 500_000), make([]byte, 200_000), sample.Noise(2, 200_000)), true)
	const want = "[95598 50841 69148 60177 49925 54908 87241 49152 49152 49152 49152 61747 97142 76665]"
	if got := fmt.Sprint(sizes(chunks)); got != want {
		t.Errorf("sizes = %s", got)
	}
	if got := Sum(nil).String(); got != "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262" {
		t.Errorf("the name of no bytes is %s", got)
	}
}

// mixed draws data with noise, runs of one byte and short repeating patterns.
func mixed(t *rapid.T) []byte {
	var data []byte
	for range rapid.IntRange(0, 5).Draw(t, "pieces") {
		n := rapid.IntRange(0, 400).Draw(t, "KiB")<<10 + rapid.IntRange(0, 9).Draw(t, "odd")
		period := rapid.SampledFrom([]int{1, 2, 3000, n + 1}).Draw(t, "period")
		data = append(data, bytes.Repeat(sample.Noise(rapid.Byte().Draw(t, "seed"), period), n/period+1)[:n]...)
	}
	return data
}

func TestMarksFollowTheirDefinition(t *testing.T) {
	data := sample.Noise(3, 1<<20+77)
	var want []mark
	var hash uint64
	for i, b := range data[:len(data)-1] {
		if hash = hash<<1 + gear[b]; hash >= threshold && i+1 >= hashWindow {
			want = append(want, mark{i + 1, hash})
		}
	}
	if got := findMarks(data, hashWindow, len(data)); !slices.Equal(got, want) {
		t.Errorf("found %d marks, want %d", len(got), len(want))
	}
}

func TestCutsDoNotDependOnBuffers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := mixed(t)
		whole, rest := Split(data, true)
		if len(rest) > 0 || !bytes.Equal(bytes.Join(whole, nil), data) {
			t.Fatal("the chunks are not the data")
		}
		for _, size := range sizes(whole) {
			if size >= 2*MinCut || size < MinCut && len(whole) > 1 {
				t.Fatalf("a chunk of %d bytes", size)
			}
		}
		var pieces [][]byte
		for start, end := 0, 0; start < len(data); {
			end = min(end+rapid.IntRange(1, 20).Draw(t, "read")*50_001, len(data))
			chunks, rest := Split(data[start:end], end == len(data))
			pieces = append(pieces, chunks...)
			start = end - len(rest)
		}
		if !slices.Equal(sizes(pieces), sizes(whole)) {
			t.Fatalf("in pieces %v, whole %v", sizes(pieces), sizes(whole))
		}
	})
}

func TestAnInsertionChangesFewChunks(t *testing.T) {
	data := sample.Noise(4, 8<<20)
	old := Map{}
	chunks, _ := Split(data, true)
	for _, c := range chunks {
		old.Add(c)
	}
	chunks, _ = Split(slices.Insert(data, 3<<20, sample.Noise(5, 100)...), true)
	if fresh := slices.DeleteFunc(chunks, func(c []byte) bool { return old[Sum(c)] != nil }); len(fresh) > 2 {
		t.Errorf("%d new chunks", len(fresh))
	}
}

func TestNameEncodings(t *testing.T) {
	name := Sum([]byte("x"))
	var back Name
	if err := back.UnmarshalText([]byte(name.String())); err != nil || back != name {
		t.Errorf("text: %v, %v", back, err)
	}
	encoded, err := cbor.Marshal(name)
	if err != nil || len(encoded) != NameSize+2 {
		t.Errorf("CBOR: %x, %v", encoded, err)
	}
	if cbor.Unmarshal([]byte{0x41, 1}, &back) == nil || back.UnmarshalText([]byte("abcd")) == nil {
		t.Error("a short name was accepted")
	}
}

func BenchmarkSplit(b *testing.B) {
	data := sample.Noise(6, 4<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Split(data, true)
	}
}
