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

func TestASiteThatIsNoKeeperTakesOneFullBackupWhileTheKeepersAreSilent(t *testing.T) {
	w := start(t, 2, 3)
	keeper, other := w.Sites[0], w.Sites[1]
	w.place("default", "--sites", keeper.Name)
	files, dumps := w.folder("db", 12), w.folder("db", 12)
	for _, job := range [][]string{files, dumps} {
		w.run(keeper, append(job, "--time", "2020-01-01")...)
	}
	w.run(keeper, "quota", "set", "all", "--host", "*", "--nightly", "4MiB")
	w.eventually("the other site to know the quota", func() bool {
		var quotas []api.Quota
		return other.Ask(w.ctx, &quotas, "quota", "list") == nil && len(quotas) == 1
	})
	kill(keeper.Nodes...)
	w.run(other, files...)
	w.run(other, dumps...)
	w.refused(other, `quota "all"`, w.folder("db", 12)...)
}
