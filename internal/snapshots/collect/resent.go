package collect

import (
	"context"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// A host sends everything again after a loss. So a pack beyond the shields may have the only copy of a chunk
// that a shielded snapshot had lost. The index still names the chunks of a lost pack, and weighing marks those.

// lostNames counts, for each lost pack, the chunks that the index names.
type lostNames map[packtable.Number]uint32

// complete reports whether those are all. They are not once an index has been built again.
func (l lostNames) complete(r kv.Reader) bool {
	for p := range packtable.Remains(r) {
		if l[p.Number] < p.Chunks {
			return false
		}
	}
	return true
}

// resent finds, in one node's part of the index, the chunks of lost packs that other packs hold too.
type resent struct {
	*task
	// packs are the lost ones, or none if there is no shield.
	packs map[packtable.Number]bool

	mu    sync.Mutex
	lost  lostNames
	names []chunk.Name
}

func (t *task) newResent(r kv.Reader) *resent {
	s := &resent{task: t}
	if len(packtable.Shields(r)) > 0 {
		s.packs, s.lost = map[packtable.Number]bool{}, lostNames{}
		for p := range packtable.Remains(r) {
			s.packs[p.Number] = true
		}
	}
	return s
}

// see is given each name before it is tallied, and marks it at this node.
func (s *resent) see(name *chunk.Name, copies []index.Location) {
	for _, c := range copies {
		if !s.packs[c.Pack] {
			continue
		}
		s.mu.Lock()
		if s.lost[c.Pack]++; len(copies) > 1 {
			s.session.marks.raise(keyOf(name), kept)
			s.names = append(s.names, *name)
		}
		s.mu.Unlock()
	}
}

// mark marks those names at all nodes that keep their marks.
func (s *resent) mark(ctx context.Context) error {
	for names := range slices.Chunk(s.names, orderChunks) {
		if _, err := s.raise(ctx, names, kept); err != nil {
			return err
		}
	}
	return nil
}
