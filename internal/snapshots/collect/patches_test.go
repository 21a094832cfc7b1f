package collect

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

const patchable = 64 << 10

// original backs up a file whose chunks are large enough to be the bases of patches.
func (s *site) original(count int) ([]chunk.Chunk, *snapshot) {
	file := storetest.Chunks(seeds.Add(1), count, patchable)
	s.write(file) // apart from its manifest
	return file, s.backup(file)
}

func (s *site) write(chunks []chunk.Chunk) {
	s.tb.Helper()
	meshtest.Must(s.tb, s.leader().Store.Writer.Write(s.tb.Context(), block.Build(chunks)))
}

func (s *site) edit(file []chunk.Chunk) []chunk.Chunk {
	s.tb.Helper()
	return storetest.Edit(s.tb, s.leader().Store, file)
}

func TestAnExpiredBaseStaysWhileThatSavesSpaceAndGoesWithItsLastPatch(t *testing.T) {
	virtual.Test(t, testAnExpiredBaseStaysWhileThatSavesSpaceAndGoesWithItsLastPatch)
}

func testAnExpiredBaseStaysWhileThatSavesSpaceAndGoesWithItsLastPatch(t *testing.T) {
	s := startSite(t, options{})
	file, first := s.original(20)
	var nights []*snapshot
	for range 3 {
		file = s.edit(file)
		nights = append(nights, s.backup(file))
	}
	s.forget(first, nights[0])
	s.gc()
	s.Restore(nights[1:]...)
	if got := s.leader().Store.Table.Summary().Bytes; got > 21*patchable {
		t.Errorf("two versions of 20 chunks take %d bytes", got)
	}
	if got := s.gc(); got.FreedBytes+got.CopiedBytes != 0 {
		t.Errorf("a second collection found work: %+v", got)
	}
	s.forget(nights[1:]...)
	s.gc()
	s.expectOnly()
}

func TestAFewPatchesDoNotKeepMuchGarbage(t *testing.T) {
	virtual.Test(t, testAFewPatchesDoNotKeepMuchGarbage)
}

func testAFewPatchesDoNotKeepMuchGarbage(t *testing.T) {
	s := startSite(t, options{})
	doomed, first := s.original(60)
	lasting, second := s.original(20)
	// One pack depends on both. Only what depends on the garbage needs to be stored whole.
	edited := s.edit(slices.Concat(doomed[:5], lasting))
	third := s.backup(edited)
	s.forget(first)
	if got := s.gc(); got.FreedBytes < 3*50*patchable {
		t.Errorf("got %+v", got)
	}
	s.expectOnly(second, third)
	if got := s.leader().Store.Table.Summary().Bytes; got > 26*patchable {
		t.Errorf("25 whole chunks and 20 patches take %d bytes", got)
	}
}

func TestPatchesThatArriveDuringACollectionKeepTheirBases(t *testing.T) {
	t.Parallel()
	for _, at := range []step{stepMark, stepWeigh, stepCondemn, stepRemark, stepCopy, stepDrop} {
		virtual.Run(t, string(at), func(t *testing.T) {
			s := startSite(t, options{})
			file, first := s.original(20)
			edited, blocks := storetest.Deltas(t, s.leader().Store, file)
			s.forget(first)
			var second *snapshot
			_, err := s.gcAround(at, func() {
				defer s.pin(record.ID{})()
				meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), blocks))
				second = s.backup(edited)
			})
			meshtest.Must(t, err)
			s.Restore(second)
			s.gc()
			s.Restore(second)
			if i := slices.IndexFunc(s.presence(edited...), func(p store.Presence) bool { return p.State != store.Durable }); i >= 0 {
				t.Errorf("chunk %d is left weak", i)
			}
		})
	}
}

func TestTheLossOfABaseHidesExactlyTheSnapshotsThatNeedIt(t *testing.T) {
	virtual.Test(t, testTheLossOfABaseHidesExactlyTheSnapshotsThatNeedIt)
}

func testTheLossOfABaseHidesExactlyTheSnapshotsThatNeedIt(t *testing.T) {
	s := startSite(t, options{})
	lost, first := s.original(10)
	sound, second := s.original(10)
	edited := s.edit(slices.Concat(lost, sound))
	broken, whole := s.backup(edited[:10]), s.backup(edited[10:])
	s.destroy(lost[0].Name, 3)
	meshtest.Ask(s.Site, api.Check, api.CheckRequest{ReadData: true})
	s.Eventually("the loss to be declared", func() bool { return s.stored(slices.Concat(lost, edited[:10])) == 0 })
	for snap, want := range map[*snapshot]bool{first: false, broken: false, second: true, whole: true} {
		s.Eventually("the audit", func() bool { e, _ := s.Lookup(snap.ID); return e.Listed() == want })
	}
	s.Restore(second, whole)
	s.Restore(s.backup(edited)) // which heals it
}

func TestAPackOfPatchesThatIsLostLeavesItsBasesFreeToGo(t *testing.T) {
	virtual.Test(t, testAPackOfPatchesThatIsLostLeavesItsBasesFreeToGo)
}

func testAPackOfPatchesThatIsLostLeavesItsBasesFreeToGo(t *testing.T) {
	s := startSite(t, options{})
	file, first := s.original(10)
	edited := s.edit(file)
	second := s.backup(edited)
	s.destroy(edited[0].Name, 3)
	meshtest.Ask(s.Site, api.Check, api.CheckRequest{ReadData: true})
	s.Eventually("the loss to be declared", func() bool { return s.stored(edited) == 0 })
	s.Restore(first)
	s.forget(first, second)
	if got := s.gc(); s.stored(file) != 0 {
		t.Errorf("the bases outlasted a collection: %+v", got)
	}
	// The site may have been checking the damaged snapshot, which stores its condemned manifest again.
	s.awaitQuiet()
	s.gc()
	s.expectOnly()
}

// An index can't get past a pack whose trailer is lost until salvage has removed it.
func TestALostBaseIsSalvagedWhileTheIndexWaitsForItsTrailer(t *testing.T) {
	virtual.Test(t, testALostBaseIsSalvagedWhileTheIndexWaitsForItsTrailer)
}

func testALostBaseIsSalvagedWhileTheIndexWaitsForItsTrailer(t *testing.T) {
	s := startSite(t, options{})
	lost, _ := s.original(10)
	sound, second := s.original(10)
	edited := s.edit(slices.Concat(lost, sound))
	whole := s.backup(edited[10:])
	s.awaitHealth()
	base := s.packOf(lost[0].Name)
	var editors []func(vfs.FS, func([]byte))
	for _, n := range s.Nodes {
		held := slices.IndexFunc(base.Shards, func(s packtable.Shard) bool { return s.Node == n.Group.Self().ID })
		editors = append(editors, storetest.Editor(t, s.node(n).Store.Keeper.Shards, base, held))
	}
	s.Kill(0, 1, 2) // which loses what the indexes have not flushed
	for i := range s.Nodes {
		disk := s.CopyDisk(i)
		editors[i](disk, storetest.Erase)
		s.SetDisk(i, disk)
	}
	s.Restart(0, 1, 2)
	s.Eventually("the loss to be declared", func() bool { return s.leader().Store.Table.Pack(base.Number) == nil })
	s.awaitHealth()
	s.Restore(second, whole)
}

// One pack of patches depends on ten, and there is no room to store all its chunks whole.
func TestAFullSiteFreesBasesAFewAtATime(t *testing.T) {
	virtual.Test(t, testAFullSiteFreesBasesAFewAtATime)
}

func testAFullSiteFreesBasesAFewAtATime(t *testing.T) {
	s := startSite(t, options{capacity: 24 << 20})
	var used []chunk.Chunk
	var old []*snapshot
	for range 10 {
		file, snap := s.original(30)
		used = append(used, file[:8]...)
		old = append(old, snap)
	}
	kept := s.backup(s.edit(used))
	for filler := treeOf(fresh(8)); s.leader().Store.Writer.Write(t.Context(), block.Build(chunksOf(filler.Chunks))) == nil; filler = treeOf(fresh(8)) {
		s.Save(filler)
	}
	s.forget(old...)
	for range 4 {
		s.gc()
	}
	if got := s.leader().Store.Table.Summary().Bytes; got > 10<<20 {
		t.Errorf("the site still holds %d bytes", got)
	}
	s.Restore(kept)
}
