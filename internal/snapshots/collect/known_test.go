//go:build !race

package collect

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/openbug"
	"github.com/meshvault/meshvault/test/virtual"
)

// This shows an open bug of docs/known-issues.md. Once it is fixed, demand the minute in both cases, and delete the entry.
// Each new leader waits again for the sites that are cut off, and so gets no further than the last. A minute of that is too slow for the race detector.
func TestKnownIssueGCTakesOverAMinuteWhileTheLeadKeepsPassing(t *testing.T) {
	for name, changes := range map[string]int{"once": 1, "every second": 61} {
		virtual.Run(t, name, func(t *testing.T) {
			m, sites := start(t, options{sites: 2})
			a, b := sites[0], sites[1]
			m.Cut(a.Site.Site, b.Site.Site)
			addr, began, ended := a.Follower().Addr, time.Now(), make(chan time.Duration, 1)
			go func() {
				_, err := api.Collect.Call(t.Context(), a.Admin, addr, nil)
				if err != nil {
					t.Error(err)
				}
				ended <- time.Since(began)
			}()
			for i := 0; i < changes && len(ended) == 0; i++ {
				time.Sleep(time.Second)
				a.Leader().Group.Resign(t.Context())
			}
			took := <-ended
			openbug.Report(t, changes > 1, took > time.Minute, "it took %v", took)
		})
	}
}
