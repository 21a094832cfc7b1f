package archive

import (
	"bytes"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// through returns what a program makes of content.
func through(t *testing.T, content []byte, command ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath(command[0]); err != nil {
		t.Skip("this needs", command[0])
	}
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Stdin = bytes.NewReader(content)
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return out
}

func goZstd(content []byte, options ...zstd.EOption) []byte {
	var b bytes.Buffer
	w, _ := zstd.NewWriter(&b, options...)
	_, _ = w.Write(content)
	_ = w.Close()
	return b.Bytes()
}

func TestZstdTakesLittleMoreThanTheChange(t *testing.T) {
	type packer func(*testing.T, []byte) []byte
	program := func(command ...string) packer {
		return func(t *testing.T, content []byte) []byte { return through(t, content, command...) }
	}
	file := func(level string) packer { // The program knows the size of a file, and not that of a pipe.
		return func(t *testing.T, content []byte) []byte {
			return through(t, content, "sh", "-c", `f=$0/in; cat >$f && zstd -q -c $1 $f`, t.TempDir(), level)
		}
	}
	for name, c := range map[string]struct {
		pack         packer
		size, chunks int
	}{
		"jobs in several segments": {program("zstd", "-q"), 36 << 20, 100},
		"jobs of over 6 MiB":       {program("zstd", "-q", "-9"), 40 << 20, 150},
		"short jobs, on 3 threads": {program("zstd", "-q", "-1", "-T3"), 12 << 20, 30},
		"a file of whole jobs":     {file("-2"), 8 << 20, 250},
		"a small file":             {file("-3"), 200 << 10, 250},
		"a file within its window": {file("-6"), 1500 << 10, 250},
		"on one thread":            {program("zstd", "-q", "--single-thread"), 12 << 20, 250},
		"frames of pzstd":          {program("pzstd", "-q", "-1", "-p2"), 12 << 20, 40},
		"Go's":                     {func(_ *testing.T, content []byte) []byte { return goZstd(content) }, 12 << 20, 250},
		"Go's fastest":             {func(_ *testing.T, content []byte) []byte { return goZstd(content, zstd.WithEncoderLevel(1)) }, 6 << 20, 250},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			through(t, nil, "zstd", "-V")
			now := c.pack(t, rows(c.size, 20)[:c.size])
			if sent, left := send(t, now, [][]byte{c.pack(t, rows(c.size, 0)[:c.size])}, c.chunks, false); sent > len(now)/16 {
				t.Errorf("a file of %d bytes took %d, of which %d were not opened", len(now), sent, left)
			}
		})
	}
}

// On such words, neighbouring levels write the same first block.
func TestZstdLevelsThatBeginAlikeAreToldApart(t *testing.T) {
	table := func(changed int) (b []byte) {
		rng := rand.New(rand.NewPCG(1, 0))
		words := make([]string, 3000)
		for i := range words {
			words[i] = strconv.FormatUint(rng.Uint64()>>(24+8*rng.IntN(4)), 16)
		}
		for id := 0; len(b) < 9<<20; id++ {
			if b = strconv.AppendInt(b, int64(id), 10); id%10_000 == changed {
				b = append(b, " changed"...)
			}
			for range 9 {
				b = append(append(b, ' '), words[rng.IntN(len(words))]...)
			}
			b = append(b, '\n')
		}
		return b
	}
	for _, level := range []string{"-10", "-11", "-12"} {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			now := through(t, table(0), "zstd", "-q", level)
			if sent, left := send(t, now, [][]byte{through(t, table(1), "zstd", "-q", level)}, 1000, false); sent > len(now)/16 {
				t.Errorf("a file of %d bytes took %d, of which %d were not opened", len(now), sent, left)
			}
		})
	}
}

func TestAnyCodecServesAsTheBaseOfAnother(t *testing.T) {
	was, now := rows(3<<20, 0), rows(3<<20, 20)
	for name, pair := range map[string][2][]byte{"a rotated log": {goZstd(now), was}, "from gzip": {goZstd(now), gzipped(was)}, "to gzip": {gzipped(now), goZstd(was)}} {
		if sent, _ := send(t, pair[0], pair[1:], 250, false); sent > len(pair[0])/16 {
			t.Errorf("%s: a file of %d bytes took %d", name, len(pair[0]), sent)
		}
	}
}

func TestDamagedAndUnknownZstdArrivesAsItIs(t *testing.T) {
	t.Parallel()
	text := rows(3<<20, 0)
	whole := goZstd(text)
	damaged := bytes.Clone(whole)
	clear(damaged[len(damaged)/2:][:999])
	unknown := goZstd(text, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	bomb := goZstd(make([]byte, 1<<20))
	for _, pair := range [][2][]byte{
		{damaged, whole}, {whole, damaged}, {whole[:len(whole)/2], whole}, {whole, whole[:99]}, {goZstd(whole), whole}, {unknown, whole},
		{slices.Concat(whole, text), whole}, {slices.Concat(bytes.Repeat(bomb, 4000), whole), whole},
	} {
		if sent, _ := send(t, pair[0], pair[1:], 250, true); sent > len(pair[0])+len(pair[0])/50 {
			t.Errorf("a file of %d bytes took %d", len(pair[0]), sent)
		}
	}
}
