//go:build linux

package e2e

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestARebuildingSiteTakesAHostThatIsLargerThanItsQuota(t *testing.T) {
	w := start(t, 2, 3)
	whole, rebuilt := w.Sites[0], w.Sites[1]
	hosts := map[string][]string{}
	for _, host := range []string{"web", "db"} {
		hosts[host] = w.folder(host, 24)
		w.run(rebuilt, append(hosts[host], "--time", "2020-01-01", "--wait-for", "all")...)
	}
	w.destroy(rebuilt.Nodes...)
	w.run(whole, "limit", "set", rebuilt.Name, "64kbit")
	w.run(whole, "quota", "set", "all", "--host", "*", "--nightly", "8MiB")
	for _, n := range rebuilt.Nodes {
		w.check(n.Start())
	}
	w.awaitStatus(rebuilt, "the catalog", func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 2 })
	w.awaitProblem(rebuilt, "fetching snapshots")

	w.run(rebuilt, hosts["web"]...)

	// With nobody to ask, a host may bring as much again as it had.
	kill(whole.Nodes...)
	w.run(rebuilt, hosts["db"]...)
	w.refused(rebuilt, `quota "all"`, w.folder("db", 40)...)
}
