//go:build linux

package e2e

import "github.com/meshvault/meshvault/test/lab/mesh"

// floorOff is for tests that count what a policy keeps.
func (w *world) floorOff(site *mesh.Site) {
	w.run(site, "policy", "floor", "--host", "*", "--off", "--kit", w.Kit)
}
