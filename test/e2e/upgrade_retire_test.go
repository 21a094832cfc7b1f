//go:build linux

package e2e

import (
	"os"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

func TestASiteThatAwaitsItsUpgradeIsNotTakenForGone(t *testing.T) {
	w, install := startPrevious(t, 3, 3, "0s")
	early, late, dead := w.Sites[0], w.Sites[1], w.Sites[2]
	w.backup(early, "--wait-for", "all")
	kill(dead.Nodes...)
	install("")
	w.upgrade(early.Nodes...)
	w.heal(early)

	w.refused(early, "is running another version", "site", "retire", late.Name, dead.Name)
	w.refused(early, "is running another version", "site", "retire", late.Name, dead.Name, "--force")
	w.refused(early, "can't be asked", "site", "retire", dead.Name)
	w.refused(early, "can't be asked", "site", "retire", dead.Name, "--force")

	// A site that was stopped to be retired comes back as it was.
	kill(late.Nodes...)
	w.run(early, "site", "retire", late.Name, dead.Name)
	install(os.Getenv(previous))
	for _, n := range late.Nodes {
		w.check(n.Start())
	}
	w.eventually("the retired site to answer", func() bool { return harness.Run(t, late, nil, "snapshots").Exit == 0 })
	install("")
	said := harness.Run(t, early, nil, "site", "lost").Stderr
	w.contains(string(said), late.Name, "another version")
}

func TestASiteIsNotRecoveredWithoutNodesThatAwaitTheirUpgrade(t *testing.T) {
	w, install := startPrevious(t, 1, 3, "0s")
	site := w.Sites[0]
	w.backup(site)
	install("")
	w.upgrade(site.Nodes[0])
	w.awaitVersionWarning(site.Nodes[0])
	w.refused(site, "runs another version", "node", "recover", "--without", site.Nodes[1].Name+","+site.Nodes[2].Name, "--profile", w.through(w.Profile, site.Nodes[0]))
}
