//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestAReplacedMachineStaysOutUntilItIsAskedBack(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	old, others := site.Nodes[2], site.Nodes[:2]
	replacement := w.newNode(site, old.Name)
	t.Cleanup(old.Kill)
	folder := filepath.Join(w.Kit, "nodes", old.Name)
	folders := map[*mesh.Node]string{old: t.TempDir(), replacement: t.TempDir()}
	use := func(n *mesh.Node) {
		w.check(os.RemoveAll(folder))
		w.check(os.CopyFS(folder, os.DirFS(folders[n])))
	}
	servesAt := func(n *mesh.Node) func(*api.SiteStatus) bool {
		return func(s *api.SiteStatus) bool { return s.Healthy && s.Nodes[2].Voter && s.Nodes[2].Addr == n.Address }
	}
	kill(old)
	w.check(os.CopyFS(folders[old], os.DirFS(folder)))
	w.run(site, "node", "replace", old.Name, replacement.Address, "--kit", w.Kit)
	site.Nodes[2] = replacement
	w.heal(site)
	kill(replacement)
	w.check(os.CopyFS(folders[replacement], os.DirFS(folder)))

	use(old)
	emptied := w.newNode(site, old.Name)
	emptied.Address = old.Address
	for _, machine := range []*mesh.Node{emptied, old} {
		emptied.Kill()
		w.check(machine.Start())
		w.eventually("the old machine to be refused", func() bool {
			log, _ := os.ReadFile(machine.LogFile)
			return strings.Contains(string(log), "has been replaced")
		})
	}
	use(replacement)
	w.startAll(replacement)
	w.awaitStatus(site, "the replacement", servesAt(replacement))

	// It takes no part in a cold start either.
	kill(site.Nodes...)
	w.startAll(others...)
	w.awaitProblem(site, "node recover --without "+old.Name)
	w.startAll(replacement)
	w.awaitStatus(site, "the replacement", servesAt(replacement))

	kill(replacement)
	w.run(site, "node", "replace", old.Name, old.Address, "--kit", w.Kit)
	site.Nodes[2] = old
	w.awaitStatus(site, "the old machine", servesAt(old))
	w.verify(site)
}
