package gossip

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// hearsTime is the longest that a link is given to show whether it is alive.
const hearsTime = 30 * time.Second

// StillHeard returns those of the given sites that go on answering or calling this site. It goes by the links that
// are in use, on which a new connection may take too long.
func (g *Gossip) StillHeard(ctx context.Context, sites []string) ([]string, error) {
	return g.addLinked(ctx, nil, sites)
}

// hears also counts a site that answers a new connection, since a new leader has no links yet.
// It returns such sites even with an error. For those that are sought, any running node counts:
// a site that waits for a leader or for its operator can be no witness, but is not gone.
func (g *Gossip) hears(ctx context.Context, sites, sought []string) ([]string, error) {
	return g.addLinked(ctx, those(ctx, sites, func(ctx context.Context, site string) bool {
		return g.answers(ctx, site, func(ctx context.Context, way route) error {
			if !slices.Contains(sought, site) {
				return newPeer(g, site).greet(ctx, way, dialTimeout).err
			}
			_, err := rpc.Ping.Call(ctx, way.client, way.addr, nil)
			return err
		})
	}), sites)
}

// addLinked adds to heard those of the sites whose links go on working, in either direction.
func (g *Gossip) addLinked(ctx context.Context, heard, sites []string) ([]string, error) {
	linked, err := g.stayInContact(ctx, without(sites, heard))
	heard = append(heard, linked...)
	return append(heard, g.callAgain(ctx, without(sites, heard))...), cmp.Or(err, ctx.Err())
}

// answers makes a call once at each of a site's nodes.
func (g *Gossip) answers(ctx context.Context, site string, call func(context.Context, route) error) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return len(those(ctx, g.config.Catalog.Mesh.WithConfigured(g.site(site)), func(ctx context.Context, addr string) bool {
		way := route{g.clientOf(site), addr}
		defer way.close()
		err := call(ctx, way)
		answered := err == nil || errors.Is(err, rpc.ErrVersion)
		if answered {
			cancel()
		}
		return answered
	})) > 0
}

func (g *Gossip) clientOf(site string) *rpc.Client {
	return rpc.NewClient(g.config.Creds, rpc.Options{Site: site, WAN: true, Local: g.config.Mux})
}

// those tests all the names at once, for up to dialTimeout, and returns the ones that pass.
func those(ctx context.Context, names []string, test func(context.Context, string) bool) []string {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	passed := slices.Clone(names)
	var tests sync.WaitGroup
	for i, name := range names {
		tests.Go(func() {
			if !test(ctx, name) {
				passed[i] = ""
			}
		})
	}
	tests.Wait()
	return without(passed, []string{""})
}

func without(names, these []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(these, name) })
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
