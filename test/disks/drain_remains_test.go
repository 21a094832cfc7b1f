//go:build linux

package disks

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestADrainSaysThatItWaitsForALostPackAndItsAdviceWorks(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1, Nodes: 4, Disks: 1, Trash: "0s"}).Sites[0]
	lost, leaver := backUp(t, site, "a", 4<<20), site.Nodes[3].Name
	harness.Heal(t, site)
	harness.Kill(site.Nodes...)
	for _, n := range site.Nodes[:3] {
		harness.Check(t, errors.Join(os.RemoveAll(n.Disks[0]), os.Mkdir(n.Disks[0], 0o700)))
	}
	startAll(t, site)
	harness.Eventually(t, "the snapshot to be lost", func() bool {
		harness.Run(t, site, nil, "disk", "accept-loss", "--site", site.Name)
		return strings.Contains(string(harness.Run(t, site, nil, "site", "lost").Stdout), lost.id)
	})
	if said := harness.Exits(t, 0, site, nil, "node", "drain", leaver).Stderr; !strings.Contains(string(said), "lost pack") {
		t.Errorf("the drain says %q", said)
	}
	harness.Exits(t, 0, site, nil, "forget", lost.id)
	harness.Eventually(t, "the drain to end", func() bool {
		harness.Run(t, site, nil, "gc")
		return ask[api.NodeLoad](t, site, "node", "drain", leaver).Empty
	})
}
