package expiry

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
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

// OnlyOnDisks asks some sites, which may include this one, what their disks have that no catalog knows.
// The answer is "" only for a site that has said that there is nothing.
func (e *Expiry) OnlyOnDisks(ctx context.Context, sites []string) []string {
	said := make([]string, len(sites))
	var calls sync.WaitGroup
	for i, site := range sites {
		calls.Go(func() { said[i] = e.askUnexplained(ctx, site) })
	}
	calls.Wait()
	return said
}

func (e *Expiry) askUnexplained(ctx context.Context, site string) string {
	if site == e.config.Catalog.Site {
		return e.unexplainedHere(ctx)
	}
	said, err := gossip.Ask(ctx, e.config.Gossip, site, askUnexplained, &rpc.Empty{})
	if err != nil {
		return fmt.Sprintf("site %s did not say what its disks hold: %v", site, err)
	}
	return *said
}

// unexplained is the first of the answers to OnlyOnDisks, from this site and those that have just answered.
func (e *Expiry) unexplained(ctx context.Context, answered []string) string {
	ctx, cancel := context.WithTimeout(ctx, levelTime)
	defer cancel()
	return cmp.Or(e.OnlyOnDisks(ctx, append([]string{e.config.Catalog.Site}, answered...))...)
}
