package node

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// firstHeadroomDir is what format 1 called headroomDir.
const firstHeadroomDir = "ballast"

// migrateDir claims a data folder of an earlier format.
func migrateDir(dir string, self owner) error {
	// Its space may be all that there is for the new file.
	if err := vfs.Default.RemoveAll(filepath.Join(dir, firstHeadroomDir)); err != nil {
		return err
	}
	return writeOwner(filepath.Join(dir, ownerFile), self)
}
