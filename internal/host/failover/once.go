package failover

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// nextNodeAfter is how long a node is waited for before another is pinged as well.
	nextNodeAfter = 100 * time.Millisecond
	// firstNodes of each site are pinged before the rest of any.
	firstNodes = 2
)

type node struct {
	client *rpc.Client
	addr   string
	// mayFence is from its answer to a ping.
	mayFence bool
}

// atFirstReady makes calls that are not worth waiting for, at the first node of any of the sites that says that it is ready.
// It repeats nothing: it fails at once if all refuse connections, and leaves no copy of the call with a paused node.
func atFirstReady(ctx context.Context, profile *config.Profile, sites []config.Site, call func(context.Context, *node) error) error {
	var first, rest []node
	for _, site := range sites {
		c := rpc.NewClient(profile.Credentials, rpc.Options{Site: site.Name})
		defer c.Close()
		for i, addr := range KnownNodes(profile, site) {
			if i < firstNodes {
				first = append(first, node{client: c, addr: addr})
			} else {
				rest = append(rest, node{client: c, addr: addr})
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := firstReady(ctx, slices.Concat(first, rest))
	if n == nil {
		return client.ErrUnreachable
	}
	return call(ctx, n)
}

func firstReady(ctx context.Context, nodes []node) *node {
	answers := make(chan *node, len(nodes))
	for asked, answered := 0, 0; answered < len(nodes); {
		if asked < len(nodes) {
			n := &nodes[asked]
			asked++
			go func() {
				if pong, err := api.Ping.Call(ctx, n.client, n.addr, &rpc.Empty{}); err != nil || !pong.Ready {
					n = nil
				} else {
					n.mayFence = pong.Fences
				}
				answers <- n
			}()
		}
		select {
		case n := <-answers:
			if answered++; n != nil {
				return n
			}
		case <-time.After(nextNodeAfter):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
