package expiry

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

var askUnexplained = rpc.Method[rpc.Empty, string]{Path: "/expiry/unexplained", Allow: rpc.MeshNodes, MaxBytes: 64 << 10}

func (e *Expiry) serveUnexplained(ctx context.Context, _ *rpc.Empty) (*string, error) {
	return new(e.unexplainedHere(ctx)), nil
}

func (e *Expiry) unexplainedHere(ctx context.Context) string {
	if e.config.Unexplained == nil {
		return ""
	}
	return e.config.Unexplained(ctx)
}

// unexplained says which shards hold backups that no catalog knows, at this site
// or one of those that have just answered. It returns "" if all say that they have none.
func (e *Expiry) unexplained(ctx context.Context, answered catalog.Counted) string {
	ctx, cancel := context.WithTimeout(ctx, levelTime)
	defer cancel()
	others := e.others()
	said := make([]string, len(others))
	var calls sync.WaitGroup
	for i, site := range others {
		if !answered[site] {
			continue
		}
		calls.Go(func() {
			if shards, err := gossip.Ask(ctx, e.config.Gossip, site, askUnexplained, &rpc.Empty{}); err == nil {
				said[i] = *shards
			} else {
				said[i] = fmt.Sprintf("site %s did not say what its disks hold: %v", site, err)
			}
		})
	}
	here := e.unexplainedHere(ctx)
	calls.Wait()
	return cmp.Or(here, cmp.Or(said...))
}
