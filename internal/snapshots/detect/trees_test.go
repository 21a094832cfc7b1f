package detect

import (
	"compress/gzip"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

type tree = manifesttest.Tree

// A content makes so many bytes, the same for the same seed.
type content func(size int, seed ...int) string

// noise is like a photo, or like what ransomware leaves.
func noise(size int, seed ...int) string {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return string(data)
}

func prose(size int, seed ...int) string {
	return hex.EncodeToString([]byte(noise(size/2, append(seed, -1)...)))
}

func gzipped(data string) string {
	var out strings.Builder
	w := gzip.NewWriter(&out)
	_, _ = w.Write([]byte(data)) // A Builder never fails.
	_ = w.Close()
	return out.String()
}

// folder returns the files from one number up to another, in some version.
func folder(kind content, version, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		files[fmt.Sprintf("/d/file%d", i)] = manifesttest.File(kind(600, version, i))
	}
	return files
}

// letters returns numbered files that share most of their text.
func letters(pattern string, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		files[fmt.Sprintf(pattern, i)] = manifesttest.File(prose(800) + prose(200, i))
	}
	return files
}

func join(trees ...tree) tree {
	all := tree{}
	for _, t := range trees {
		maps.Copy(all, t)
	}
	return all
}

// large returns a file of 1.2 MB in 40 chunks, and whatever follows them.
func large(kind content, version int, tail ...any) manifesttest.Item {
	var parts []any
	for i := range 40 {
		parts = append(parts, kind(30_000, version, i))
	}
	return manifesttest.File(append(parts, tail...)...)
}

// ordersAndReceipts are five days of documents, and an archive of their size for every day so far.
func ordersAndReceipts(n int) tree {
	all := folder(prose, 0, 10*n, 10*n+50)
	for day := range n + 1 {
		all[fmt.Sprintf("/d/receipts-%d.7z", day)] = manifesttest.File("7z\xbc\xaf\x27\x1c" + noise(700, day))
	}
	return all
}

// dense returns numbered files of about one size that begin with a header and don't compress, in some version.
func dense(pattern, header string, size, version, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		files[fmt.Sprintf(pattern, i)] = manifesttest.File(inChunks(header + noise(size+i%20*7, version, i))...)
	}
	return files
}

func inChunks(data string) (parts []any) {
	for part := range slices.Chunk([]byte(data), 100_000) {
		parts = append(parts, string(part))
	}
	return parts
}

func jpegs(pattern string, version, from, to int) tree {
	return dense(pattern, "\xff\xd8\xff", 3000+version*2000, version, from, to)
}

// varied returns JPEGs under random names. Each number has a size of its own, in whole units, to which a version adds so much.
func varied(dir string, unit, version, growth, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		size := (3000+rand.New(rand.NewPCG(uint64(i), 0)).IntN(20_000))/unit*unit + growth
		files[fmt.Sprintf("%s/%x.jpg", dir, noise(8, i, version, 0))] = manifesttest.File("\xff\xd8\xff" + noise(size, i, version))
	}
	return files
}

// documents returns the tree that a letter stands for. Capitals are text, and digits noise.
// "e" is A with every file edited, "m" is A moved about, and "s" is a tenth of A.
func documents(letter byte) manifesttest.Tree {
	tree := manifesttest.Tree{}
	for i := range 40 {
		path, text := fmt.Sprintf("/docs/A%d", i), strings.Repeat(fmt.Sprintf("line of A%d\n", i), 50)
		switch {
		case letter == 'e':
			text = "edited" + text
		case letter == 'm':
			path = fmt.Sprintf("/%d/moved/file", i)
		case letter == 's' && i >= 4:
			continue
		case letter <= '9':
			noise := make([]byte, len(text))
			_, _ = rand.NewChaCha8([32]byte{letter, byte(i)}).Read(noise)
			path, text = fmt.Sprintf("%s.%c", path, letter), string(noise)
		case letter <= 'Z':
			path, text = strings.ReplaceAll(path, "A", string(letter)), strings.ReplaceAll(text, "A", string(letter))
		}
		tree[path] = manifesttest.File(text)
	}
	return tree
}

// exports returns 30 files that share half of their text, and have a date in their first and last line.
func exports(pattern, date string, from int) tree {
	all := tree{}
	for i := range 30 {
		all[fmt.Sprintf(pattern, from+i)] = manifesttest.File(date + prose(2000) + prose(2000, from/1000, i) + date)
	}
	return all
}

// from has one tree before some night, and another from then on.
func from(night int, before, after tree) func(int) tree {
	return func(n int) tree { return map[bool]tree{false: before, true: after}[n >= night] }
}
