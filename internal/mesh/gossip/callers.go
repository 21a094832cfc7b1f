package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// Silences has, by site, how long a node has heard nothing from it.
type Silences = map[string]time.Duration

var callersMethod = rpc.Method[rpc.Empty, Silences]{Path: "/gossip/callers", Allow: rpc.SiteNodes, Prompt: true}

// Callers returns how long ago each other site last called this node.
func (g *Gossip) Callers() Silences { return g.callers.Silences() }

func (g *Gossip) serveCallers(context.Context, *rpc.Empty) (*Silences, error) {
	return new(g.Callers()), nil
}

// Shortest calls m at each of this site's nodes that is up, and returns each other site's shortest silence.
func (g *Gossip) Shortest(ctx context.Context, m rpc.Method[rpc.Empty, Silences]) Silences {
	nodes := g.config.Group.Live()
	answers := make([]*Silences, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			if answer, err := consensus.CallMember(ctx, g.config.Group, g.config.Client, node, m, nil); err == nil {
				answers[i] = answer
			}
		})
	}
	calls.Wait()
	shortest := Silences{}
	for _, answer := range answers {
		if answer == nil {
			continue
		}
		for site, silence := range *answer {
			if known, ok := shortest[site]; !ok || silence < known {
				shortest[site] = silence
			}
		}
	}
	return shortest
}

// callAgain waits until each of the sites has either called this one again, or been silent for longer than one that runs ever is.
func (g *Gossip) callAgain(ctx context.Context, sites []string) (calling []string) {
	for began := time.Now(); len(sites) > 0; {
		waited := time.Since(began)
		silences := g.Shortest(ctx, callersMethod)
		sites = slices.DeleteFunc(slices.Clone(sites), func(site string) bool {
			silence, called := silences[site]
			if called && silence < waited {
				calling = append(calling, site)
			}
			return !called || silence < waited || silence > lostAfter
		})
		if len(sites) > 0 && !wait.Sleep(ctx, lookEvery) {
			break
		}
	}
	return calling
}
