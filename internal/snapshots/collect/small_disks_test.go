package collect

import (
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestCollectionCopiesNothingFromTheDataFoldersOntoDisksThatAreTooSmall(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		shared := fresh(40)
		expired, unshared, kept := s.backup(shared, fresh(60)), s.backup(fresh(20)), s.backup(shared)
		s.AddDisks(meshtest.FullDisk + 100<<10)
		s.forget(expired, unshared)
		time.Sleep(5 * time.Second) // The nodes report their disks.
		if got := s.gc(); got.CopiedBytes > 0 || got.FreedBytes < 3*20*chunkSize || !strings.Contains(got.Problem, "add a disk") {
			t.Errorf("onto small disks: %+v", got)
		}
		s.AddDisks(meshtest.TightDisk)
		time.Sleep(5 * time.Second)
		if got := s.gc(); got.Problem != "" {
			t.Errorf("with room: %+v", got)
		}
		s.expectOnly(kept)
	})
}

func TestOneSmallDiskKeepsNoGarbageAtASiteThatCanDoWithoutIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{nodes: 8})
		shared := fresh(200)
		expired, kept := s.backup(shared, fresh(300)), s.backup(shared)
		s.AddDisks(meshtest.FullDisk+1<<10, s.Nodes[:1]...)
		s.forget(expired)
		time.Sleep(5 * time.Second)
		s.gc()
		s.expectOnly(kept)
	})
}

func TestCollectionLeavesOnTheDisksAChunkThatHasATwinInTheDataFolders(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		file := fresh(80) // Its pack is too large to be merged.
		kept := s.backup(file)
		s.AddDisks(meshtest.TightDisk)
		time.Sleep(5 * time.Second)
		meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(file)))
		s.gc()
		s.expectOnly(kept)
		p := s.packOf(file[0].Name)
		for _, n := range s.Running() {
			for i := range p.Shards {
				if path, _, _ := s.node(n).Store.Keeper.Shards.Locate(p.Name(i)); strings.HasPrefix(path, "/shards") {
					t.Errorf("%s has the chunk only in its data folder", n.Name)
				}
			}
		}
	})
}

func TestCollectionGoesOnPastDuplicatesWhoseTwinsHaveNoRoomOnTheDisks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		var files [][]chunk.Chunk
		var kept []*snapshot
		for range mostFailures + 1 {
			files = append(files, fresh(80))
			kept = append(kept, s.backup(files[len(files)-1]))
		}
		s.gc()
		s.AddDisks(meshtest.TightDisk)
		time.Sleep(5 * time.Second)
		for _, file := range files {
			meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), block.Build(file)))
		}
		garbage := fresh(20)
		s.forget(s.backup(garbage))
		s.AddDisks(meshtest.FullDisk)
		time.Sleep(5 * time.Second)
		before := s.leader().Store.Table.Summary().Chunks
		if got := s.gc(); !strings.Contains(got.Problem, "add a disk") {
			t.Errorf("without room: %+v", got)
		}
		if gone := before - s.leader().Store.Table.Summary().Chunks; gone < 20 || gone >= 80 {
			t.Errorf("%d chunks have gone, though only the forgotten backup may", gone)
		}
		s.Restore(kept...)
		s.AddDisks(meshtest.TightDisk)
		time.Sleep(5 * time.Second)
		if got := s.gc(); got.Problem != "" {
			t.Errorf("with room: %+v", got)
		}
		s.expectOnly(kept...)
	})
}
