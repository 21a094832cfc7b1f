package rpc

import (
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

// Callers knows when a node last served each of the other sites. A site that calls is running, even if it can't be called.
type Callers struct {
	last sync.Map // of time.Time, by site
}

// WatchCallers follows the calls that m serves from now on. Those that it refuses do not count.
func WatchCallers(m *Mux) *Callers {
	c := &Callers{}
	m.Observe(func(o Outcome) {
		if o.Err == nil && o.Caller.Role == trust.Node && o.Caller.Site != m.site {
			c.last.Store(o.Caller.Site, time.Now())
		}
	})
	return c
}

// Silences returns how long ago each site was last served, unless it never was.
func (c *Callers) Silences() map[string]time.Duration {
	silences := map[string]time.Duration{}
	for site, last := range c.last.Range {
		silences[site.(string)] = time.Since(last.(time.Time))
	}
	return silences
}
