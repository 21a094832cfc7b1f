package deflate

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func rows(seed uint64, size int) []byte {
	rng := rand.New(rand.NewPCG(seed, 0))
	words := strings.Fields("crate of steel coffee fragile call the driver before noon port pallet keep dry invoice")
	var b []byte
	for id := 0; len(b) < size; id++ {
		b = fmt.Appendf(b, "%d\t%x\t", id, rng.Uint32())
		for range rng.IntN(12) {
			b = append(append(b, words[rng.IntN(len(words))]...), ' ')
		}
		b = append(b, '\n')
	}
	return b
}

func gzipped(content []byte, level int) []byte {
	var b bytes.Buffer
	w, _ := gzip.NewWriterLevel(&b, level)
	w.Name = "rows"
	_, _ = w.Write(content)
	_ = w.Close()
	return b.Bytes()
}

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

// dumped imitates pg_dump's custom format.
func dumped(frameSize int, tables ...[]byte) []byte {
	dump := []byte("PGDMP\x01\x0f\x00\x04\x08\x01\x01 table of contents")
	for _, table := range tables {
		var b bytes.Buffer
		w := zlib.NewWriter(&b)
		_, _ = w.Write(table)
		_ = w.Close()
		for dump = append(dump, "\x01\x00\x07\x00\x00\x00"...); b.Len() > 0; {
			frame := b.Next(frameSize)
			dump = append(binary.LittleEndian.AppendUint32(append(dump, 0), uint32(len(frame))), frame...)
		}
		dump = append(dump, 0, 0, 0, 0, 0)
	}
	return dump
}

type failer interface{ Fatalf(string, ...any) }

// roundTrip opens a file piece by piece, makes each again, and returns the content and the recipes' size.
func roundTrip(t failer, file []byte, layout Layout, limits Limits) (content []byte, recipes int) {
	var p, again Piece
	var writer, reader Codec
	limits.Recipe = true
	for at := (Point{Layout: layout}); at.Offset < int64(len(file)); {
		rest := file[at.Offset:]
		p.Open(rest, at, limits)
		recipe := writer.Recipe(&p, nil)
		if made, err := reader.Bytes(recipe, p.Content, nil, p.Size); err != nil || !bytes.Equal(made, rest[:p.Size]) {
			t.Fatalf("the piece at %d comes back as %d bytes of %d: %v", at.Offset, len(made), p.Size, err)
		}
		own, end := p.Content[len(at.Window):], p.End()
		sparse := at
		sparse.Window = p.Needed()
		again.Open(rest, sparse, Limits{Until: limits.Until, Content: limits.Content})
		if !bytes.Equal(again.Content[len(at.Window):], own) {
			t.Fatalf("the piece at %d needs more of its window", at.Offset)
		}
		content = append(content, own...)
		recipes += len(recipe)
		if len(p.Content) > limits.Content+MaxExcess || end.Content != int64(len(content)) {
			t.Fatalf("the piece at %d has %d bytes of content, and ends at %d, not %d", at.Offset, len(p.Content), end.Content, len(content))
		}
		if end.Offset == at.Offset && end.Bit <= at.Bit && end.Inside == at.Inside {
			t.Fatalf("the piece at %d gets nowhere", at.Offset)
		}
		at = end
	}
	return content, recipes
}

func TestTheUsualEncodersNeedNextToNoCorrections(t *testing.T) {
	text := rows(1, 1<<20)
	python := `import sys,zlib; z=zlib.compressobj(%d,8,31,%d); sys.stdout.buffer.write(z.compress(sys.stdin.buffer.read())+z.flush())`
	commands := [][]string{{"pigz"}, {"zip", "-q"}, {"python3", "-c", fmt.Sprintf(python, 6, 9)}}
	for level := 1; level <= 9; level++ {
		commands = append(commands, []string{"gzip", fmt.Sprint(-level)}, []string{"python3", "-c", fmt.Sprintf(python, level, 8)})
	}
	for _, command := range commands {
		t.Run(strings.Join(command, " "), func(t *testing.T) {
			t.Parallel()
			cmd := exec.Command(command[0], command[1:]...)
			cmd.Stdin = bytes.NewReader(text)
			file, err := cmd.Output()
			if err != nil {
				t.Skip(err)
			}
			content, recipes := roundTrip(t, file, Sniff(file[:48<<10]), Limits{Until: 1 << 20, Content: 4 << 20})
			if !bytes.Contains(content, text) {
				t.Error("the content is not what was compressed")
			}
			// A system's zlib may be another library by that name.
			if limit := map[bool]int{false: len(file) / 1000, true: len(file) / 4}[command[0] != "gzip"]; recipes > limit {
				t.Errorf("the recipe of %d bytes takes %d", len(file), recipes)
			}
		})
	}
}

func TestAFileOpensToTheSameContentInPiecesOfAnySize(t *testing.T) {
	a, b := rows(1, 400<<10), rows(2, 300)
	files := [][]byte{gzipped(a, 6), gzipped(a, 1), gzipped(a, 0), append(gzipped(b, 9), gzipped(a, 9)...), zipped(b, a, nil, b), dumped(4096, b, a, b), dumped(7, a)}
	rapid.Check(t, func(t *rapid.T) {
		file := files[rapid.IntRange(0, len(files)-1).Draw(t, "file")]
		layout := max(Scattered, Sniff(file))
		limits := Limits{Until: rapid.IntRange(3000, 200<<10).Draw(t, "until"), Content: rapid.IntRange(3000, 500<<10).Draw(t, "content")}
		if content, _ := roundTrip(t, file, layout, limits); !bytes.Contains(content, a) {
			t.Fatal("the content is not what was compressed")
		}
		var p Piece
		p.Open(file, Point{Layout: layout}, Limits{Until: len(file), Content: 1 << 20})
		whole, offset := bytes.Clone(p.Content), rapid.Int64Range(0, int64(len(file)-1)).Draw(t, "offset")
		from := p.Before(offset)
		p.Open(file[from.Offset:], from, Limits{Until: len(file), Content: 1 << 20})
		if from.Offset > offset || !bytes.Equal(p.Content[len(from.Window):], whole[from.Content:]) {
			t.Fatalf("the point at %d is wrong", from.Offset)
		}
	})
}

func TestDamagedFilesComeBackAsTheyAre(t *testing.T) {
	a := rows(1, 100<<10)
	files := [][]byte{gzipped(a, 6), zipped(a[:999], a, gzipped(a, 6)), dumped(512, a, a[:99])}
	rapid.Check(t, func(t *rapid.T) {
		file := bytes.Clone(files[rapid.IntRange(0, len(files)-1).Draw(t, "file")])
		layout := Sniff(file)
		for range rapid.IntRange(0, 4).Draw(t, "flips") {
			file[rapid.IntRange(0, len(file)-1).Draw(t, "at")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		}
		roundTrip(t, file[:len(file)-rapid.IntRange(0, len(file)).Draw(t, "cut")], layout, Limits{Until: 10 << 10, Content: 1 << 20})
	})
}

func TestAFileThatExpandsHugelyIsOpenedInBoundedPieces(t *testing.T) {
	content, _ := roundTrip(t, gzipped(make([]byte, 40<<20), 9), Scattered, Limits{Until: 1 << 20, Content: 1 << 20})
	if len(content) < 40<<20 {
		t.Errorf("it opens to %d bytes", len(content))
	}
}

func TestSniff(t *testing.T) {
	text, noise := rows(1, 300<<10), make([]byte, 300<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for i, c := range []struct {
		file []byte
		want Layout
	}{
		{text, Plain}, {noise, Plain}, {gzipped(noise, 6), Plain}, {zipped(noise), Plain}, {nil, Plain},
		{gzipped(text, 6), Scattered}, {zipped(text[:2000], text), Scattered}, {dumped(4096, text), Framed},
	} {
		if got := Sniff(c.file[:min(len(c.file), 48<<10)]); got != c.want {
			t.Errorf("file %d has layout %d, want %d", i, got, c.want)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	a := rows(1, 600)
	for _, file := range [][]byte{gzipped(a, 6), gzipped(a[:40], 6), gzipped(a[:40], 0), zipped(a, a[:9]), dumped(50, a)} {
		f.Add(file, uint16(100))
	}
	f.Fuzz(func(t *testing.T, file []byte, until uint16) {
		roundTrip(t, file, max(Scattered, Sniff(file)), Limits{Until: 16 + int(until), Content: 1 << 20})
	})
}

func FuzzImages(f *testing.F) {
	var stream bytes.Buffer
	w, _ := flate.NewWriter(&stream, 6)
	_, _ = w.Write(rows(1, 600))
	_ = w.Close()
	head := make([]byte, 128)
	copy(head, qcowMagic)
	head[7], head[23], head[47], head[110], head[111] = 3, clusterBits, 104, 2, 0
	f.Add(head, slices.Concat(stream.Bytes(), stream.Bytes(), []byte("rest")), uint16(100))
	f.Add([]byte("KDMV\x03\x00\x00\x00\x01\x00\x03\x00"), stream.Bytes(), uint16(9))
	f.Fuzz(func(t *testing.T, head, clusters []byte, until uint16) {
		file := slices.Concat(head, make([]byte, clusterSize-len(head)%clusterSize), clusters)
		Sniff(file)
		roundTrip(t, clusters, Clustered, Limits{Until: 16 + int(until), Content: 1 << 20})
		roundTrip(t, file, Clustered, Limits{Until: clusterSize/2 + int(until), Content: 1 << 20})
	})
}

func FuzzRecipe(f *testing.F) {
	var codec Codec
	a := rows(1, 600)
	for _, file := range [][]byte{gzipped(a, 1), zipped(a, a[:9]), dumped(50, a)} {
		var p Piece
		p.Open(file, Point{Layout: Sniff(file)}, Limits{Until: len(file), Content: 1 << 20, Recipe: true})
		f.Add(codec.Recipe(&p, nil), p.Content)
	}
	f.Fuzz(func(t *testing.T, recipe, content []byte) {
		if made, err := codec.Bytes(recipe, content, nil, 4096); err == nil && len(made) > 4096 {
			t.Errorf("it makes %d bytes", len(made))
		}
	})
}

// BenchmarkFiles opens and remakes the files that match $DEFLATE_FILES.
func BenchmarkFiles(b *testing.B) {
	paths, _ := filepath.Glob(os.Getenv("DEFLATE_FILES"))
	for _, path := range paths {
		b.Run(filepath.Base(path), func(b *testing.B) {
			file, err := os.ReadFile(path)
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				content, recipes := roundTrip(b, file, Sniff(file), Limits{Until: 4 << 20, Content: 16 << 20})
				b.SetBytes(int64(len(content)))
				b.ReportMetric(100*float64(recipes)/float64(len(file)), "%recipe")
			}
		})
	}
}
