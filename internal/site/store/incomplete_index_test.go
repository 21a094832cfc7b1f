package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// divide waits for a number of voters. It returns so many nodes to kill, with as few voters as can be, and the others.
func divide(s *storetest.Site, voters, kill int) (up, down []int) {
	isVoter := func(n *roster.Node) bool { return n.Voter }
	s.Eventually("the voters", func() bool { return len(s.Store(0).Roster.View().Where(isVoter)) == voters })
	for i := range s.Nodes {
		if s.Store(0).Roster.View().Node(s.Store(i).Roster.View().Self).Voter && len(up) < len(s.Nodes)-kill {
			up = append(up, i)
		} else {
			down = append(down, i)
		}
	}
	return up, down
}

// onlyOn returns those of the chunks whose partitions no other nodes than the given ones hold.
func onlyOn(t *testing.T, s *storetest.Site, nodes []int, chunks []chunk.Chunk) []chunk.Chunk {
	for i := range s.Nodes {
		if v := s.Store(i).Roster.View(); !slices.Contains(nodes, i) {
			chunks = slices.DeleteFunc(chunks, func(c chunk.Chunk) bool { return v.Node(v.Self).Report.Held.Has(partition.Of(&c.Name)) })
		}
	}
	if len(chunks) == 0 {
		t.Fatal("every chunk's partition has another holder")
	}
	return chunks
}

// writeWithTrailerOn writes packs until it gets one whose trailer can't be read without the given nodes, and returns its chunks.
func writeWithTrailerOn(s *storetest.Site, nodes []int) []chunk.Chunk {
	for seed := uint64(100); ; seed++ {
		chunks := s.Write(0, storetest.Chunks(seed, 500, 8<<10))
		p := s.Whole(s.Store(0).Table.Summary().Last)
		theirs := 0
		for i := range p.Shards {
			if slices.Contains(nodes, s.Holder(p, i)) {
				theirs++
			}
		}
		if theirs == len(nodes) && slices.Contains(nodes, s.Holder(p, p.Code().Data-1)) {
			return chunks
		}
	}
}

func TestAnIncompleteIndexFindsChunksButProvesNoneAbsent(t *testing.T) {
	virtual.Test(t, testAnIncompleteIndexFindsChunksButProvesNoneAbsent)
}

func testAnIncompleteIndexFindsChunksButProvesNoneAbsent(t *testing.T) {
	s := start(t, 6, nil)
	up, down := divide(s, 5, 3)
	time.Sleep(5 * time.Second) // The partitions settle.
	never := onlyOn(t, s, down, storetest.Chunks(1, 500, 100))
	away := onlyOn(t, s, down, writeWithTrailerOn(s, down))
	// These packs take the index more than one step. Each has three copies.
	var small []chunk.Chunk
	for _, c := range onlyOn(t, s, down, storetest.Chunks(3, 20000, 50))[:300] {
		small = append(small, s.Write(0, []chunk.Chunk{c})...)
	}
	homes := must(s.Store(0).Locator.Have(t.Context(), storetest.Names(small), 0))(t)
	s.Kill(down...)
	time.Sleep(15 * time.Second)

	writer, reader := up[1], up[2] // Neither remembers what node 0 wrote.
	st := s.Store(reader)
	s.Expect(reader, store.Durable, s.Write(writer, storetest.Chunks(4, 500, 100)))
	for i, c := range small {
		if st.Roster.View().Spares(st.Table.Pack(homes[i].Pack)) > 0 {
			s.Expect(reader, store.Durable, []chunk.Chunk{c})
		}
	}
	for _, chunks := range [][]chunk.Chunk{away, never} {
		began := time.Now()
		_, haveErr := st.Locator.Have(t.Context(), storetest.Names(chunks), st.Group.Applied())
		_, getErr := st.Lenient.Get(t.Context(), storetest.Names(chunks))
		if rpc.CodeOf(haveErr) != rpc.Unavailable || rpc.CodeOf(getErr) != rpc.Unavailable || time.Since(began) > 10*time.Second {
			t.Errorf("after %v, Have gives %v, and Get gives %v", time.Since(began), haveErr, getErr)
		}
	}
	s.Restart(down...)
	s.Ready()
	s.Expect(reader, store.Durable, away)
	s.Expect(reader, store.Absent, never)
}

func TestAnIndexThatIsBehindMovesPastPacksWhoseNodesAreDown(t *testing.T) {
	virtual.Test(t, testAnIndexThatIsBehindMovesPastPacksWhoseNodesAreDown)
}

func testAnIndexThatIsBehindMovesPastPacksWhoseNodesAreDown(t *testing.T) {
	s := start(t, 9, nil)
	up, down := divide(s, 7, 4)
	old := writeWithTrailerOn(s, down)
	s.Kill(down...)
	for _, i := range up { // A crash loses the index, which is never synced.
		s.Restart(i)
		time.Sleep(15 * time.Second)
	}
	s.Expect(up[1], store.Durable, s.Write(up[2], storetest.Chunks(2, 500, 100)))
	st := s.Store(up[1])
	if _, err := st.Locator.Have(t.Context(), storetest.Names(old), st.Group.Applied()); rpc.CodeOf(err) != rpc.Unavailable {
		t.Errorf("asked for chunks of a pack that it has not read, the index gives %v", err)
	}
}
