package verify

import (
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// unlistAsFirstRelease is unlist for the entries that the first release left in a site's log.
func unlistAsFirstRelease(cat *catalog.Catalog) consensus.Command[[]loss, rpc.Empty] {
	return hide("collect.unlist", cat.Listings.Unlist)
}
