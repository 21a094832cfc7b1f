package store_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

func TestAnInspectionFindsRotInParityAndUnderPatches(t *testing.T) {
	s := start(t, 6, nil)
	bases := s.Write(0, storetest.Chunks(1, 20, big))
	p := s.Whole(1)
	names := storetest.Names(storetest.Edit(t, s.Store(0), bases))
	if s.Whole(2).Dependencies == nil {
		t.Fatal("the edited chunks are no patches")
	}
	must(0, s.Store(0).Inspect(t.Context(), names, 1))(t)
	s.Disk(0).Hang.Store(true)
	must(0, s.Store(1).Inspect(t.Context(), storetest.Names(bases), 1))(t)
	s.Disk(0).Hang.Store(false)
	s.Rot(p, 4, 5000)
	s.Rot(p, 5, 5000)
	if err := s.Store(0).Inspect(t.Context(), names, 1); rpc.CodeOf(err) != rpc.Busy {
		t.Fatalf("got %v", err)
	}
	must(s.Nodes[0].Group.Barrier(t.Context()))(t)
	if p = s.Store(0).Pack(1); !p.Shards[4].Bad || !p.Shards[5].Bad {
		t.Fatalf("the rotten shards are 4 and 5: %+v", p.Shards)
	}
}
