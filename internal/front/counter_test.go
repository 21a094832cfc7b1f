package front_test

import (
	"context"
	"regexp"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/trust"
)

// counts has keys such as "commit: index lookups".
type counts map[string]int

// A counter counts the work of a host, its site a, that site's detector, and the receiving site b.
type counter struct {
	mu     sync.Mutex
	counts counts
	// judging is open while the detectors are held. Site a's work is the commit's until then, and the detector's afterwards.
	judging chan struct{}
}

func newCounter() *counter {
	c := &counter{counts: counts{}}
	c.holdDetectors()()
	return c
}

func (c *counter) add(what string, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts[what] += n
}

// take returns the counts, and starts new ones.
func (c *counter) take() counts {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken := c.counts
	c.counts = counts{}
	return taken
}

func (c *counter) holdDetectors() (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := make(chan struct{})
	c.judging = held
	return func() { close(held) }
}

func (c *counter) mayJudge() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.judging
}

func (c *counter) payer(s *meshtest.Site) string {
	if s.Catalog.Site != "a" {
		return "receiver"
	}
	select {
	case <-c.mayJudge():
		return "detector"
	default:
		return "commit"
	}
}

// periodicCalls are those whose number depends on how long the test takes.
var periodicCalls = regexp.MustCompile(`^/(ping|consensus/.*|gossip/.*|store/report|v1/mesh/push|v1/replicate/(reachable|silences))$`)

// watch counts what a node serves, which includes its calls to itself.
func (c *counter) watch(s *meshtest.Site, n *meshtest.Node) {
	n.Detector.Nodes = countedSource{&coldNodes{counter: c, store: n.Store}, c, "detector: manifest nodes"}
	n.Detector.Chunks = countedSource{n.Detector.Chunks, c, "detector: chunks"}
	n.Mux.Observe(func(o rpc.Outcome) {
		if periodicCalls.MatchString(o.Path) {
			return
		}
		who := c.payer(s)
		if o.Caller.Role != trust.Node {
			who = "host"
		}
		c.add(who+": calls", 1)
		c.add(who+": bytes of calls", int(o.Received+o.Sent))
		switch o.Path {
		case "/index/lookup":
			c.add(who+": index lookups", int(o.Received)/chunk.NameSize)
		case keeper.Read.Path:
			c.add(who+": bytes read of shards", int(o.Sent))
		}
	})
}

// coldNodes has an empty cache for each backup. The node's own would be warm whenever it happened to take the commit too.
type coldNodes struct {
	*counter
	store  *store.Store
	backup chan struct{}
	nodes  chunk.Source
}

func (c *coldNodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	c.mu.Lock()
	if c.backup != c.judging {
		c.backup, c.nodes = c.judging, c.store.Lenient.FreshNodes()
	}
	nodes := c.nodes
	c.mu.Unlock()
	return nodes.Get(ctx, names)
}

type countedSource struct {
	chunk.Source
	*counter
	what string
}

func (s countedSource) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	select {
	case <-s.mayJudge():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.add(s.what, len(names))
	return s.Source.Get(ctx, names)
}
