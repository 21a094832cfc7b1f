package store_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// indexed returns a site of six with so many chunks that a node's share of the index takes several pages.
func indexed(t *testing.T) (s *storetest.Site, chunks []chunk.Chunk) {
	s = start(t, 6, nil)
	time.Sleep(5 * time.Second) // The partitions settle.
	for seed := range uint64(6) {
		chunks = append(chunks, s.Write(0, storetest.Chunks(seed, 30_000, 16))...)
	}
	expectWholeIndex(t, s, chunks)
	return s, chunks
}

func indexReport(s *storetest.Site, i int) (r roster.Report) {
	s.Store(i).Index.Report(&r)
	return r
}

// expectWholeIndex waits for three copies of each partition, and then looks for every chunk in each.
func expectWholeIndex(t *testing.T, s *storetest.Site, chunks []chunk.Chunk) {
	t.Helper()
	s.Eventually("three copies of the index", func() bool {
		var held, whole int
		for _, n := range s.Running() {
			r := indexReport(s, n.Index)
			held, whole = held+r.Held.Len(), whole+r.Whole.Len()
		}
		return held == whole && whole == 3*partition.Count
	})
	copies := map[chunk.Name]int{}
	for _, n := range s.Running() {
		whole := indexReport(s, n.Index).Whole
		for p := range partition.Count {
			if !whole.Has(p) {
				continue
			}
			err := s.Store(n.Index).Index.Scan(t.Context(), p, s.Store(0).Table.Summary().Last, func(name *chunk.Name, at []index.Location) { copies[*name] += len(at) })
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, c := range chunks {
		if copies[c.Name] != 3 || len(copies) != len(chunks) {
			t.Fatalf("the index has a chunk %d times, and %d names for %d chunks", copies[c.Name], len(copies), len(chunks))
		}
	}
}

func metadataReads(s *storetest.Site, nodes ...int) (reads uint64) {
	for _, i := range nodes {
		requests, upkeep := s.Store(i).Traffic()
		reads += requests.Reads.Metadata.Count + upkeep.Reads.Metadata.Count
	}
	return reads
}

func TestALostNodesIndexIsCopiedWithoutReadingATrailer(t *testing.T) {
	for name, then := range map[string]func(*testing.T, *storetest.Site){
		"it returns empty": func(_ *testing.T, s *storetest.Site) { s.Restart(5) },
		"it is removed": func(t *testing.T, s *storetest.Site) {
			s.Eventually("the removal", func() bool { return s.Nodes[0].Group.Remove(t.Context(), s.Nodes[5].Name) == nil })
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, chunks := indexed(t)
			before := metadataReads(s, 0, 1, 2, 3, 4)
			s.Wipe(5)
			then(t, s)
			expectWholeIndex(t, s, chunks)
			if reads := metadataReads(s, 0, 1, 2, 3, 4) - before; reads > 0 {
				t.Errorf("%d trailers were read", reads)
			}
			s.Expect(1, store.Durable, chunks[:2000])
		})
	}
}

func TestACopyOfTheIndexOutlastsItsSourceAndItsReceiver(t *testing.T) {
	for name, victim := range map[string]int{"the source restarts": 1, "the receiver restarts": 5} {
		virtual.Run(t, name, func(t *testing.T) {
			s, chunks := indexed(t)
			s.Wipe(5)
			s.Restart(5)
			for indexReport(s, 5).Whole.Empty() {
				time.Sleep(100 * time.Microsecond)
			}
			if r := indexReport(s, 5); r.Whole == r.Held {
				t.Fatal("the copy has ended already")
			}
			s.Kill(victim)
			s.Restart(victim)
			expectWholeIndex(t, s, chunks)
		})
	}
}
