package gossip

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// Greeting is what two sites send each other before any record. Each says what
// it has, and answers the other with the pages of a summary, if that needs one.
type Greeting struct {
	// Inquiry is always set in a reply.
	Inquiry *rebuild.Inquiry
	Summary *rebuild.Summary
	// Current asks for a reply that covers all that the site has committed.
	Current bool `cbor:",omitempty"`
	// Unreadable and Unsealed are as in Reply.
	Unreadable bool `cbor:",omitempty"`
	Unsealed   int  `cbor:",omitzero"`
}

var greetMethod = rpc.Method[Greeting, Greeting]{Path: "/gossip/greet", Allow: rpc.MeshNodes}

func (g *Gossip) serveGreeting(ctx context.Context, request *Greeting) (*Greeting, error) {
	if err := g.mayAnswer(); err != nil {
		return nil, err
	}
	if request.Current {
		if _, err := g.config.Group.Barrier(ctx); err != nil {
			return nil, err
		}
	}
	if err := g.learn(ctx, request.Summary); err != nil {
		return nil, err
	}
	reply := &Greeting{Unreadable: !g.Readable()}
	g.config.Group.Look(func(r kv.Reader) {
		reply.Inquiry, reply.Unsealed = new(rebuild.Inquire(g.config.Catalog.Mesh, r)), g.Unsealed(r)
		if request.Inquiry != nil {
			reply.Summary = rebuild.Summarize(g.config.Catalog.Mesh, r, *request.Inquiry)
		}
	})
	return reply, nil
}

// mayAnswer refuses unless the node can speak for its site. Superseded machines only make calls.
func (g *Gossip) mayAnswer() (err error) {
	if err = g.caughtUp(); err == nil {
		g.config.Group.Look(func(r kv.Reader) { err = g.config.Catalog.Mesh.MaySpeak(r) })
	}
	return err
}

// caughtUp refuses until the node has caught up with its site, and that has started.
func (g *Gossip) caughtUp() error {
	started := false
	g.config.Group.Look(func(r kv.Reader) { started = g.config.Catalog.Mesh.Unintroduced(r) == nil })
	if !started || !g.config.Group.KeepsUp() {
		return rpc.Errorf(rpc.Unavailable, "the node is catching up with site %s", g.config.Catalog.Site)
	}
	return nil
}

func (g *Gossip) learn(ctx context.Context, summary *rebuild.Summary) error {
	if summary == nil {
		return nil
	}
	_, err := g.commands.learn.Propose(ctx, g.config.Group, summary)
	return err
}

// greeting is a request that opens an exchange of summaries, and its reply.
type greeting struct {
	route        route
	sent, answer *Greeting
	err          error
}

// greet changes nothing at either site, so it may race to several nodes.
func (p *peer) greet(ctx context.Context, way route, timeout time.Duration) greeting {
	opened := greeting{route: way, sent: &Greeting{Current: p.current}}
	p.config.Group.Look(func(r kv.Reader) { opened.sent.Inquiry = new(rebuild.Inquire(p.config.Catalog.Mesh, r)) })
	opened.answer, opened.err = opened.send(ctx, opened.sent, timeout)
	return opened
}

func (g greeting) send(ctx context.Context, request *Greeting, timeout time.Duration) (*Greeting, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := greetMethod.Call(ctx, g.route.client, g.route.addr, request)
	if err == nil && reply.Inquiry == nil {
		err = rpc.Errorf(rpc.Internal, "node %s did not say what it holds", g.route.addr)
	}
	return reply, err
}

// handshake is the state of the summaries between this site and a peer.
type handshake struct {
	// log is the peer's log when they were last exchanged. Under another it needs them again.
	log record.Log
	// rebuilding means that one of the sites still needed them then.
	rebuilding bool
}

// exchangeSummaries does so in both directions, page by page. No record crosses meanwhile, and each snapshot
// that was freed within a night of its backup has left a setting. So the pages grow while they take little of the timeout.
func (p *peer) exchangeSummaries(ctx context.Context, opened greeting, timeout time.Duration) (handshake, error) {
	ours, theirs, reply := opened.sent.Inquiry, opened.answer.Inquiry, opened.answer
	done := handshake{log: theirs.Log, rebuilding: ours.Rebuilding || theirs.Rebuilding}
	for doublings := uint(0); ; {
		if err := p.learn(ctx, reply.Summary); err != nil {
			return done, err
		}
		request := &Greeting{}
		if ours != nil {
			ours.Doublings = doublings
			ours = ours.Continue(reply.Summary)
			request.Inquiry = ours
		}
		if theirs != nil {
			theirs.Doublings = doublings
			p.config.Group.Look(func(r kv.Reader) { request.Summary = rebuild.Summarize(p.config.Catalog.Mesh, r, *theirs) })
			theirs = theirs.Continue(request.Summary)
		}
		done.rebuilding = done.rebuilding || reply.Summary != nil || request.Summary != nil
		if *request == (Greeting{}) {
			return done, nil
		}
		var err error
		began := time.Now()
		if reply, err = opened.send(ctx, request, timeout); err != nil {
			return done, err
		}
		if took := time.Since(began); took < timeout/4 {
			doublings = min(doublings+1, rebuild.MaxDoublings)
		} else if took > timeout/2 && doublings > 0 {
			doublings--
		}
	}
}

// catalogPatience is how long a request waits for a site that has just started
// to get another's catalog. It outlasts alonePatience.
const catalogPatience = 6 * time.Second

// AwaitCatalog refuses if the site is still replaying after a moment. A request
// that reads or changes the mesh's history calls it first.
func (g *Gossip) AwaitCatalog(ctx context.Context) error {
	if _, err := g.config.Group.Barrier(ctx); err != nil {
		return err
	}
	for deadline := time.Now().Add(catalogPatience); ; {
		changed := g.config.Group.Changed()
		var progress rebuild.Status
		g.config.Group.Look(func(r kv.Reader) { progress = rebuild.StatusOf(g.config.Catalog.Mesh, r) })
		if progress.Stage != rebuild.Replaying {
			return nil
		}
		if progress.Records > FarBehind || !time.Now().Before(deadline) || !wait.Nap(ctx, time.Until(deadline), changed) {
			return progress.Refusal()
		}
	}
}

// WithCatalog returns a handler that calls AwaitCatalog first.
func WithCatalog[Req, Resp any](g *Gossip, handler func(context.Context, *Req) (*Resp, error)) func(context.Context, *Req) (*Resp, error) {
	return func(ctx context.Context, req *Req) (*Resp, error) {
		if err := g.AwaitCatalog(ctx); err != nil {
			return nil, err
		}
		return handler(ctx, req)
	}
}
