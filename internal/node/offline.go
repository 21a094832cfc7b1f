package node

import (
	"path/filepath"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Offline is what test/scale needs to write the folders of a node that is not running.
type Offline struct {
	Catalog *catalog.Catalog
	// Owner names the node on its disks.
	Owner              string
	StateDir, IndexDir string
}

// OfflineOf describes the node that serves a data folder.
func OfflineOf(cfg *config.Node, dir string) Offline {
	return Offline{Catalog: newCatalog(cfg), Owner: ownerOf(cfg).label(), StateDir: filepath.Join(dir, consensusDir), IndexDir: filepath.Join(dir, indexDir)}
}

func newCatalog(cfg *config.Node) *catalog.Catalog {
	c := catalog.New(configuredMesh(cfg), cfg.Credentials.SiteKey(), pin.Holds, failures.RemoveEndedBy)
	c.Names.Sealer = cfg.Credentials.Sealer()
	return c
}
