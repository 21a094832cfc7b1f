package gossip

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/wait"
)

// askEvery spaces out the questions whether a site has a record.
const askEvery = 20 * time.Millisecond

// Ask makes one call at a node of another site.
func Ask[Req, Resp any](ctx context.Context, g *Gossip, site string, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	return askWithin(ctx, g, site, dialTimeout, m, req)
}

// askWithin is Ask with the given time to connect.
func askWithin[Req, Resp any](ctx context.Context, g *Gossip, site string, patience time.Duration, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	opened, ok := newPeer(g, site).connect(dialing)
	if !ok {
		return nil, rpc.Errorf(rpc.Unavailable, "site %s does not answer", site)
	}
	defer opened.route.close()
	return m.Call(ctx, opened.route.client, opened.route.addr, req)
}

// AwaitWitness reports whether one of the given sites has all that this one has written so far, before ctx ends.
func (g *Gossip) AwaitWitness(ctx context.Context, sites []string) bool {
	last := g.lastWritten()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var witnessed atomic.Bool
	var calls sync.WaitGroup
	for _, site := range sites {
		calls.Go(func() {
			for p := newPeer(g, site); ctx.Err() == nil; wait.Sleep(ctx, 10*askEvery) {
				if p.awaitRecord(ctx, last) {
					witnessed.Store(true)
					cancel()
				}
			}
		})
	}
	calls.Go(func() {
		if g.awaitLeadersWitness(ctx, sites, last) {
			witnessed.Store(true)
			cancel()
		}
	})
	calls.Wait()
	return witnessed.Load()
}

func (g *Gossip) lastWritten() (last record.Dot) {
	g.config.Group.Look(func(r kv.Reader) {
		last.Log = ledger.Now(r).Log
		last.Seq = ledger.HeadOf(r, last.Log).Seq
	})
	return last
}

// awaitLeadersWitness goes by the leader's links, since this node may have no route to the sites.
func (g *Gossip) awaitLeadersWitness(ctx context.Context, sites []string, at record.Dot) bool {
	for wait.Sleep(ctx, 10*askEvery) {
		if last := g.lastWritten(); last.Log != at.Log { // Contacts tell of the present log. Whoever has a record of that has the earlier ones.
			at = last
		}
		contacts, _ := g.LeaderContacts(ctx) // There may be a leader at the next try.
		if slices.ContainsFunc(contacts, func(c Contact) bool { return c.Up && c.Has.Has(at) && slices.Contains(sites, c.Site) }) {
			return true
		}
	}
	return false
}

// awaitRecord returns false when the connection fails.
func (p *peer) awaitRecord(ctx context.Context, at record.Dot) bool {
	opened, ok := p.connect(ctx)
	if !ok {
		return false
	}
	defer opened.route.close()
	for {
		done := call(ctx, opened.route, &Exchange{}, replyTimeout)
		if done.err != nil || done.reply.Progress.Have.Has(at) || !wait.Sleep(ctx, askEvery) {
			return done.err == nil && done.reply.Progress.Have.Has(at)
		}
	}
}
