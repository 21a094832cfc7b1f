package store

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/recent"
)

// nodeCache keeps the manifest nodes that were used lately.
//
// A backup's new manifest nodes share blocks, and whoever reads one of them soon
// reads the rest, a level at a time. So a miss keeps all the nodes of its block.
type nodeCache struct {
	mu   sync.Mutex
	held recent.Map[chunk.Name, []byte]
}

func newNodeCache(bytes int64) *nodeCache {
	c := new(nodeCache)
	c.held.Limit = bytes
	return c
}

// cachedNodes reads manifest nodes through a cache, which other readers may share.
type cachedNodes struct {
	*nodeCache
	reader *Reader
}

// Get implements chunk.Source.
func (c cachedNodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	found := make([][]byte, len(names))
	var missing []chunk.Name
	c.mu.Lock()
	for i, name := range names {
		if found[i], _ = c.held.Get(name); found[i] == nil {
			missing = append(missing, name)
		}
	}
	c.mu.Unlock()
	if len(missing) == 0 {
		return found, nil
	}
	read, err := c.read(ctx, missing)
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		if found[i] == nil {
			found[i], read = read[0], read[1:]
			if found[i] != nil {
				c.remember(chunk.Chunk{Name: name, Data: found[i]})
			}
		}
	}
	return found, nil
}

// read is not bound by MaxRead. Nodes are mostly small, and whoever walks a tree can't know which are not.
func (c cachedNodes) read(ctx context.Context, names []chunk.Name) (all [][]byte, err error) {
	if all, err = c.reader.get(ctx, names, reading{beside: c.considerUnnamed}); !errors.Is(err, errTooMuch) {
		return all, err
	}
	for batch := range slices.Chunk(names, MaxRead/chunk.MaxSize) {
		found, err := c.reader.get(ctx, batch, reading{beside: c.considerUnnamed})
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

// consider keeps a chunk that nobody has asked the cache for yet, if it is a manifest node.
func (c *nodeCache) consider(ch chunk.Chunk) {
	if manifest.LooksLikeNode(ch.Data) {
		c.remember(ch)
	}
}

// considerUnnamed is consider for bytes that have not been hashed.
func (c *nodeCache) considerUnnamed(data []byte) {
	if manifest.LooksLikeNode(data) {
		c.remember(chunk.New(data))
	}
}

// remember keeps a copy, since a chunk may be part of a far larger buffer.
func (c *nodeCache) remember(ch chunk.Chunk) {
	const entryCost = 128
	c.mu.Lock()
	_, held := c.held.Get(ch.Name)
	c.mu.Unlock()
	if held {
		return
	}
	data := slices.Clone(ch.Data) // Many processors may be doing this at once.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held.Put(ch.Name, data, int64(len(data))+entryCost)
}
