package migrate

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DataFolder prepares a node's data folder of format 1 to 3 for format 4. The caller then records that format.
func DataFolder(dir string) error {
	// Format 1 kept its headroom here. That space may be all that there is for the caller's record.
	return vfs.Default.RemoveAll(filepath.Join(dir, "ballast"))
}
