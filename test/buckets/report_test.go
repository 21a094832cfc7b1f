//go:build linux

package buckets

import (
	"os"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestTheReportNamesBucketsWhoseLastObjectsNeverArrived(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2, Trash: "168h"})
	at, gone, left := w.atEachSite(t, "db"), w.Sites[0], w.Sites[1]
	at[0].create("old")
	at[1].awaitNames("old")
	harness.Check(t, w.net.Change(func(_, _ int, s *links.Shape) { s.Mbit = 1 }))
	at[0].put("old", "tonight", noise("tonight", 60<<20))
	harness.Eventually(t, "the seal's record", func() bool { return siteStatus(t, left).Snapshots.Pending > 0 })
	harness.Kill(gone.Nodes...)
	harness.Eventually(t, "out_of_reach", func() bool { return strings.Contains(reported(t, left, "db"), "old:[out_of_reach") })
	harness.Exits(t, 0, left, nil, "site", "retire", gone.Name)
	harness.Eventually(t, "lost", func() bool { return reported(t, left, "db") == "map[old:[lost]]" })
}

func TestASiteThatCannotReadItsCopiesClearsNoOtherForAWipe(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2, Disks: 1, Trash: "168h"})
	at, asked := w.atEachSite(t, "db"), w.Sites[1]
	at[0].create("repo")
	at[0].put("repo", "base", noise("base", 1<<20))
	at[1].await("repo", "base", noise("base", 1<<20))
	pointsAt(t, asked, "db", "repo", "--make") // This returns once the shards are on the disks.
	cleared := func() bool {
		peers := siteStatus(t, asked).Peers
		return len(peers) == 1 && peers[0].InContact && peers[0].OnlyThere == 0
	}
	harness.Eventually(t, "the other site to be cleared", cleared)
	for _, node := range asked.Nodes {
		harness.Check(t, os.Rename(node.Disks[0], node.Disks[0]+".dead"))
	}
	harness.Eventually(t, "the site to miss its disks", func() bool { return siteStatus(t, asked).Storage.Spares < 0 })
	harness.Eventually(t, "the other site to be needed", func() bool {
		peers := siteStatus(t, asked).Peers
		return len(peers) == 1 && peers[0].OnlyThere > peers[0].Unread
	})
}
