package store_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

const patchable = 64 << 10

func TestEditedChunksTakeLittleSpaceAndDependOnlyOnWholeOnes(t *testing.T) {
	virtual.Test(t, testEditedChunksTakeLittleSpaceAndDependOnlyOnWholeOnes)
}

func testEditedChunksTakeLittleSpaceAndDependOnlyOnWholeOnes(t *testing.T) {
	s := storetest.Start(t, storetest.Options{Options: consensustest.Options{Nodes: 6}})
	chunks := s.Write(0, storetest.Chunks(1, 80, patchable))
	for night := range 4 {
		chunks = storetest.Edit(t, s.Store(night), chunks)
		if p := s.Store(night).Table.Pack(packtable.Number(night + 2)); p.Size > 80*400 || len(p.Dependencies) != 1 || p.Dependencies[0].Pack != 1 {
			t.Fatalf("night %d is in %+v", night, p)
		}
	}
	s.Whole(1)
	s.Whole(5)
	s.Kill(0)
	s.Ready()
	s.Expect(5, store.Durable, chunks)

	for _, raw := range []bool{false, true} {
		encoded := must(s.Store(4).Lenient.LendBlocks(t.Context(), storetest.Names(chunks), raw, nil))(t)
		blocks, err := block.DecodeAll(slices.Concat(encoded...))
		if err != nil || !slices.Equal(block.Names(blocks), storetest.Names(chunks)) {
			t.Errorf("a reader is not given the chunks as blocks (raw: %v): %v", raw, err)
		}
	}
}

func TestAPatchIsOnlyAsSafeAsItsBase(t *testing.T) {
	virtual.Test(t, testAPatchIsOnlyAsSafeAsItsBase)
}

func testAPatchIsOnlyAsSafeAsItsBase(t *testing.T) {
	s := storetest.Start(t, storetest.Options{})
	st := s.Store(0)
	edited := storetest.Edit(t, st, s.Write(0, storetest.Chunks(1, 10, patchable)))
	expect := func(state store.State) {
		t.Helper()
		s.Expect(0, state, edited) // from its memory of places
		s.Expect(1, state, edited)
	}
	at, err := st.Reclaimer.Condemn(t.Context(), []packtable.Number{1})
	if err != nil {
		t.Fatal(err)
	}
	if freed, err := st.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: 1}}, at); freed != 0 || err != nil {
		t.Fatalf("dropping the base freed %d bytes: %v", freed, err)
	}
	expect(store.Weak)
	if err := st.Reclaimer.Pardon(t.Context(), []packtable.Number{1}, at); err != nil {
		t.Fatal(err)
	}
	expect(store.Durable)

	base := s.Whole(1)
	s.Lose(base, 0)
	s.Lose(base, 1)
	if _, err := packtable.MarkBad.Propose(t.Context(), st.Group, &[]shard.Name{base.Name(0), base.Name(1)}); err != nil {
		t.Fatal(err)
	}
	expect(store.Weak)
}

func TestAPatchWhoseBaseGoesBeforeItIsWrittenIsStoredWhole(t *testing.T) {
	virtual.Test(t, testAPatchWhoseBaseGoesBeforeItIsWrittenIsStoredWhole)
}

func testAPatchWhoseBaseGoesBeforeItIsWrittenIsStoredWhole(t *testing.T) {
	s := storetest.Start(t, storetest.Options{})
	st := s.Store(0)
	old := slices.Concat(s.Write(0, storetest.Chunks(1, 10, patchable)), s.Write(0, storetest.Chunks(2, 10, patchable)))
	edited, blocks := storetest.Deltas(t, st, old)
	at, err := st.Reclaimer.Condemn(t.Context(), []packtable.Number{1})
	if err == nil {
		_, err = st.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: 1}}, at)
	}
	if err == nil {
		err = st.Writer.Write(t.Context(), blocks)
	}
	if err != nil {
		t.Fatal(err)
	}
	s.Expect(1, store.Durable, edited)
	if got := st.Table.Summary().Bytes; got > 21*patchable {
		t.Errorf("the site holds %d bytes, so it gave up patches whose bases are sound", got)
	}
}

func TestSalvageKeepsThePatchesWhoseBasesSurviveInADamagedPack(t *testing.T) {
	t.Parallel()
	for name, trailerToo := range map[string]bool{"a block": false, "a block and the trailer": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s := storetest.Start(t, storetest.Options{})
			st := s.Store(0)
			edited := storetest.Edit(t, st, s.Write(0, storetest.Chunks(1, 80, patchable)))
			base := s.Whole(1)
			entries, err := st.Table.Entries(t.Context(), 1)
			if err != nil {
				t.Fatal(err)
			}
			for i := range base.Shards {
				s.Rot(base, i, 100)
				if trailerToo {
					s.Rot(base, i, int(base.Size)-20)
				}
			}
			remains, _ := st.Stripes.ReadPack(t.Context(), nil, base) // It is lost.
			if err := st.Salvager.Salvage(t.Context(), base, remains); err != nil {
				t.Fatal(err)
			}
			lost := slices.IndexFunc(entries, func(e pack.Entry) bool { return e.Frame != entries[0].Frame })
			s.Expect(1, store.Absent, edited[:lost])
			s.Expect(1, store.Durable, edited[lost:])
		})
	}
}

func TestUnhashedBasesAreTheChunksAskedFor(t *testing.T) {
	virtual.Test(t, testUnhashedBasesAreTheChunksAskedFor)
}

func testUnhashedBasesAreTheChunksAskedFor(t *testing.T) {
	s := storetest.Start(t, storetest.Options{})
	st := s.Store(0)
	whole := s.Write(0, storetest.Chunks(1, 10, patchable))
	want := slices.Concat(whole, storetest.Edit(t, st, whole))
	absent := storetest.Chunks(2, 1, patchable)
	got := must(st.Lenient.GetBasesUnhashed(t.Context(), storetest.Names(slices.Concat(want, absent)), nil))(t)
	for i, c := range want {
		if patched := i >= len(whole); got[i].Name != c.Name || !slices.Equal(got[i].Data, c.Data) || (got[i].Bases != nil) != patched {
			t.Errorf("base %d is not what was stored", i)
		}
	}
	if got[len(want)] != nil {
		t.Error("a base that was never stored was found")
	}
}

func TestHotChunksAreStoredWholeOnceAndThenAsPatchesOnThat(t *testing.T) {
	// A night edits every so many of the last night's chunks. The first were 2 MiB apart, or next to each other.
	type night struct {
		every   int
		patches bool
	}
	for name, c := range map[string]struct {
		nodes, stride int
		from          cpu.Origin
		nights        []night
	}{
		"lone chunks, every night":      {7, 32, cpu.Local, []night{{1, true}, {1, false}, {1, true}, {1, true}}},
		"neighbours, every night":       {3, 1, cpu.Local, []night{{1, true}, {1, true}, {1, true}}},
		"a few lone chunks again":       {7, 32, cpu.Local, []night{{1, true}, {3, true}}},
		"those at a narrow origin":      {3, 32, cpu.Local, []night{{1, true}, {3, false}}},
		"those at a narrow destination": {3, 32, cpu.Remote, []night{{1, true}, {3, true}}},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			const count, size = 27, 64 << 10
			s := start(t, c.nodes, nil)
			st, chunks := s.Store(0), everyNth(s.Write(0, storetest.Chunks(1, count*c.stride, size)), c.stride)
			for i, n := range c.nights {
				chunks = storetest.EditFrom(t, st, c.from, everyNth(chunks, n.every))
				patches := 0
				for _, p := range must(st.Locator.Have(t.Context(), storetest.Names(chunks), st.Group.Applied()))(t) {
					if st.Table.Pack(p.Pack).Dependencies != nil {
						patches++
					}
				}
				if n.patches && patches != len(chunks) || !n.patches && patches > 0 {
					t.Errorf("night %d stored %d of %d chunks as patches", i+1, patches, len(chunks))
				}
				s.Expect(0, store.Durable, chunks)
			}
		})
	}
}

func everyNth(chunks []chunk.Chunk, n int) (some []chunk.Chunk) {
	for i := 0; i < len(chunks); i += n {
		some = append(some, chunks[i])
	}
	return some
}
