//go:build linux

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

func TestLimitsFollowTheTimeOfDayAtEverySite(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	link := a.Name + ":" + b.Name
	tokyo := time.Now().In(time.FixedZone("", 9*60*60))
	span := func(from, to time.Duration) string {
		return tokyo.Add(from).Format("15:04") + "-" + tokyo.Add(to).Format("15:04")
	}
	inForce := func(bytes int64) {
		t.Helper()
		w.awaitStatus(b, fmt.Sprint("a cap of ", bytes), func(s *api.SiteStatus) bool {
			return s.Replication != nil && len(s.Replication.Links) == 1 && s.Replication.Links[0].Limit == bytes
		})
	}

	w.refused(a, "not a rate", "limit", "set", link, "100M")
	w.refused(a, "at least 64kbit", "limit", "set", link, "1kbit")
	w.refused(a, "no site", "limit", "set", a.Name+":atlantis", "1Mbit")
	w.refused(a, "not a span", "limit", "set", link, "1Mbit", "--during", "8-18")
	w.refused(a, "not a time zone", "limit", "set", link, "1Mbit", "--during", "08:00-18:00", "--zone", "Mars")
	w.refused(a, "not a time zone", "limit", "set", link, "1Mbit", "--during", "08:00-18:00", "--zone", "localtime")
	w.refused(a, "no such limit", "limit", "remove", link)

	w.run(a, "limit", "set", link, "1Mbit", "--during", span(time.Hour, -time.Hour), "--zone", "Asia/Tokyo")
	w.run(a, "limit", "set", link, "80Mbit", "--during", span(-time.Hour, time.Hour), "--zone", "Asia/Tokyo")
	w.run(a, "limit", "set", link, "160Mbit")
	w.eventually("the other site to list the limits", func() bool {
		var limits []api.Limit
		return b.Ask(w.ctx, &limits, "limit", "list") == nil && len(limits) == 3
	})
	inForce(10e6)
	w.backup(a, "--wait-for", "all")
	w.run(b, "limit", "remove", b.Name+":"+a.Name, "--during", span(-time.Hour, time.Hour))
	inForce(20e6)
	w.run(b, "limit", "remove", link)
	inForce(0)
	w.awaitAll(b)
}

func TestETAsAllowForTheSitesCap(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.run(b, "limit", "set", b.Name, "64kbit")
	const rate = 8000
	w.awaitStatus(b, "a backlog of a minute", func(s *api.SiteStatus) bool {
		w.backup(a) // Those that come before the cap is in force leave no backlog.
		return s.Replication != nil && s.Replication.QueuedBytes > 60*rate
	})
	w.awaitStatus(b, "an estimate of what the cap lets through", func(s *api.SiteStatus) bool {
		r := s.Replication
		return r != nil && r.QueuedBytes >= rate && r.ETASeconds >= float64(r.QueuedBytes/rate)
	})
	w.run(b, "limit", "remove", b.Name)
	w.awaitAll(b)
}
