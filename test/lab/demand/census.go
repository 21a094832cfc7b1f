package demand

import (
	"bufio"
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/test/lab/inventory"
)

// A Census works out what a store needs for some snapshots, without asking the tool under test: each distinct
// chunk of their files once, compressed by itself. Chunks are cut by content, to about 64 KiB.
// The zero value is ready, and its methods are safe for concurrent use.
type Census struct {
	mu       sync.Mutex
	files    map[inventory.Digest][]*chunk
	chunks   map[inventory.Digest]*chunk
	distinct int64
}

type chunk struct{ compressed int }

// Add reads those files of a folder whose content it has not seen before.
func (c *Census) Add(dir string, files inventory.Inventory) error {
	buffer := make([]byte, 4*largestChunk)
	for name, item := range files {
		if item.Size > 0 && c.claim(item.Content) {
			if err := c.read(filepath.Join(dir, name), item.Content, buffer); err != nil {
				return err
			}
		}
	}
	return nil
}

// claim reports whether the caller is the first to meet a content.
func (c *Census) claim(content inventory.Digest) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files == nil {
		c.files, c.chunks = map[inventory.Digest][]*chunk{}, map[inventory.Digest]*chunk{}
	}
	_, known := c.files[content]
	if !known {
		c.files[content] = nil
	}
	return !known
}

func (c *Census) read(path string, content inventory.Digest, buffer []byte) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	z, err := encoder()
	if err != nil {
		return err
	}
	scanner := bufio.NewScanner(f)
	scanner.Buffer(buffer, len(buffer))
	scanner.Split(cutChunk)
	for scanner.Scan() {
		if added := c.note(content, scanner.Bytes()); added != nil {
			size := len(z.EncodeAll(scanner.Bytes(), nil))
			c.mu.Lock()
			added.compressed = size
			c.mu.Unlock()
		}
	}
	return scanner.Err()
}

// note appends a chunk to a file's, and returns it if it is new.
func (c *Census) note(content inventory.Digest, data []byte) (added *chunk) {
	name := sha256.Sum256(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.chunks[name] == nil {
		added = new(chunk)
		c.chunks[name] = added
		c.distinct += int64(len(data))
	}
	c.files[content] = append(c.files[content], c.chunks[name])
	return added
}

// Distinct returns the uncompressed size of all distinct chunks so far.
func (c *Census) Distinct() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.distinct
}

// Live returns the compressed size of the distinct chunks of snapshots that have been added.
func (c *Census) Live(snapshots []inventory.Inventory) (bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	files, chunks := map[inventory.Digest]bool{}, map[*chunk]bool{}
	for _, snapshot := range snapshots {
		for _, item := range snapshot {
			files[item.Content] = true
		}
	}
	for content := range files {
		for _, ch := range c.files[content] {
			chunks[ch] = true
		}
	}
	for ch := range chunks {
		bytes += int64(ch.compressed)
	}
	return bytes
}

const smallestChunk, largestChunk = 32 << 10, 256 << 10

var (
	encoder = sync.OnceValues(func() (*zstd.Encoder, error) { return zstd.NewWriter(nil, zstd.WithWindowSize(largestChunk)) })
	gear    = func() (table [256]uint64) {
		rng := rand.New(rand.NewPCG(1, 1))
		for i := range table {
			table[i] = rng.Uint64()
		}
		return table
	}()
)

// cutChunk is a bufio.SplitFunc. Past the smallest size, it cuts where the top 15 bits of a rolling hash are zero.
func cutChunk(data []byte, atEOF bool) (int, []byte, error) {
	if len(data) == 0 || len(data) < largestChunk && !atEOF {
		return 0, nil, nil
	}
	data = data[:min(len(data), largestChunk)]
	var hash uint64
	for i := smallestChunk; i < len(data); i++ {
		if hash = hash<<1 + gear[data[i]]; hash>>49 == 0 {
			return i, data[:i], nil
		}
	}
	return len(data), data, nil
}
