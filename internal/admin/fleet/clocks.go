package fleet

import (
	"context"
	"maps"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/wait"
)

// clockError bounds that of a measured difference between two sites' clocks.
const clockError = 4 * time.Second

// agoFrom returns a jobs.Agent.Ago for a poll that came at a time. It errs towards longer ago.
func (s *Service) agoFrom(polled time.Time) func(site string, shown time.Time) (time.Duration, bool) {
	return func(site string, shown time.Time) (time.Duration, bool) {
		if site != s.Catalog.Site {
			wait.Wake(s.needsClocks)
			ahead, known := (*s.clocksAhead.Load())[site]
			if !known {
				return 0, false
			}
			shown = shown.Add(-ahead - clockError)
		}
		// A time in the future comes from a clock that has since been set back.
		return polled.Sub(shown), !shown.After(clock.Now())
	}
}

// followClocks fetches the differences of the other sites' clocks, while polls need them.
func (s *Service) followClocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.needsClocks:
		}
		asking, cancel := context.WithTimeout(ctx, nodePatience)
		contacts, _ := s.Gossip.LeaderContacts(asking) // Without a leader none is known.
		cancel()
		ahead := map[string]time.Duration{}
		for _, c := range contacts {
			if !c.LastHeard.IsZero() {
				ahead[c.Site] = c.ClockAhead
			}
		}
		if !maps.Equal(*s.clocksAhead.Swap(&ahead), ahead) {
			s.board.wakeAll()
		}
		wait.Sleep(ctx, levelPause)
	}
}
