//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// grow adds a node to a site, and waits until all its nodes have noted that.
func (w *world) grow(site *mesh.Site, flags ...string) *mesh.Node {
	w.t.Helper()
	added := w.newNode(site, fmt.Sprintf("%s-%d", site.Name, len(site.Nodes)+1))
	w.run(site, append([]string{"node", "add", added.Name, added.Address, "--kit", w.Kit}, flags...)...)
	site.Nodes = append(site.Nodes, added)
	w.heal(site)
	for _, n := range site.Nodes {
		w.eventually("the note of "+n.Name, func() bool { return len(w.config(n).LastRun().Members) == len(site.Nodes) })
	}
	return added
}

func (w *world) config(n *mesh.Node) *config.Node {
	w.t.Helper()
	cfg, err := config.LoadNode(filepath.Join(w.Kit, "nodes", n.Name, "node.toml"))
	w.check(err)
	return cfg
}

func TestEmptyFoundersDoNotDisplaceANodeThatWasAddedLater(t *testing.T) {
	w := start(t, 2, 3)
	site := w.Sites[0]
	added := w.grow(site)
	founders := without(site, added)
	w.backup(site, "--wait-for", "all")
	kill(added)
	w.destroy(founders...)
	w.startAll(founders...)
	w.awaitProblem(site, "waiting for "+added.Name)

	// Without their notes they cannot know of it.
	kill(founders...)
	for _, n := range founders {
		w.check(os.Remove(w.config(n).LastRunFile()))
	}
	w.startAll(founders...)
	w.awaitStatus(site, "the founders to form the site", func(s *api.SiteStatus) bool { return s.Healthy })
	w.check(added.Start())
	w.awaitProblem(site, "the site formed afresh without "+added.Name)
	if aside, _ := filepath.Glob(filepath.Join(added.DataDir, "set-aside-*")); len(aside) > 0 {
		t.Errorf("the node gave up its data: %v", aside)
	}
	w.destroy(added)
	w.heal(site)
	w.verify(site)
}

func TestASiteFormsAgainAfterItsFirstNodeWasReplaced(t *testing.T) {
	w := start(t, 2, 3)
	site := w.Sites[0]
	w.backup(site, "--wait-for", "all")
	w.run(site, "node", "replace", site.Nodes[0].Name, "--kit", w.Kit)
	w.destroy(site.Nodes...)
	w.heal(site)
	w.verify(site)
}

func TestNotEvenForceLeavesASiteTwoNodes(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	for _, flags := range []string{"", "--force"} {
		w.refused(site, "add a node first", strings.Fields("node remove "+site.Nodes[2].Name+" "+flags)...)
	}
}
