package workload

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// A corpus hands out the machine's real files, in runs of neighbours so that
// copies keep their folders, and makes prose from their words.
type corpus struct {
	// stock is what hosts begin with. It is handed out again when it is used up,
	// as the same packages are installed on many hosts.
	stock []sample
	taken int
	// reserve is what arrives on later nights. No file of it is handed out twice.
	reserve []sample
	names   []string // some real paths
	words   []string // running text
}

// A sample is a real file, or made-up text of that size if the path is empty.
type sample struct {
	path string
	name string // relative to the corpus's root
	size int
}

const (
	runLength = 200     // files that stay together
	wordCount = 1 << 21 // words to make prose from
)

func loadCorpus(ctx context.Context, roots []string, largest int, rng *rand.Rand) (*corpus, error) {
	if len(roots) == 0 {
		roots = []string{"/usr/include", "/usr/share", "/usr/lib"}
		if r, err := proc.Here().Succeed(ctx, exec.Command("go", "env", "GOROOT")); err == nil {
			roots = append(roots, string(r.LastLine())+"/")
		}
	}
	found := make([][]sample, len(roots))
	var scans sync.WaitGroup
	for i, root := range roots {
		scans.Go(func() { found[i] = scan(root, "", largest) })
	}
	scans.Wait()
	runs := slices.Collect(slices.Chunk(slices.Concat(found...), runLength))
	if len(runs) < 5 {
		return nil, fmt.Errorf("found too few small files in %s: name folders with a few thousand with --corpus", strings.Join(roots, ", "))
	}
	rng.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	split := len(runs) * 3 / 4
	c := &corpus{stock: slices.Concat(runs[:split]...), reserve: slices.Concat(runs[split:]...)}
	for tries := 0; tries < 4000 && len(c.words) < wordCount; tries++ {
		s := c.stock[rng.IntN(len(c.stock))]
		c.names = append(c.names, strings.ToValidUTF8(s.name, ""))
		if text, err := os.ReadFile(s.path); err == nil && isText(text) {
			c.words = append(c.words, strings.FieldsFunc(string(text), func(r rune) bool { return r <= ' ' || r == '"' })...)
		}
	}
	if len(c.words) < 1000 {
		return nil, fmt.Errorf("found too little text in %s: name folders of source code or documents with --corpus", strings.Join(roots, ", "))
	}
	return c, nil
}

// scan lists, in order, the files below a folder that anyone may read. It passes over what it can't.
func scan(root, below string, largest int) []sample {
	entries, _ := os.ReadDir(filepath.Join(root, below))
	found := make([][]sample, len(entries))
	var scans sync.WaitGroup
	for i, entry := range entries {
		name := filepath.Join(below, entry.Name())
		info, err := entry.Info()
		switch {
		case err != nil || info.Mode()&0o004 == 0:
		case info.IsDir() && strings.Count(name, "/") < 3:
			scans.Go(func() { found[i] = scan(root, name, largest) })
		case info.IsDir():
			found[i] = scan(root, name, largest)
		case info.Mode()&fs.ModeType == 0 && info.Size() > 0 && info.Size() <= int64(largest):
			found[i] = []sample{{filepath.Join(root, name), name, int(info.Size())}}
		}
	}
	scans.Wait()
	return slices.Concat(found...)
}

func isText(b []byte) bool { return utf8.Valid(b) && bytes.IndexByte(b, 0) < 0 }

// fromStock returns the next n files that hosts begin with.
func (c *corpus) fromStock(n int) []sample {
	samples := make([]sample, n)
	for i := range samples {
		samples[i] = c.stock[c.taken%len(c.stock)]
		c.taken++
	}
	return samples
}

// fromReserve returns n files that no host has had. Prose stands in when there are no more.
func (c *corpus) fromReserve(n int) []sample {
	left := min(n, len(c.reserve))
	samples := slices.Concat(c.reserve[:left], c.fromStock(n-left))
	c.reserve = c.reserve[left:]
	for i := left; i < n; i++ {
		samples[i].path = ""
	}
	return samples
}

func (c *corpus) content(s sample, rng *rand.Rand) ([]byte, error) {
	if s.path == "" {
		return c.appendLines(nil, s.size, rng), nil
	}
	return os.ReadFile(s.path)
}

// appendProse appends about size bytes of real words, in phrases of up to four
// from all over the corpus. It compresses worse than the text that they come from.
func (c *corpus) appendProse(b []byte, size int, rng *rand.Rand) []byte {
	for end := len(b) + size; len(b) < end; {
		at := rng.IntN(len(c.words) - 4)
		for _, word := range c.words[at : at+1+rng.IntN(4)] {
			b = append(append(b, word[:min(len(word), 24)]...), ' ')
		}
	}
	return b
}

func (c *corpus) appendLines(b []byte, size int, rng *rand.Rand) []byte {
	for end := len(b) + size; len(b) < end; {
		b = append(c.appendProse(b, 10+rng.IntN(50), rng), '\n')
	}
	return b
}

// skewed returns a number below n. Half of the draws fall in the lowest eighth.
func skewed(rng *rand.Rand, n int) int {
	u := rng.Float64()
	return int(u * u * u * float64(n))
}

// about returns a number around mean, between a half and one and a half times it.
func about(rng *rand.Rand, mean float64) int {
	return int(mean*(0.5+rng.Float64()) + rng.Float64())
}
