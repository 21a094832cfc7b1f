package index_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newcomer(t *testing.T, s *storetest.Site) *index.Index {
	t.Helper()
	x, err := s.Store(0).Index.Newcomer()
	check(t, err)
	t.Cleanup(func() { check(t, x.Close()) })
	return x
}

// source returns the node from which newcomers copy.
func source(s *storetest.Site) *roster.Node {
	return s.Store(0).Roster.View().Node(s.Nodes[1].Group.Self().ID)
}

// scanWhole returns the partitions that an index calls whole, and the packs that it has for each of their names.
func scanWhole(t *testing.T, x *index.Index) (partition.Set, map[chunk.Name][]packtable.Number) {
	t.Helper()
	var r roster.Report
	x.Report(&r)
	found := map[chunk.Name][]packtable.Number{}
	for p := range partition.Count {
		if r.Whole.Has(p) {
			check(t, x.Scan(t.Context(), p, r.Indexed, func(name *chunk.Name, copies []index.Location) {
				for _, at := range copies {
					found[*name] = append(found[*name], at.Pack)
				}
			}))
		}
	}
	return r.Whole, found
}

// expectNoneAbsent fails if the index would prove one of the chunks absent. It returns how many partitions are whole.
func expectNoneAbsent(t *testing.T, x *index.Index, chunks []chunk.Chunk) int {
	t.Helper()
	whole, found := scanWhole(t, x)
	for _, c := range chunks {
		if p := partition.Of(&c.Name); whole.Has(p) && found[c.Name] == nil {
			t.Fatalf("partition %d counts as whole, and lacks a chunk", p)
		}
	}
	return whole.Len()
}

func expectWholeCopy(t *testing.T, x *index.Index, s *storetest.Site, chunks []chunk.Chunk) {
	t.Helper()
	check(t, x.CopyFrom(t.Context(), source(s)))
	if whole := expectNoneAbsent(t, x, chunks); whole != partition.Count {
		t.Errorf("only %d partitions are whole", whole)
	}
}

func TestACopyWaitsForThePacksThatReplaceThoseItsSourceHasPurged(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, ctx, old := storetest.Start(t, storetest.Options{}), t.Context(), []packtable.Number{1}
		st, chunks := s.Store(0), s.Write(0, storetest.Chunks(1, 100, 100))
		x := newcomer(t, s)

		condemned, err := st.Reclaimer.Condemn(ctx, old)
		check(t, err)
		s.Write(0, chunks)
		proofs, err := st.Reclaimer.ProveEmptied(ctx, old, func(names []chunk.Name) ([]bool, error) { return make([]bool, len(names)), nil })
		check(t, err)
		_, err = st.Reclaimer.Drop(ctx, proofs, condemned)
		check(t, err)
		s.Eventually("the purge", func() bool {
			_, found := scanWhole(t, s.Store(1).Index)
			packs := found[chunks[0].Name]
			return len(packs) == 1 && packs[0] != old[0]
		})

		_ = x.CopyFrom(ctx, source(s))
		expectNoneAbsent(t, x, chunks)
		check(t, x.Advance(ctx))
		expectWholeCopy(t, x, s, chunks)
	})
}

func TestNothingIsCopiedFromAnotherHistoryOfThePackTable(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, other := storetest.Start(t, storetest.Options{}), storetest.Start(t, storetest.Options{})
		chunks := s.Write(0, storetest.Chunks(1, 100, 100))
		other.Write(0, storetest.Chunks(2, 100, 100))
		x := newcomer(t, s)

		x.Client = other.Store(0).Client
		_ = x.CopyFrom(t.Context(), source(other))
		expectNoneAbsent(t, x, chunks)
		x.Client = s.Store(0).Client
		expectWholeCopy(t, x, s, chunks)
	})
}

func TestACopyIsVoidOnceItsPartitionsWereGivenUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := storetest.Start(t, storetest.Options{})
		chunks := s.Write(0, storetest.Chunks(1, 40_000, 16))
		x := newcomer(t, s)
		var pages atomic.Int32
		s.Nodes[1].Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == "/index/copy" && pages.Add(1) == 2 {
				if err := x.GiveUpAndTakeOn(); err != nil {
					t.Error(err)
				}
			}
			return handle()
		})

		if _ = x.CopyFrom(t.Context(), source(s)); pages.Load() < 2 {
			t.Fatal("the index fits in one page")
		}
		expectNoneAbsent(t, x, chunks)
		expectWholeCopy(t, x, s, chunks)
	})
}
