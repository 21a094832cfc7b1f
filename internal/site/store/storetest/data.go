package storetest

import (
	"bytes"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/sample"
	"meshvault/internal/site/store"
)

// Chunks returns count incompressible chunks of one size. They depend only on seed.
func Chunks(seed uint64, count, size int) []chunk.Chunk {
	data := sample.Noise(seed, count*size)
	chunks := make([]chunk.Chunk, count)
	for i := range chunks {
		chunks[i] = chunk.New(data[i*size : (i+1)*size])
	}
	return chunks
}

// Names returns the names of chunks.
func Names(chunks []chunk.Chunk) []chunk.Name {
	names := make([]chunk.Name, len(chunks))
	for i, c := range chunks {
		names[i] = c.Name
	}
	return names
}

// Write stores chunks through node i, and returns them.
func (s *Site) Write(i int, chunks []chunk.Chunk) []chunk.Chunk {
	s.tb.Helper()
	must(s.tb, s.Store(i).Write(s.tb.Context(), block.Build(chunks)))
	return chunks
}

// States counts the chunks in each state, as node i sees them now.
func (s *Site) States(i int, chunks []chunk.Chunk) map[store.State]int {
	s.tb.Helper()
	at, err := s.Nodes[i].Group.Barrier(s.tb.Context())
	must(s.tb, err)
	presence, err := s.Store(i).Have(s.tb.Context(), Names(chunks), at)
	must(s.tb, err)
	states := map[store.State]int{}
	for _, p := range presence {
		states[p.State]++
	}
	return states
}

// Expect fails the test unless node i finds every chunk in the given state and,
// unless that is Absent, reads it back.
func (s *Site) Expect(i int, state store.State, chunks []chunk.Chunk) {
	s.tb.Helper()
	if states := s.States(i, chunks); states[state] != len(chunks) {
		s.tb.Fatalf("node %d finds %v, and all should be %v", i, states, state)
	}
	found, err := s.Store(i).Get(s.tb.Context(), Names(chunks))
	must(s.tb, err)
	for j, c := range chunks {
		if state == store.Absent && found[j] != nil || state != store.Absent && !bytes.Equal(found[j], c.Data) {
			s.tb.Fatalf("node %d reads %d bytes for chunk %d, which is %v", i, len(found[j]), j, state)
		}
	}
}
