package gossip

import (
	"cmp"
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
// A refusal for the protocol version is an answer too.
func (g *Gossip) StillHeard(ctx context.Context, sites, witnesses []string) ([]string, error) {
	told := make([][]string, len(witnesses))
	var calls sync.WaitGroup
	for i, witness := range witnesses {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, hearsTime+2*dialTimeout)
			defer cancel()
			if heard, err := Ask(ctx, g, witness, hearsMethod, &sites); err == nil {
				told[i] = *heard
			}
		})
	}
	own, err := g.hears(ctx, &sites)
	calls.Wait()
	if err != nil {
		return nil, err
	}
	heard := slices.Concat(*own, slices.Concat(told...))
	return slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !slices.Contains(heard, site) }), nil
}

// OtherVersion returns those of the given sites that have a node running another version, and so can be asked nothing.
func (g *Gossip) OtherVersion(ctx context.Context, sites []string) []string {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	found := slices.Clone(sites)
	var dials sync.WaitGroup
	for i, site := range sites {
		dials.Go(func() {
			client := rpc.NewClient(g.config.Creds, rpc.Options{Site: site, WAN: true, Local: g.config.Mux})
			if !client.OtherVersion(ctx, g.config.Catalog.WithConfigured(g.site(site))...) {
				found[i] = ""
			}
		})
	}
	dials.Wait()
	return slices.DeleteFunc(found, func(site string) bool { return site == "" })
}

func (g *Gossip) hears(ctx context.Context, sites *[]string) (*[]string, error) {
	refusing := make(chan []string, 1)
	go func() { refusing <- g.OtherVersion(ctx, *sites) }()
	up, err := g.stayInContact(ctx, *sites)
	return new(append(up, <-refusing...)), cmp.Or(err, ctx.Err())
}

// stayInContact waits until each of the sites has either answered the leader again, or is out of contact.
func (g *Gossip) stayInContact(ctx context.Context, sites []string) ([]string, error) {
	first := map[string]time.Time{}
	for deadline := time.Now().Add(hearsTime); ; {
		contacts, err := g.LeaderContacts(ctx)
		if err != nil {
			return nil, err
		}
		up, open := []string{}, false
		for _, c := range contacts {
			if c.Up && slices.Contains(sites, c.Site) {
				if first[c.Site].IsZero() {
					first[c.Site] = c.LastHeard
				}
				up, open = append(up, c.Site), open || c.LastHeard.Equal(first[c.Site])
			}
		}
		if !open || time.Now().After(deadline) || !wait.Sleep(ctx, lookEvery) {
			return up, ctx.Err()
		}
	}
}
