//go:build linux

package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// restartAhead restarts a site with clocks that are so far ahead, and returns its status.
func (w *world) restartAhead(site *mesh.Site, ahead time.Duration) api.SiteStatus {
	for _, n := range site.Nodes {
		n.Stop()
	}
	for _, n := range site.Nodes {
		w.check(n.Start(clock.OffsetVariable + "=" + ahead.String()))
	}
	return w.heal(site)
}

func TestASignInEndsAfterTwelveHours(t *testing.T) {
	w := start(t, 1, 3)
	site, admin := w.Sites[0], w.signIn(w.Profile)
	w.restartAhead(site, 11*time.Hour+50*time.Minute)
	for _, n := range site.Nodes {
		admin.ask(http.StatusOK, http.MethodGet, at(n, "/"))
	}
	w.restartAhead(site, 12*time.Hour)
	for _, n := range site.Nodes {
		w.contains(admin.ask(http.StatusUnauthorized, http.MethodGet, at(n, "/")), "session has ended")
	}
	w.signIn(w.Profile).ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], "/"))
}

func TestTheForecastOfDaysUntilFullFollowsTheBackups(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 3})
	site := w.Sites[0]
	overview := func() string { return w.signIn(w.Profile).ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], "/")) }
	w.contains(overview(), "no forecast yet")

	// The site notes its size in the background, so it may miss a day that is so short.
	const nightly = 8 << 20
	var st api.StorageStatus
	for day := 1; st.DailyGrowth == nil || *st.DailyGrowth < nightly/2; day++ {
		if day > 7 {
			t.Fatalf("after a week the status has %+v", st)
		}
		w.change(nightly)
		w.save(site)
		st = w.restartAhead(site, time.Duration(day)*24*time.Hour).Storage
	}
	parity := float64(st.UsedBytes) / float64(st.Bytes)
	if most := 1.01 * nightly * parity; float64(*st.DailyGrowth) > most {
		t.Errorf("the site grows by %d bytes a day, and a night takes %.0f at most", *st.DailyGrowth, most)
	}
	if days := float64(st.FreeBytes) / float64(*st.DailyGrowth); st.DaysUntilFull == nil || *st.DaysUntilFull < 0.999*days || *st.DaysUntilFull > 1.001*days {
		t.Fatalf("the forecast is %q, with room for %.0f days", st.Outlook(), days)
	}
	w.contains(overview(), "<b>full ")
	w.contains(w.visitor(w.Profile, true).ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], "/metrics")),
		fmt.Sprintf("meshvault_storage_full_in_seconds{site=%q}", site.Name))
}
