package archive

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/sample"
)

func zipped(members ...[]byte) []byte {
	var b bytes.Buffer
	w := zip.NewWriter(&b)
	for i, content := range members {
		member, _ := w.Create(fmt.Sprint("member-", i))
		_, _ = member.Write(content)
	}
	_ = w.Close()
	return b.Bytes()
}

func tarred(members ...[]byte) []byte {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	for i, content := range members {
		_ = w.WriteHeader(&tar.Header{Name: fmt.Sprint("member-", i), Size: int64(len(content))})
		_, _ = w.Write(content)
	}
	_ = w.Close()
	return b.Bytes()
}

// jar cuts content into members at lines that are the same in each version.
func jar(content []byte) []byte { return zipped(bytes.SplitAfter(content, []byte("000,'"))...) }

func image(t *testing.T, content []byte, format ...string) []byte {
	t.Helper()
	raw, out := filepath.Join(t.TempDir(), "raw"), filepath.Join(t.TempDir(), "out")
	// Noise is stored as it is, among the compressed clusters.
	if err := os.WriteFile(raw, slices.Concat(sample.Noise(1, 200<<10), content, make([]byte, 1<<20))[:len(content)&^511+1<<20], 0o600); err != nil {
		t.Fatal(err)
	}
	through(t, nil, slices.Concat([]string{"qemu-img", "convert", "-f", "raw", "-O"}, format, []string{raw, out})...)
	data, err := os.ReadFile(out)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestStreamsAreOpenedInEachContainer(t *testing.T) {
	readme := sample.Text(1, 300<<10)
	for name, pack := range map[string]func(*testing.T, []byte) []byte{
		"gzip in tar":  func(_ *testing.T, b []byte) []byte { return tarred(readme, gzipped(b)) },
		"a jar in tar": func(_ *testing.T, b []byte) []byte { return tarred(readme, jar(b)) },
		"a jar in zip": func(_ *testing.T, b []byte) []byte { return zipped(jar(b)) },
		"short gzip files in zip": func(_ *testing.T, b []byte) []byte {
			var members [][]byte
			for _, part := range bytes.SplitAfter(b, []byte("000,'")) {
				members = append(members, gzipped(part))
			}
			return zipped(members...)
		},
		"a jar in gzip": func(_ *testing.T, b []byte) []byte { return gzipped(tarred(readme, jar(b))) },
		"a jar in zstd": func(_ *testing.T, b []byte) []byte { return goZstd(tarred(readme, jar(b))) },
		"qcow2":         func(t *testing.T, b []byte) []byte { return image(t, b, "qcow2", "-c") },
		"VMDK":          func(t *testing.T, b []byte) []byte { return image(t, b, "vmdk", "-o", "subformat=streamOptimized") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			now := pack(t, rows(5<<20, 20))
			if sent, left := send(t, now, [][]byte{pack(t, rows(5<<20, 0))}, 60, false); sent > len(now)/16 {
				t.Errorf("a file of %d bytes took %d, of which %d were not opened", len(now), sent, left)
			}
		})
	}
}

func TestOnlyCompressedPartsOfContainersAreOpened(t *testing.T) {
	text := rows(2<<20, 0)
	for name, c := range map[string]struct {
		file []byte
		want int
	}{"a plain tar": {tarred(text), 0}, "gzip in it": {tarred(text[:200<<10], gzipped(text)), 1}, "a plain qcow2": {image(t, text, "qcow2"), 0}} {
		store := chunk.Map{}
		file, _ := save(store, c.file)
		if got := new(Opener).Compressed(t.Context(), Source{store, store}, []Span{{File: file, Size: file.Size, Old: []File{file}}}); len(got) != c.want {
			t.Errorf("%s: %d spans are to be opened", name, len(got))
		}
	}
}

func TestDeepAndSwellingNestsArriveAsTheyAre(t *testing.T) {
	t.Parallel()
	nest := func(changed int) []byte {
		b := rows(1<<20, changed)
		for range 30 {
			b = zipped(rows(5000, changed), b)
		}
		return b
	}
	zeros := gzipped(make([]byte, 8<<20))
	bomb := func(changed int) []byte {
		return gzipped(slices.Concat(rows(1<<20, changed), bytes.Repeat(zeros, 500)))
	}
	for _, pack := range []func(int) []byte{nest, bomb} {
		if sent, _ := send(t, pack(200), [][]byte{pack(0)}, 250, true); sent > len(pack(200))*9/8 {
			t.Errorf("a file of %d bytes took %d", len(pack(200)), sent)
		}
	}
}

// sparse stores a file that has a hole between two parts.
func sparse(store chunk.Map, before []byte, hole uint64, after []byte) (File, []manifest.Extent) {
	builder := manifest.NewFileBuilder(nil, func(node manifest.Node) error {
		store.Add(node.Data)
		return nil
	})
	_, first := save(store, before)
	_, last := save(store, after)
	for _, x := range slices.Concat(first, []manifest.Extent{{Size: hole}}, last) {
		_ = builder.Add(x)
	}
	content, _ := builder.Finish()
	return FileOf(content), slices.Concat(first, last)
}

func TestAHoleIsPassedInBothVersions(t *testing.T) {
	store, wanted := chunk.Map{}, map[chunk.Name]bool{}
	old, _ := sparse(store, gzipped(rows(200<<10, 0)), 5000, gzipped(bytes.ToLower(rows(200<<10, 0))))
	file, extents := sparse(store, gzipped(rows(200<<10, 20)), 3<<20, gzipped(bytes.ToLower(rows(200<<10, 20))))
	for _, x := range extents {
		wanted[x.Name] = true
	}
	opened := new(Opener).Encode(t.Context(), Source{store, store}, Order{Spans: []Span{{File: file, Size: file.Size, Old: []File{old}}}, Wanted: wanted})
	got, err := opened.Decode(t.Context(), store, nil)
	if err != nil || !slices.EqualFunc(got, extents, func(c chunk.Chunk, x manifest.Extent) bool { return c.Name == x.Name }) {
		t.Errorf("%d chunks of %d came back: %v", len(got), len(extents), err)
	}
}

func TestASmallChangeFarIntoALongFileIsNotWorthReadingTo(t *testing.T) {
	store := chunk.Map{}
	file, _ := sparse(store, gzipped(rows(200<<10, 0)), 100<<30, gzipped(rows(200<<10, 20)))
	var opener Opener
	route, err := opener.Survey(t.Context(), Source{store, store}, Span{File: file, Offset: file.Size - 100, Size: 100, Old: []File{file}})
	if read := opener.index(file).frontier(t.Context()).Offset; err != nil || route.From.Layout != deflate.Plain || read > 0 {
		t.Errorf("it read %d bytes: %v", read, err)
	}
}
