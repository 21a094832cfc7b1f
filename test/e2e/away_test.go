//go:build linux

package e2e

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestASiteListsNothingThatIsAwayAndAllOfItOnceTheDisksReturn(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 1, Nodes: 3, Disks: 1})
	site := w.Sites[0]
	id := w.backup(site)
	w.heal(site)
	mount := w.unmount(false, shardFolders(site.Nodes...)...)
	w.awaitProblem(site, "accept-loss")
	w.refused(site, "is missing", "snapshots")
	w.refused(site, "is missing", "check")
	w.refused(site, "is missing", "gc")
	w.refused(site, "is missing", "restore", id, "--target", t.TempDir())
	mount()
	w.heal(site)
	w.awaitAll(site)
}

func TestAHostBacksUpWhileItsLastSnapshotIsAway(t *testing.T) {
	w := start(t, 1, 9)
	site := w.Sites[0]
	for range 4 {
		w.backup(site)
	}
	w.heal(site)
	var voters, others []string
	w.awaitStatus(site, "seven voters", func(s *api.SiteStatus) bool {
		voters, others = nil, nil
		for _, n := range s.Nodes {
			if n.Voter {
				voters = append(voters, n.Name)
			} else {
				others = append(others, n.Name)
			}
		}
		return len(voters) == 7
	})
	down := slices.Concat(others, voters[:2]) // That is one more than parity covers.
	kill(slices.DeleteFunc(slices.Clone(site.Nodes), func(n *mesh.Node) bool { return !slices.Contains(down, n.Name) })...)
	w.awaitProblem(site, "unreadable")
	w.restoresLatest(site, w.backup(site))
}

func TestNoSiteCountsOnCopiesWhoseDisksAreAway(t *testing.T) {
	w := startDisks(t, mesh.Config{Sites: 2, Nodes: 3, Disks: 1})
	site, other := w.Sites[0], w.Sites[1]
	w.heal(other)
	stop(other.Nodes...)
	w.backup(site)
	w.heal(site)
	stop(site.Nodes...) // so that no node can send the backup from its memory
	mount := w.unmount(false, shardFolders(site.Nodes...)...)
	w.startAll(site.Nodes...)
	w.awaitProblem(site, "accept-loss")
	w.startAll(other.Nodes...)
	w.heal(other)
	for _, at := range w.Sites {
		var report api.ReportResponse
		w.eventually(at.Name+" to hear of the backup", func() bool {
			said, _ := at.Place.Run(w.ctx, at.Command(nil, "--site", at.Name, "--json", "report", "--all")) // It fails, since a site is not healthy.
			return json.Unmarshal(said.Stdout, &report) == nil && len(report.Datasets) == 1 && report.Sites[0].Status != nil && report.Sites[1].Status != nil
		})
		if held := report.Datasets[0].Sites; len(held) > 0 {
			t.Errorf("%s reports the backup as held at %v", at.Name, held)
		}
		w.contains(w.lostAsText(at), "site "+site.Name+" can't read all of its data", "It is not known whether snapshots are lost")
	}
	mount()
	w.heal(site)
	w.awaitAll(w.Sites...)
	w.contains(w.lostAsText(other), "No known snapshot is lost.")
}
