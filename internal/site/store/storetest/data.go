package storetest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/store"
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
	must(s.tb, s.Store(i).Writer.Write(s.tb.Context(), block.Build(chunks)))
	return chunks
}

// Edit stores through st a slightly changed version of each of old, as a site
// does that is sent deltas, and returns them.
func Edit(tb testing.TB, st *store.Store, old []chunk.Chunk) []chunk.Chunk {
	tb.Helper()
	return EditFrom(tb, st, cpu.Remote, old)
}

// EditFrom is Edit for a backup of any origin.
func EditFrom(tb testing.TB, st *store.Store, from cpu.Origin, old []chunk.Chunk) []chunk.Chunk {
	tb.Helper()
	edited, blocks := deltas(tb, st, from, old)
	must(tb, st.Writer.Write(tb.Context(), blocks))
	return edited
}

// Deltas is Edit up to the write.
func Deltas(tb testing.TB, st *store.Store, old []chunk.Chunk) (edited []chunk.Chunk, blocks []block.Block) {
	tb.Helper()
	return deltas(tb, st, cpu.Remote, old)
}

func deltas(tb testing.TB, st *store.Store, from cpu.Origin, old []chunk.Chunk) (edited []chunk.Chunk, blocks []block.Block) {
	tb.Helper()
	_, err := st.Group.Barrier(tb.Context())
	must(tb, err)
	bases, err := st.Lenient.GetBases(tb.Context(), from, Names(old), nil)
	must(tb, err)
	var derived store.Condenser
	for i, base := range bases {
		// The edit depends on the old name, and so is elsewhere in each version.
		at, size := int32(base.Name[0])*64, int32(len(base.Data))
		c := chunk.New(slices.Concat(base.Data[:at], base.Name[:], base.Data[at+chunk.NameSize:]))
		at += chunk.NameSize
		copies := []delta.Copy{{N: at - chunk.NameSize}, {At: at, N: size - at, From: at}}
		edited = append(edited, c)
		derived.Add(&patch.Chunk{Chunk: c, Bases: bases[i : i+1], Copies: copies})
	}
	return edited, derived.Blocks()
}

// States counts the chunks in each state, as node i sees them now.
func (s *Site) States(i int, chunks []chunk.Chunk) map[store.State]int {
	s.tb.Helper()
	at, err := s.Nodes[i].Group.Barrier(s.tb.Context())
	must(s.tb, err)
	presence, err := s.Store(i).Locator.Have(s.tb.Context(), Names(chunks), at)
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
	found, err := s.Store(i).Lenient.Get(s.tb.Context(), Names(chunks))
	must(s.tb, err)
	for j, c := range chunks {
		if state == store.Absent && found[j] != nil || state != store.Absent && !bytes.Equal(found[j], c.Data) {
			s.tb.Fatalf("node %d reads %d bytes for chunk %d, which is %v", i, len(found[j]), j, state)
		}
	}
}
