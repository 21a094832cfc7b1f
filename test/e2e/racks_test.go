//go:build linux

package e2e

import (
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

// It would count as a rack of its own, and packs would grow too wide for the loss of the rack that it is in.
func TestANewNodeOfASiteWithRacksMustNameItsRack(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 3, Racks: 3})
	site := w.Sites[0]
	add := []string{"node", "add", "extra", "127.0.0.1:4", "--kit", w.Kit}
	w.refused(site, "--rack", add...)
	w.run(site, append(add, "--rack", site.Nodes[0].Rack)...)
}
