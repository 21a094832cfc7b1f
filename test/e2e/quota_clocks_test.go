//go:build linux

package e2e

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
)

func TestSitesWhoseClocksDifferGrantOneQuota(t *testing.T) {
	w := start(t, 2, 3)
	wrong, right := w.Sites[0], w.Sites[1]
	w.run(right, "quota", "set", "all", "--host", "*", "--nightly", "5MiB")
	setClock := func(offset string) {
		kill(wrong.Nodes...)
		for _, n := range wrong.Nodes {
			w.check(n.Start(clock.OffsetVariable + "=" + offset))
		}
		w.heal(wrong)
	}
	// This stands for a backup of two days ago, at a site whose clock is two days ahead. It has today's date, and must not count.
	w.run(wrong, append(w.folder("db", 4), "--wait-for", "all")...)
	setClock("48h")
	w.run(wrong, append(w.folder("ahead", 4), "--wait-for", "all")...)
	w.refused(right, `quota "all"`, w.folder("ahead", 4)...)
	w.run(right, w.folder("db", 4)...)

	setClock("-48h")
	w.run(wrong, append(w.folder("web", 4), "--wait-for", "all")...)
	if !slices.ContainsFunc(w.usage(right), func(u api.HostUsage) bool { return u.Host == "web" && u.AddedBytes >= 4<<20 }) {
		t.Errorf("usage lacks the backup that the quota counts: %+v", w.usage(right))
	}
	w.refused(right, `quota "all"`, w.folder("web", 4)...)
	w.run(right, append(w.folder("mail", 4), "--wait-for", "all")...)
	w.refused(wrong, `quota "all"`, w.folder("mail", 4)...)
}
