package gate_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteGoesOnInItsDataFoldersOnceItsAddedDisksAreRemoved(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{})
		s := sites[0]
		s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("first")}))
		for _, n := range s.Running() {
			meshtest.Must(t, n.FS.MkdirAll("/disk", 0o700))
			meshtest.Must(t, s.Parts(n).Store.Copies.Shards.Registry.AddDisk("/disk"))
		}
		s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("before")}))
		for _, n := range s.Running() {
			disks := s.Parts(n).Store.Copies.Shards.Registry
			// A disk that is on the command line stays known for good, and this one only for a moment.
			if meshtest.Must(t, disks.RemoveDisk("/disk")); disks.WasGivenDisk() {
				t.Errorf("%s still wants a copy on its removed disk", n.Name)
			}
		}
		s.Restore(s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("after")})))
	})
}
