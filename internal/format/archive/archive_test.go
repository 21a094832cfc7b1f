package archive

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/zstandard"
)

// rows returns a dump in which so many rows of a thousand differ from those of version zero.
func rows(size, changed int) []byte {
	rng, edits := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	var b []byte
	for id := 0; len(b) < size; id++ {
		cents := rng.IntN(1e6)
		if edits.IntN(1000) < changed {
			cents = edits.IntN(1e9)
		}
		b = fmt.Appendf(b, "INSERT INTO shipments VALUES(%d,'%x',%d,'%x');\n", id, rng.Uint64(), cents, rng.Uint64())
	}
	return b
}

func gzipped(content []byte) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write(content)
	_ = w.Close()
	return b.Bytes()
}

// save stores a file, and returns it with its extents.
func save(store chunk.Map, data []byte) (File, []manifest.Extent) {
	builder := manifest.NewFileBuilder(nil, func(node manifest.Node) error {
		store.Add(node.Data)
		return nil
	})
	parts, _ := chunk.Split(data, true)
	var extents []manifest.Extent
	for _, part := range parts {
		x := manifest.Extent{Name: store.Add(part), Size: uint64(len(part)), Cut: manifest.CutOf(part)}
		extents = append(extents, x)
		_ = builder.Add(x)
	}
	content, _ := builder.Finish()
	return FileOf(content), extents
}

// send sends a file to a site that has the old ones, so many chunks at a time and in
// any order. It returns the bytes that this took, and those that were not opened.
func send(t testing.TB, file []byte, olds [][]byte, chunks int, thorough bool) (sent, left int) {
	t.Helper()
	sender, receiver := chunk.Map{}, chunk.Map{}
	var span Span
	for _, old := range olds {
		f, _ := save(sender, old)
		save(receiver, old)
		span.Old = append(span.Old, f)
	}
	var extents []manifest.Extent
	span.File, extents = save(sender, file)
	var spans []Span
	groups := slices.Collect(slices.Chunk(extents, chunks))
	for _, group := range groups {
		span.Offset, span.Size = span.Offset+span.Size, 0
		for _, x := range group {
			span.Size += x.Size
		}
		spans = append(spans, span)
	}
	var opener Opener
	compressor, _ := zstd.NewWriter(nil)
	src := Source{sender, sender}
	for _, i := range rand.New(rand.NewPCG(3, 0)).Perm(len(spans)) {
		wanted := map[chunk.Name]bool{}
		for _, x := range groups[i] {
			wanted[x.Name] = true
		}
		route, err := opener.Survey(t.Context(), src, spans[i])
		if err != nil {
			t.Fatal(err)
		}
		opened := new(Opener).Encode(t.Context(), src, Order{Spans: spans[i : i+1], Routes: map[int]Route{0: route}, Wanted: wanted, Thorough: thorough, Encoders: zstandard.Encoders()})
		got, err := opened.Decode(t.Context(), receiver, zstandard.Encoders)
		if err != nil {
			t.Fatal(err)
		}
		for _, x := range groups[i] {
			if wanted[x.Name] {
				left += int(x.Size)
			} else if !slices.ContainsFunc(got, func(c chunk.Chunk) bool { return c.Name == x.Name }) {
				t.Fatalf("a chunk of span %d did not come back", i)
			}
		}
		for _, stream := range [][]byte{opened.Head, opened.Steps, opened.Literals} {
			sent += len(compressor.EncodeAll(stream, nil))
		}
	}
	return sent + left, left
}

func TestOnlyTheChangeInContentIsSent(t *testing.T) {
	was, now := rows(3<<20, 0), rows(3<<20, 20)
	file, other := gzipped(now), bytes.ToUpper(was)
	for name, olds := range map[string][][]byte{
		"compressed":        {gzipped(was)},
		"plain":             {was},
		"the second of two": {gzipped(other), was},
		"moved":             {gzipped(slices.Concat(was[2<<20:], other[:1<<20], was[:2<<20]))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if sent, _ := send(t, file, olds, 7, false); sent > len(file)/12 {
				t.Errorf("a file of %d bytes took %d", len(file), sent)
			}
		})
	}
}

func TestWhatHasNoBaseIsNotOpened(t *testing.T) {
	text := rows(4<<20, 0)
	file := gzipped(text)
	for name, olds := range map[string][][]byte{"none": nil, "a namesake": {bytes.Repeat([]byte("something else"), 1<<17)}, "a small one": {[]byte("x")}} {
		if _, left := send(t, file, olds, 99, true); left != len(file) {
			t.Errorf("%s: %d bytes were opened", name, len(file)-left)
		}
	}
	if _, left := send(t, text, [][]byte{text}, 3, true); left != len(text) {
		t.Error("a plain file was opened")
	}
}

func TestANewStretchLeavesTheRestOpened(t *testing.T) {
	was := rows(14<<20, 0)
	fresh := bytes.ToUpper(rows(20<<20, 0))
	file := gzipped(slices.Concat(was[:2<<20], fresh, was[2<<20:]))
	most := len(gzipped(fresh)) + len(gzipped(was))/20
	if sent, left := send(t, file, [][]byte{gzipped(was)}, 250, false); left == 0 || sent > most {
		t.Errorf("it took %d bytes, of which %d were not opened, and may take %d", sent, left, most)
	}
}

func TestDamagedFilesArriveAsTheyAre(t *testing.T) {
	whole := gzipped(rows(2<<20, 0))
	damaged := bytes.Clone(whole)
	clear(damaged[len(damaged)/2:][:999])
	for _, pair := range [][2][]byte{{damaged, whole}, {whole, damaged}, {whole[:len(whole)/2], whole}, {whole, whole[:99]}, {gzipped(whole), whole}} {
		send(t, pair[0], pair[1:], 4, true)
	}
}

func FuzzDecode(f *testing.F) {
	store := chunk.Map{}
	old, _ := save(store, gzipped(rows(2000, 0)))
	file, extents := save(store, gzipped(rows(2000, 200)))
	var opener Opener
	seed := opener.Encode(f.Context(), Source{store, store}, Order{Spans: []Span{{File: file, Size: file.Size, Old: []File{old}}}, Wanted: map[chunk.Name]bool{extents[0].Name: true}})
	f.Add(seed.Head, seed.Steps, seed.Literals)
	for _, pack := range []func([]byte) []byte{func(b []byte) []byte { return goZstd(b) }, func(b []byte) []byte { return zipped(zipped(b)) }} {
		old, _ := save(store, pack(rows(20_000, 0)))
		file, extents := save(store, pack(rows(20_000, 20)))
		order := Order{Spans: []Span{{File: file, Size: file.Size, Old: []File{old}}}, Wanted: map[chunk.Name]bool{extents[0].Name: true}, Encoders: zstandard.Encoders()}
		if seed = opener.Encode(f.Context(), Source{store, store}, order); len(seed.Head) == 0 {
			f.Fatal("a seed was not opened")
		}
		f.Add(seed.Head, seed.Steps, seed.Literals)
	}
	f.Fuzz(func(t *testing.T, head, steps, literals []byte) {
		opened := Opened{Head: head}
		opened.Steps, opened.Literals = steps, literals
		chunks, _ := opened.Decode(t.Context(), store, zstandard.Encoders)
		for _, c := range chunks {
			if c.Name != chunk.Sum(c.Data) {
				t.Error("a chunk does not match its name")
			}
		}
	})
}

// BenchmarkPairs sends each file 2.X that matches $ARCHIVE_FILES against the file 1.X beside it.
func BenchmarkPairs(b *testing.B) {
	paths, _ := filepath.Glob(os.Getenv("ARCHIVE_FILES"))
	for _, path := range paths {
		b.Run(filepath.Base(path), func(b *testing.B) {
			file, err := os.ReadFile(path)
			old, errOld := os.ReadFile(filepath.Join(filepath.Dir(path), strings.Replace(filepath.Base(path), "2.", "1.", 1)))
			if err != nil || errOld != nil {
				b.Fatal(err, errOld)
			}
			for b.Loop() {
				chunks := 64
				if Sniff(file) == Zstd {
					chunks = 200
				}
				sent, left := send(b, file, [][]byte{old}, chunks, false)
				b.ReportMetric(float64(sent)/1e3, "kB-sent")
				b.ReportMetric(float64(left)/1e3, "kB-unopened")
			}
		})
	}
}
