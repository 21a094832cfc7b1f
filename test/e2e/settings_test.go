//go:build linux

package e2e

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestSettingsThatWereChangedApartAreAllKept(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 2, Nodes: 3})
	a, b := w.Sites[0], w.Sites[1]
	change := func(site *mesh.Site, n, zone string) {
		w.run(site, "quota", "set", "fleet", "--host", "web"+n, "--nightly", "1MiB")
		w.run(site, "limit", "set", a.Name, n+"Mbit")
		w.run(site, "policy", "zone", zone)
		w.run(site, "expect", "db", "--within", n+"h")
		w.run(site, "test-restore", "--every", n+"h")
	}
	disputes := func(want int) {
		for _, site := range w.Sites {
			w.awaitStatus(site, "the disputes", func(s *api.SiteStatus) bool {
				return s.Healthy && strings.Count(strings.Join(s.Warnings, ""), "at sites that were apart") == want
			})
		}
	}
	kill(b.Nodes...)
	change(a, "100", "Europe/Berlin")
	kill(a.Nodes...)
	w.heal(b)
	change(b, "200", "Asia/Tokyo")
	w.heal(a)
	disputes(5)
	w.change(4 << 20)
	for _, site := range w.Sites {
		w.contains(string(w.run(site, "limit", "list")), "100000000", "200000000")
		w.contains(string(w.run(site, "policy", "list")), "Berlin", "Tokyo")
		for _, host := range []string{"web100", "web200"} {
			w.refused(site, `quota "fleet"`, "backup", w.source, "--host", host)
		}
	}

	w.run(a, "quota", "remove", "fleet")
	disputes(4)
	change(b, "300", "UTC")
	disputes(0)
	if limits := string(w.run(a, "limit", "list")); strings.Count(limits, "00000000") != 1 {
		t.Errorf("the limits are %s", limits)
	}
}
