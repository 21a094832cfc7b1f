package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// greetingPatience is how long an agent that starts waits for a site before it goes by the jobs that it has kept.
	greetingPatience = 5 * time.Second
	// nextNodeAfter is how long one node is waited for before another is tried as well. firstNodes of each site come before the rest of any.
	nextNodeAfter, firstNodes = 2 * time.Second, 3
	// crowdPatience covers a handshake behind a whole fleet's. pollPatience is how late an answer may be afterwards.
	crowdPatience, pollPatience = 30 * time.Second, 5 * time.Second
	// silencePatience is how long a node that has a poll may send nothing. It lets a heartbeat be three seconds late.
	silencePatience = rpc.ParkedHeartbeat + 3*time.Second
	// crowdPause is how much longer a node that has accepted the connection is waited for, before another of its site is tried.
	crowdPause = 12 * time.Second
	// progressEvery is how often a site hears of a job that is running.
	progressEvery = 2 * time.Second
	// leastPoll keeps a node that answers at once from making the agent spin.
	leastPoll = 100 * time.Millisecond
	// The pause between two searches for a node grows from firstRest to longestRest.
	firstRest, longestRest = time.Second, 15 * time.Second
	// An agent looks for its own site again after awayStay at another, and after homeStay reads its profile again.
	awayStay, homeStay = 5 * time.Minute, 12 * time.Hour
	// lastWords bounds a call that is not worth waiting for.
	lastWords = 2 * time.Second
)

// link is the agent's way to the sites. Only the loop that polls uses it, and after that loop the goodbye.
type link struct {
	instance record.Key
	// clients are by site, for the credential of holder. They outlast a search, whose handshakes are its whole cost.
	clients map[string]*rpc.Client
	holder  trust.Identity
	// profile has their credentials, which shun the revoked nodes.
	profile *config.Profile
	// stale says that they may be connected to a node that has been revoked since.
	stale bool
	// node is the one that answered last, and hold how long it wants an idle agent to wait.
	node *node
	hold time.Duration
}

type node struct {
	site, addr string
	client     *rpc.Client
	// unanswered is when the first poll began since the node was last heard.
	unanswered time.Time
}

func (l *link) close() {
	for _, c := range l.clients {
		c.Close()
	}
}

// shun takes the notices of revoked nodes.
func (l *link) shun(notices []trust.Notice) {
	if len(notices) > 0 {
		before := len(l.shunned())
		failover.RememberRevoked(l.profile, notices)
		l.stale = l.stale || len(l.shunned()) > before
	}
}

func (l *link) shunned() []trust.Fingerprint {
	if l.profile == nil {
		return nil
	}
	return l.profile.Credentials.Shunned()
}

// jittered keeps a fleet that is in the same trouble from acting as one.
func jittered(d time.Duration) time.Duration { return d*3/4 + rand.N(d/4+1) }

// keepInTouch polls one node for as long as it answers, and then finds another. It calls tried after each search.
func (a *agent) keepInTouch(ctx context.Context, tried func()) {
	for rest, lost := firstRest, false; ctx.Err() == nil; {
		stay, err := a.findNode(ctx)
		tried()
		if found := time.Now(); err == nil {
			if lost {
				a.Printf("site %s answers", a.link.node.site)
				a.retrySoon()
			}
			lost = false
			if err = a.pollUntil(ctx, found.Add(jittered(stay))); time.Since(found) > longestRest {
				rest = firstRest
			}
		} else if ctx.Err() == nil && !lost {
			lost = true
			a.Printf("no site answers, so the jobs go on as they are: %v", err)
		}
		if err != nil {
			wait.Sleep(ctx, rand.N(max(2*rest, a.link.hold/10))) // The hold grows with the crowd that has lost its node too.
			rest = min(2*rest, longestRest)
		}
	}
}

// findNode greets the first node that answers, and returns how long to stay with it.
func (a *agent) findNode(ctx context.Context) (stay time.Duration, err error) {
	last := a.link.node
	a.link.node = nil
	profile, err := a.Profile()
	if err != nil {
		return 0, err
	}
	nodes, err := a.candidates(profile, last)
	if err != nil {
		return 0, err
	}
	type answer struct {
		*node
		*api.PollResponse
	}
	req, denied := a.describe(), make(chan error, len(nodes))
	req.Hold = 0
	var waiting greetings
	first, err := wait.First(ctx, len(nodes), nextNodeAfter, func(ctx context.Context, i int) (answer, error) {
		// A node that has taken the connection may be greeting a crowd, and so will the others of its site be.
		if n := nodes[i]; waiting.has(n.site) && !wait.Sleep(ctx, jittered(crowdPause)) {
			return answer{}, ctx.Err()
		}
		defer waiting.add(nodes[i])()
		ctx, cancel := context.WithTimeout(ctx, crowdPatience)
		defer cancel()
		resp, err := api.Poll.Call(ctx, nodes[i].client, nodes[i].addr, req)
		if rpc.CodeOf(err) == rpc.Denied {
			denied <- err
		}
		return answer{nodes[i], resp}, err
	})
	if err != nil && len(denied) > 0 { // That says more than another node's silence.
		return 0, <-denied
	} else if err != nil {
		return 0, err
	}
	a.link.node = first.node
	site := client.New(first.site, first.client, []string{first.addr})
	site.SetLive(first.Nodes)
	failover.RememberNodes(profile, site)
	failover.RememberSites(profile, first.Sites)
	if a.take(first.PollResponse); first.site != nodes[0].site {
		return awayStay, nil
	}
	return homeStay, nil
}

// greetings are the nodes whose answer is awaited.
type greetings struct{ nodes sync.Map }

func (g *greetings) add(n *node) (remove func()) {
	g.nodes.Store(n, nil)
	return func() { g.nodes.Delete(n) }
}

// has reports whether one of a site's has accepted a connection.
func (g *greetings) has(site string) bool {
	for key := range g.nodes.Range {
		if n := key.(*node); n.site == site && n.client.RoundTrip(n.addr) > 0 {
			return true
		}
	}
	return false
}

// candidates returns the nodes to try, in order. The last that was used, if any, may have paused, and so does not come first.
func (a *agent) candidates(profile *config.Profile, last *node) ([]*node, error) {
	sites, err := profile.Choose(a.Site)
	if err != nil {
		return nil, err
	}
	l := &a.link
	if id := profile.Credentials.Identity(); id.Key != l.holder.Key || !id.Expires.Equal(l.holder.Expires) || l.stale {
		l.close()
		for _, node := range l.shunned() { // The cache may not have taken them.
			profile.Credentials.Shun(node)
		}
		l.clients, l.holder, l.profile, l.stale = map[string]*rpc.Client{}, id, profile, false
	}
	failover.RecallRevoked(l.profile)
	var first, rest []*node
	for _, site := range sites {
		if l.clients[site.Name] == nil {
			l.clients[site.Name] = rpc.NewClient(l.profile.Credentials, rpc.Options{Site: site.Name})
		}
		addrs := failover.KnownNodes(profile, site)
		rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
		if last != nil && addrs[0] == last.addr {
			slices.Reverse(addrs)
		}
		for turn, addr := range addrs {
			if n := (&node{site: site.Name, addr: addr, client: l.clients[site.Name]}); turn < firstNodes {
				first = append(first, n)
			} else {
				rest = append(rest, n)
			}
		}
	}
	return slices.Concat(first, rest), nil
}

var (
	errNews   = errors.New("the agent has something new to say")
	errSilent = errors.New("the node has stopped answering")
)

func (a *agent) pollUntil(ctx context.Context, until time.Time) error {
	for time.Now().Before(until) && !a.link.stale && wait.Sleep(ctx, leastPoll) {
		select {
		case <-a.tell: // This poll says it.
		default:
		}
		req := a.describe()
		req.Hold = jittered(req.Hold)
		if resp, err := a.poll(ctx, req); err == nil {
			a.take(resp)
		} else if !errors.Is(err, errNews) {
			return err
		}
	}
	return ctx.Err()
}

// poll fails with errNews if the request is out of date before the node has answered.
func (a *agent) poll(ctx context.Context, req *api.PollRequest) (*api.PollResponse, error) {
	ctx, stop := context.WithTimeout(ctx, req.Hold+pollPatience)
	defer stop()
	ctx, interrupt := context.WithCancelCause(ctx)
	// Silence counts across polls, or an agent that always has news would never notice a paused node.
	n := a.link.node
	if !n.unanswered.After(n.client.Heard(n.addr)) {
		n.unanswered = time.Now()
	}
	listened := make(chan struct{})
	go func() {
		defer close(listened)
		for ctx.Err() == nil {
			left := silencePatience - min(time.Since(n.unanswered), time.Since(n.client.Heard(n.addr)))
			if left <= 0 {
				interrupt(errSilent)
			}
			select {
			case <-a.tell:
				interrupt(errNews)
			case <-time.After(left):
			case <-ctx.Done():
			}
		}
	}()
	resp, err := api.Poll.Call(ctx, n.client, n.addr, req)
	interrupt(nil)
	if <-listened; err != nil && (errors.Is(context.Cause(ctx), errNews) || errors.Is(context.Cause(ctx), errSilent)) {
		return nil, context.Cause(ctx)
	}
	return resp, err
}

// sayGoodbye tells how the last runs have ended. Without it the host counts as connected for up to a minute more.
func (a *agent) sayGoodbye(ctx context.Context) {
	if n := a.link.node; n != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWords)
		defer cancel()
		req := a.describe()
		req.Hold, req.Leaving = 0, true
		_, _ = api.Poll.Call(ctx, n.client, n.addr, req)
	}
}

// fitToTell returns a run's message as the sites may hear it.
func (a *agent) fitToTell(message string) redact.Text {
	if message == "" {
		return ""
	}
	if profile, err := a.Profile(); err == nil && failover.RecallFence(profile, profile.Credentials.Identity().Name).Known().Fenced {
		return api.FencedMessage
	}
	return api.FailureMessage(message)
}
