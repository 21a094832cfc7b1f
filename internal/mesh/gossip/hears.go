package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// hearsTime is the longest that a link is given to show whether it is alive.
const hearsTime = 30 * time.Second

var hearsMethod = rpc.Method[[]string, []string]{Path: "/gossip/hears", Allow: rpc.MeshNodes, MaxBytes: 64 << 10}

// StillHeard returns those of the given sites that go on answering this site, or one of the
// witnesses. It goes by the links that are in use, on which a new connection may take too long.
func (g *Gossip) StillHeard(ctx context.Context, sites, witnesses []string) ([]string, error) {
	told := make([][]string, len(witnesses))
	var calls sync.WaitGroup
	for i, witness := range witnesses {
		calls.Go(func() { told[i] = newPeer(g, witness).askHears(ctx, sites) })
	}
	own, err := g.hears(ctx, &sites)
	calls.Wait()
	if err != nil {
		return nil, err
	}
	heard := slices.Concat(*own, slices.Concat(told...))
	return slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !slices.Contains(heard, site) }), nil
}

// askHears returns nothing if the peer can't be asked.
func (p *peer) askHears(ctx context.Context, sites []string) []string {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	opened, ok := p.connect(dialing)
	if !ok {
		return nil
	}
	defer opened.route.close()
	ctx, cancel = context.WithTimeout(ctx, hearsTime+dialTimeout)
	defer cancel()
	heard, err := hearsMethod.Call(ctx, opened.route.client, opened.route.addr, &sites)
	if err != nil {
		return nil
	}
	return *heard
}

// hears waits until each of the sites has either answered the leader again, or is out of contact.
func (g *Gossip) hears(ctx context.Context, sites *[]string) (*[]string, error) {
	first := map[string]time.Time{}
	for deadline := time.Now().Add(hearsTime); ; {
		contacts, err := g.LeaderContacts(ctx)
		if err != nil {
			return nil, err
		}
		up, open := []string{}, false
		for _, c := range contacts {
			if c.Up && slices.Contains(*sites, c.Site) {
				if first[c.Site].IsZero() {
					first[c.Site] = c.LastHeard
				}
				up, open = append(up, c.Site), open || c.LastHeard.Equal(first[c.Site])
			}
		}
		if !open || time.Now().After(deadline) || !wait.Sleep(ctx, lookEvery) {
			return &up, ctx.Err()
		}
	}
}
