package expiry

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

// After a search for stranded snapshots the leader rests for searchRest, and searchFactor times as long as it took.
const searchRest, searchFactor = time.Second, 100

// rescueStranded undeletes what a policy has expired for successors that are now lost, until ctx ends.
func (e *Expiry) rescueStranded(ctx context.Context) {
	for {
		changed, began := e.config.Group.Changed(), time.Now()
		var stranded []record.ID
		e.config.Group.Look(func(r kv.Reader) { stranded = e.config.Catalog.Retrials.Stranded(r) })
		rest, idle := searchRest+wait.Times(searchFactor, began, maxTick), maxTick
		if len(stranded) > 0 {
			e.config.Log.Warn("undeleting snapshots that a policy expired for successors which are now lost", "snapshots", len(stranded), "first", stranded[0].Short())
			if _, err := e.commands.rescue.Propose(ctx, e.config.Group, &api.IDs{IDs: stranded}); err != nil && ctx.Err() == nil {
				e.config.Log.Warn("expiry will try again", "error", err)
			}
			rest, idle = searchRest, 0
		}
		if !wait.Sleep(ctx, rest) || !wait.Nap(ctx, idle, changed) {
			return
		}
	}
}
