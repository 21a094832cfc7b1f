package store_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// among returns a test for being one of the chunks.
func among(live []chunk.Chunk) func([]chunk.Name) ([]bool, error) {
	return func(names []chunk.Name) ([]bool, error) {
		isLive := make([]bool, len(names))
		for i, name := range names {
			isLive[i] = slices.ContainsFunc(live, func(c chunk.Chunk) bool { return c.Name == name })
		}
		return isLive, nil
	}
}

func rewrite(ctx context.Context, st *store.Store, numbers []packtable.Number, live []chunk.Chunk) (uint64, error) {
	packs, err := st.Table.Contents(ctx, numbers)
	if err != nil {
		return 0, err
	}
	names := storetest.Names(live)
	return st.Reclaimer.Rewrite(ctx, packs, func(n chunk.Name) bool { return slices.Contains(names, n) }, func(int) {})
}

func TestAPackIsDroppedOnlyOnAProofThatStillHolds(t *testing.T) {
	virtual.Test(t, testAPackIsDroppedOnlyOnAProofThatStillHolds)
}

func testAPackIsDroppedOnlyOnAProofThatStillHolds(t *testing.T) {
	s := start(t, 3, nil)
	st, ctx := s.Store(0), t.Context()
	live := s.Write(0, storetest.Chunks(1, 10, big))[:5]
	old := []packtable.Number{1}
	at := must(st.Reclaimer.Condemn(ctx, old))(t)

	must(rewrite(ctx, st, old, live[:4]))(t)
	if _, err := st.Reclaimer.ProveEmptied(ctx, old, among(live)); !errors.Is(err, store.ErrNeeded) {
		t.Fatalf("with a chunk that was not copied: %v", err)
	}
	s.Write(0, live[4:])
	proof := must(st.Reclaimer.ProveEmptied(ctx, old, among(live)))(t)[0]

	later := must(st.Reclaimer.Condemn(ctx, proof.Replacements[:1]))(t)
	if _, err := st.Reclaimer.Drop(ctx, []store.Emptied{proof}, at); !errors.Is(err, store.ErrNeeded) {
		t.Fatalf("once a replacement was condemned: %v", err)
	}
	if _, err := packtable.Drop.Propose(ctx, st.Group, &packtable.Dropping{Packs: old, Condemned: at, Proven: at}); !errors.Is(err, packtable.ErrDisturbed) {
		t.Fatalf("a command that was on its way meanwhile: %v", err)
	}

	if err := st.Reclaimer.Pardon(ctx, proof.Replacements, later); err != nil {
		t.Fatal(err)
	}
	if must(st.Reclaimer.Drop(ctx, []store.Emptied{proof}, at))(t) == 0 {
		t.Error("a sound proof freed nothing")
	}
	s.Expect(1, store.Durable, live)
	if _, err := st.Reclaimer.ProveEmptied(ctx, old, among(live)); err == nil {
		t.Error("a pack that is gone was proven empty")
	}
}

func TestCopiesKeepTheirOrder(t *testing.T) {
	virtual.Test(t, testCopiesKeepTheirOrder)
}

func testCopiesKeepTheirOrder(t *testing.T) {
	s := start(t, 3, nil)
	st := s.Store(0)
	var all, live []chunk.Chunk
	for i := range uint64(40) { // Runs of small chunks, some of them dead, lie between large ones.
		small, large := storetest.Chunks(2*i+1, 20, 500), storetest.Chunks(2*i+2, 2, big)
		all, live = slices.Concat(all, small, large), slices.Concat(live, small[:10], large)
	}
	s.Write(0, all)
	order := func() (names []chunk.Name) {
		for _, p := range st.Table.Packs(0, 100) {
			for _, e := range must(st.Table.Entries(t.Context(), p.Number))(t) {
				if e.Size == big {
					names = append(names, e.Name)
				}
			}
		}
		return names
	}
	before := order()
	must(collect(t.Context(), st, live))(t)
	if after := order(); len(after) != 80 || !slices.Equal(before, after) {
		t.Errorf("the %d large chunks are in another order", len(after))
	}
}

func TestAPackIsNotDroppedForAnOlderCopyThatHasRotted(t *testing.T) {
	t.Parallel()
	for name, patched := range map[string]bool{"the copy": false, "its base": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s := start(t, 3, nil)
			st, ctx := s.Store(0), t.Context()
			live := s.Write(0, storetest.Chunks(1, 10, big))
			if patched {
				live = storetest.Edit(t, st, live)
			}
			older := []packtable.Number{st.Table.Summary().Last}
			at := must(st.Reclaimer.Condemn(ctx, older))(t)
			s.Write(0, live)
			newer := []packtable.Number{st.Table.Summary().Last}
			must(0, st.Reclaimer.Pardon(ctx, older, at))(t)
			must(st.Reclaimer.Condemn(ctx, newer))(t)
			must(st.Reclaimer.ProveEmptied(ctx, newer, among(live)))(t)

			first := s.Whole(1)
			for i := range 2 {
				s.Rot(first, i, 1000)
			}
			if _, err := st.Reclaimer.ProveEmptied(ctx, newer, among(live)); !errors.Is(err, store.ErrNeeded) {
				t.Errorf("with rot on two nodes: %v", err)
			}
		})
	}
}
