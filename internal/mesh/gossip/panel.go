package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

const (
	// A site has panelTime to answer, and each of its nodes nodeTime before the next is asked too.
	// Both grow by the round trips that a call on a new connection takes.
	panelTime, nodeTime = 3 * time.Second, 500 * time.Millisecond
	tripsPerCall        = 4
)

// Panel puts questions to the other members while a host waits. Unlike Ask, it keeps
// its connections, and does not wait for a site that is known to be out of contact.
type Panel struct {
	// Patience is panelTime, unless it is changed before first use.
	Patience time.Duration
	gossip   *Gossip

	mu    sync.Mutex
	seats map[string]*seat
}

// seat is the way to one site.
type seat struct {
	client *rpc.Client
	// answered is the address of the node that last did.
	answered string
}

// NewPanel returns a panel, which connects when it is first used.
func (g *Gossip) NewPanel() *Panel {
	return &Panel{Patience: panelTime, gossip: g, seats: map[string]*seat{}}
}

// Close drops the connections.
func (p *Panel) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.seats {
		s.client.Close()
	}
}

// Poll returns the answers of those members that are chosen, are in contact and give one in time.
// The call may reach several nodes of a site.
func Poll[Req, Resp any](ctx context.Context, p *Panel, chosen func(site string) bool, m rpc.Method[Req, Resp], req *Req) map[string]*Resp {
	g := p.gossip
	var known []members.Member
	g.config.Group.Look(func(r kv.Reader) {
		known = slices.DeleteFunc(slices.Clone(g.config.Catalog.Mesh.Sites(r)), func(m members.Member) bool {
			return m.Retired || m.Name == g.config.Catalog.Site || len(m.Nodes) == 0 || !chosen(m.Name)
		})
	})
	answers := map[string]*Resp{}
	if len(known) == 0 {
		return answers
	}
	contacts, _ := g.LeaderContacts(ctx) // Without them, every site is tried.
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, member := range known {
		var contact Contact
		if i := slices.IndexFunc(contacts, func(c Contact) bool { return c.Site == member.Name }); i >= 0 {
			contact = contacts[i]
		}
		if !contact.Up && contact.Problem != "" { // One that a new leader has yet to try has no problem.
			continue
		}
		calls.Go(func() {
			if reply := pollSite(ctx, p, member, min(tripsPerCall*contact.RTT, dialTimeout), m, req); reply != nil {
				mu.Lock()
				defer mu.Unlock()
				answers[member.Name] = reply
			}
		})
	}
	calls.Wait()
	return answers
}

// pollSite returns the first answer of any of a site's nodes, or nil.
func pollSite[Req, Resp any](ctx context.Context, p *Panel, site members.Member, trips time.Duration, m rpc.Method[Req, Resp], req *Req) *Resp {
	ctx, cancel := context.WithTimeout(ctx, p.Patience+trips)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	client, nodes := p.Way(site)
	replies := make(chan *Resp, len(nodes))
	for asked, failed := 0, 0; failed < len(nodes); {
		if asked < len(nodes) {
			addr := nodes[asked]
			asked++
			calls.Go(func() {
				reply, err := m.Call(ctx, client, addr, req)
				if err != nil {
					replies <- nil
					return
				}
				p.Prefer(site.Name, addr)
				replies <- reply
			})
		}
		select {
		case reply := <-replies:
			if reply != nil {
				return reply
			}
			failed++
		case <-time.After(nodeTime + trips/2):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// Way returns the client for a site, and its nodes in the order in which to ask them.
func (p *Panel) Way(site members.Member) (*rpc.Client, []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.seats[site.Name]
	if s == nil {
		config := p.gossip.config
		s = &seat{client: rpc.NewClient(config.Creds, rpc.Options{Site: site.Name, WAN: true, Local: config.Mux})}
		p.seats[site.Name] = s
	}
	first := max(slices.Index(site.Nodes, s.answered), 0)
	return s.client, slices.Concat(site.Nodes[first:], site.Nodes[:first])
}

// Prefer notes the node of a site that has answered, after a call of Way.
func (p *Panel) Prefer(site, addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seats[site].answered = addr
}
