package rpc

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/rpc/spool"
	"github.com/meshvault/meshvault/internal/trust"
)

// Mux routes a node's calls, and decides who may make them and when.
type Mux struct {
	// Superseded is what each Pong says.
	Superseded atomic.Bool

	// Memory is the node's one budget, from which its calls and all its parts reserve.
	Memory *budget.Budget

	// Spool takes the transfers of slow hosts for which Memory has no room. Set it before Serve.
	Spool *spool.Spool

	// Dial, if set, is how the node's own clients connect. Set it before making any.
	Dial Dialer
	// Door, if set, shares the port. Set it before Serve.
	Door Door
	// NoSuchPage, if set, answers a browser that asks for no page, and that the Door does not claim. Set it before Serve.
	NoSuchPage http.Handler

	creds *trust.Credentials
	self  trust.Identity
	site  string
	addr  string
	log   *slog.Logger
	// serving counts the calls of hosts and operators that have had their turn.
	serving atomic.Int64
	windows windows
	pages   *http.ServeMux
	drain   *drain
	// versionWarnings spaces out the log's lines about callers of another version.
	versionWarnings rate.Sometimes
	losses          lossWatch
	dismissable     sync.Map // of *acceptedConn

	mu        sync.RWMutex
	routes    map[string]*route
	guard     func(trust.Identity) error
	screen    func(trust.Identity, Rules) error
	readiness func() bool
	intercept Interceptor
	observers []func(Outcome)
}

type route struct {
	path                    string
	allow                   Access
	maxBytes, reserve       int64
	prompt, serial, borrows bool
	parks                   bool
	work                    Work
	clients, nodes          *stages
	serve                   func(ctx context.Context, body []byte, memory *buffer.Shared, sent *Bulk) (message, error)
}

// Outcome describes a finished call.
type Outcome struct {
	// Path is empty if no such method exists.
	Path           string
	Caller         trust.Identity
	Err            error
	Queued, Took   time.Duration
	Received, Sent int64
}

// NewMux returns the Mux of the node that holds creds, and that others reach at
// addr. Methods may be added while it serves. A nil log discards.
func NewMux(creds *trust.Credentials, addr string, log *slog.Logger) *Mux {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	memory := budget.New(budget.Node)
	m := &Mux{
		creds: creds, self: creds.Identity(), site: creds.Identity().Site, addr: addr, log: log,
		Memory: memory,
		pages:  http.NewServeMux(), drain: newDrain(), routes: map[string]*route{},
		versionWarnings: rate.Sometimes{Interval: time.Minute},
	}
	started, window := time.Now(), Window()
	Ping.Handle(m, func(context.Context, *Empty) (*Pong, error) {
		return &Pong{Started: started.UnixNano(), Uptime: time.Since(started), Window: window, Superseded: m.Superseded.Load()}, nil
	})
	return m
}

func (m *Mux) add(r *route) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.routes[r.path] != nil {
		panic("rpc: two methods at " + r.path)
	}
	r.clients, r.nodes = clientStages(m.Memory, r), nodeStages(m.Memory)
	m.routes[r.path] = r
}

// HandlePage serves plain HTTP, with http.ServeMux's patterns, to anyone who can
// reach the port. Caller tells the handler who showed a valid credential, if any.
func (m *Mux) HandlePage(pattern string, handler http.Handler) { m.pages.Handle(pattern, handler) }

// Guard sets a check that every caller must pass on every call, such as for
// revocation.
func (m *Mux) Guard(check func(trust.Identity) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.guard = check
}

// Screen sets a check that every call must pass before its handler runs, unless it is among nodes.
func (m *Mux) Screen(check func(trust.Identity, Rules) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.screen = check
}

// Readiness sets what the heartbeats to hosts and operators say: whether the node can serve.
func (m *Mux) Readiness(ready func() bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.readiness = ready
}

func (m *Mux) ready() bool {
	m.mu.RLock()
	ready := m.readiness
	m.mu.RUnlock()
	return ready == nil || ready()
}

// Request is a decoded call, as an Interceptor sees it.
type Request struct {
	Path  string
	Rules Rules
	Body  any
	// Reply returns the handler's reply once there is one.
	Reply func() any
}

// Interceptor runs around a handler. If it returns an error, no reply is sent.
type Interceptor func(ctx context.Context, call Request, handle func() error) error

// Intercept sets the interceptor of every method, such as for auditing.
func (m *Mux) Intercept(intercept Interceptor) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.intercept = intercept
}

func (m *Mux) intercepted(ctx context.Context, call Request, handle func() error) error {
	m.mu.RLock()
	intercept := m.intercept
	m.mu.RUnlock()
	if intercept == nil {
		return handle()
	}
	return intercept(ctx, call, handle)
}

func (m *Mux) screened(caller trust.Identity, rules Rules) error {
	m.mu.RLock()
	screen := m.screen
	m.mu.RUnlock()
	if screen == nil || rules.AmongNodes() {
		return nil
	}
	return screen(caller, rules)
}

// Observe adds a function that is told of every call, and must not block.
func (m *Mux) Observe(observer func(Outcome)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.observers = append(m.observers, observer)
}

// Vet refuses a credential that is absent, expired or revoked.
func (m *Mux) Vet(id trust.Identity) error {
	if id.Role == "" {
		return Errorf(Denied, "this call needs a credential")
	}
	if now := time.Now(); id.Expired(now) {
		return credentialError{Errorf(Denied, "the credential of %s expired on %s, and the node's clock shows %s; ask an administrator for a new one",
			id, id.Expires.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339)), expired}
	}
	m.mu.RLock()
	guard := m.guard
	m.mu.RUnlock()
	if guard == nil {
		return nil
	}
	if guard(m.self) != nil {
		return Errorf(Unavailable, "%s is revoked", m.self)
	}
	err := guard(id)
	if CodeOf(err) == Denied {
		return credentialError{err, shutOut}
	}
	return err
}

// vetServer refuses a node that this one is about to tell something.
func (m *Mux) vetServer(id trust.Identity) error {
	if err := m.Vet(id); err != nil {
		return Errorf(Unavailable, "%v", err)
	}
	return nil
}

// call is a request whose body has not been read, from the network or not.
type call struct {
	caller trust.Identity
	path   string
	size   int64
	stream stream
}

// stream is the way by which a call came.
type stream interface {
	readBody(body []byte) error
	writeReply(ctx context.Context, m message, serial bool) error
}

// dispatch runs a call. It has written the reply unless it returns an error.
func (m *Mux) dispatch(ctx context.Context, c call) error {
	m.mu.RLock()
	r, observers := m.routes[c.path], m.observers
	m.mu.RUnlock()

	start := time.Now()
	outcome := Outcome{Caller: c.caller}
	c.caller = c.caller.At(m.site)
	outcome.Err = m.run(WithCaller(ctx, c.caller), r, c, &outcome)
	outcome.Took = time.Since(start)
	if r != nil {
		outcome.Path = r.path
	}
	if CodeOf(outcome.Err) == Internal {
		m.log.Warn("call failed", "method", outcome.Path, "caller", c.caller.String(), "error", outcome.Err)
	}
	for _, observe := range observers {
		observe(outcome)
	}
	return outcome.Err
}

func (m *Mux) run(ctx context.Context, r *route, c call, outcome *Outcome) error {
	if err := m.Vet(c.caller); err != nil {
		return err
	}
	switch {
	case r == nil:
		return Errorf(Unavailable, "node %s doesn't serve %.100q yet: it is starting, or runs an older meshvault", m.addr, c.path)
	case r.allow&accessOf(c.caller, m.site) == 0:
		return Errorf(Denied, "%s may not do this at site %s: it is for %s", outcome.Caller, m.site, r.allow)
	case c.size < 0:
		return Errorf(Invalid, "a request must state its length")
	case c.size > r.maxBytes:
		return Errorf(Invalid, "a request of %d bytes exceeds the limit of %d for %s", c.size, r.maxBytes, r.path)
	}
	t := &ticket{caller: c.caller.String(), prompt: r.prompt}
	defer func() {
		t.leave(0)
		outcome.Queued = t.waited
	}()
	if s, framed := c.stream.(*session); framed && c.caller.Role != trust.Node {
		return m.serveClient(ctx, r, s, t, outcome)
	}
	return m.serveNode(ctx, r, c, t, outcome)
}
