package store

import (
	"sync"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Writes counts the packs that a node has made, and the chunks in them.
type Writes struct{ Packs, DataChunks, ManifestNodes uint64 }

// Traffic is what a node has done for one purpose since it started.
type Traffic struct {
	Writes Writes
	Reads  shard.Traffic
}

type writeMeter struct {
	mu               sync.Mutex
	requests, upkeep Writes
}

func (m *writeMeter) count(blocks []pack.Block, upkeep bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	writes := &m.requests
	if upkeep {
		writes = &m.upkeep
	}
	writes.Packs++
	for _, b := range blocks {
		if b.Manifest {
			writes.ManifestNodes += uint64(len(b.Entries))
		} else {
			writes.DataChunks += uint64(len(b.Entries))
		}
	}
}

// Traffic returns this node's work for hosts and other sites, and its work for collection and repair.
func (s *Store) Traffic() (requests, upkeep Traffic) {
	requests.Reads, upkeep.Reads = s.Keeper.Shards.Traffic()
	s.Writer.written.mu.Lock()
	defer s.Writer.written.mu.Unlock()
	requests.Writes, upkeep.Writes = s.Writer.written.requests, s.Writer.written.upkeep
	return requests, upkeep
}
