package collect

import (
	"testing"
	"time"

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
		if got := s.gc(); got.CopiedBytes > 0 || got.FreedBytes < 3*20*chunkSize {
			t.Errorf("onto small disks: %+v", got)
		}
		s.AddDisks(meshtest.TightDisk)
		time.Sleep(5 * time.Second)
		s.gc()
		s.expectOnly(kept)
	})
}
