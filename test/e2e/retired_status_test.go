//go:build linux

package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestARetiredSiteSaysSoWhileAThirdIsDown(t *testing.T) {
	w := start(t, 3, 3)
	a, b, retired := w.Sites[0], w.Sites[1], w.Sites[2]
	w.backup(a, "--wait-for", "all")
	w.run(a, "site", "retire", retired.Name, "--force")
	w.awaitProblem(retired, "has been retired")
	kill(slices.Concat(b.Nodes, retired.Nodes)...)
	for _, n := range retired.Nodes {
		w.check(n.Start())
	}
	s := w.awaitStatus(retired, "a warning of the site that is down", func(s *api.SiteStatus) bool {
		return strings.Contains(strings.Join(s.Warnings, " "), "has not heard from "+b.Name)
	})
	if s.Healthy || !strings.Contains(strings.Join(s.Problems, " "), "has been retired") {
		t.Errorf("healthy: %v, with the problems %q", s.Healthy, s.Problems)
	}
}

func TestSiteLostSaysThatNothingIsLostOnlyIfEverySiteHasAnswered(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.backup(a, "--wait-for", "all")
	w.contains(w.lostAsText(a), "No known snapshot is lost")
	w.destroy(b.Nodes...)
	w.contains(w.lostAsText(a), "It is not known whether snapshots are lost")
}

// lostAsText returns all that `site lost` prints.
func (w *world) lostAsText(site *mesh.Site) string {
	w.t.Helper()
	said, err := site.Place.Run(w.ctx, site.Command(nil, "--site", site.Name, "site", "lost"))
	w.check(err)
	return string(said.Stderr) + string(said.Stdout)
}
