package store_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAnInspectionFindsRotInParityAndUnderPatches(t *testing.T) {
	s := start(t, 6, nil)
	bases := s.Write(0, storetest.Chunks(1, 20, big))
	p := s.Whole(1)
	names := storetest.Names(storetest.Edit(t, s.Store(0), bases))
	if s.Whole(2).Dependencies == nil {
		t.Fatal("the edited chunks are no patches")
	}
	inspect := func(node int, names []chunk.Name) error {
		in := s.Store(node).Lenient.NewInspection(1)
		must(0, in.Add(t.Context(), names, nil))(t)
		return in.Run(t.Context())
	}
	except, in := map[chunk.Name]bool{}, s.Store(0).Lenient.NewInspection(1)
	for _, name := range storetest.Names(bases)[1:] {
		except[name] = true
	}
	if must(0, in.Add(t.Context(), names, except))(t); in.Bytes() == 0 || in.Bytes() > big {
		t.Errorf("all bases but one are excepted, and %d bytes are to be checked", in.Bytes())
	}
	must(0, inspect(0, names))(t)
	s.Disk(0).Hang.Store(true)
	must(0, inspect(1, storetest.Names(bases)))(t)
	s.Disk(0).Hang.Store(false)
	s.Rot(p, 4, 5000)
	s.Rot(p, 5, 5000)
	if err := inspect(0, names); rpc.CodeOf(err) != rpc.Busy {
		t.Fatalf("got %v", err)
	}
	must(s.Nodes[0].Group.Barrier(t.Context()))(t)
	if p = s.Store(0).Table.Pack(1); !p.Shards[4].Bad || !p.Shards[5].Bad {
		t.Fatalf("the rotten shards are 4 and 5: %+v", p.Shards)
	}
}

func TestPatchesOnLargerBasesCountForNoMoreThanTheirOwnSize(t *testing.T) {
	virtual.Test(t, testPatchesOnLargerBasesCountForNoMoreThanTheirOwnSize)
}

func testPatchesOnLargerBasesCountForNoMoreThanTheirOwnSize(t *testing.T) {
	s := start(t, 3, nil)
	var halves store.Condenser
	var names []chunk.Name
	for pair := range slices.Chunk(s.Write(0, storetest.Chunks(1, 40, big)), 2) {
		c := chunk.New(slices.Concat(pair[0].Data[big/2:], pair[1].Data[:big/2]))
		halves.Add(&patch.Chunk{Chunk: c, Bases: []*patch.Chunk{{Chunk: pair[0]}, {Chunk: pair[1]}}, Copies: []delta.Copy{{N: big / 2, From: big / 2}, {At: big / 2, N: big / 2, Base: 1}}})
		names = append(names, c.Name)
	}
	must(0, s.Store(0).Writer.Write(t.Context(), halves.Blocks()))(t)
	if s.Whole(2).Dependencies == nil {
		t.Fatal("the new chunks are no patches")
	}
	in := s.Store(0).Lenient.NewInspection(1)
	if must(0, in.Add(t.Context(), names, nil))(t); in.Bytes() != 20*big {
		t.Errorf("chunks of %d bytes count for %d", 20*big, in.Bytes())
	}
}
