package sim

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// CheckVerdicts is part of drill.Simulator.
func (h *hardware) CheckVerdicts(ctx context.Context, sites []string, within time.Duration) {
	for deadline := time.Now().Add(within); ctx.Err() == nil; time.Sleep(time.Second) {
		problem := h.watcher.UnsettledVerdict(sites)
		if problem == "" {
			return
		}
		if time.Now().After(deadline) {
			h.watcher.Violate(checker.Converges, "at rest, %s", problem)
			return
		}
	}
}
