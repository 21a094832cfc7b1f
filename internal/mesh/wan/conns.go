package wan

import (
	"context"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// maxConns bounds the bulk connections of one link.
	maxConns = 64
	// openBytes is what the connections that are opened ahead of need can hold between them.
	openBytes = 48 << 20
)

// bulkConns are one node's connections for large replies from one other site. As few as
// possible are used: one alone finds the link's rate and keeps its queue short,
// while many overflow the queue, and leave last segments crawling on the unlucky ones.
type bulkConns struct {
	newClient func() *rpc.Client

	mu  sync.Mutex
	all []*bulkConn
	// own and theirs are the rpc.Window of the two ends.
	own, theirs int
	// current ends when all are replaced.
	current context.Context //nolint:containedctx // it ends the calls on them
	retire  context.CancelFunc
}

type bulkConn struct {
	client *rpc.Client
	// waiting is the expected bytes of its transfers.
	waiting int
}

func newBulkConns(newClient func() *rpc.Client, window int) *bulkConns {
	cs := &bulkConns{newClient: newClient, own: window, theirs: window, retire: func() {}}
	cs.replace()
	return cs
}

// replace gives up the connections, and breaks off their calls. The kernel
// remembers a connection's least round trip for minutes, and would keep its
// window far too small for a route that has become longer.
func (cs *bulkConns) replace() {
	cs.close()
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.retire()
	cs.current, cs.retire = context.WithCancel(context.Background())
	cs.all = make([]*bulkConn, maxConns)
	for i := range cs.all {
		cs.all[i] = &bulkConn{client: cs.newClient()}
	}
}

// clients returns the first n, in the order in which they are used.
func (cs *bulkConns) clients(n int) (clients []*rpc.Client) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.all[:min(n, len(cs.all))] {
		clients = append(clients, c.client)
	}
	return clients
}

// first returns the one that is used first, and a context that ends when it is replaced.
func (cs *bulkConns) first() (*rpc.Client, context.Context) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.all[0].client, cs.current
}

// likely returns those that a night is likely to need.
func (cs *bulkConns) likely() []*rpc.Client { return cs.clients(openBytes/cs.own + 1) }

// close drops those that are idle.
func (cs *bulkConns) close() {
	for _, client := range cs.clients(maxConns) {
		client.Close()
	}
}

// learn notes the other end's window.
func (cs *bulkConns) learn(window int) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.theirs = max(window, 1)
}

// busy reports whether any transfer is under way.
func (cs *bulkConns) busy() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return slices.ContainsFunc(cs.all, func(c *bulkConn) bool { return c.waiting > 0 })
}

// loan is the use of a connection for one call. end reports whether it has been replaced meanwhile.
type loan struct {
	ctx    context.Context //nolint:containedctx // for the call
	client *rpc.Client
	end    func() (replaced bool)
}

// borrow lends the first connection that could keep more in flight, or else the least busy.
func (cs *bulkConns) borrow(ctx context.Context, size int) loan {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	best := cs.all[0]
	for _, c := range cs.all {
		if c.waiting < best.waiting {
			best = c
		}
		if best.waiting < min(cs.own, cs.theirs) {
			break
		}
	}
	size = max(size, 1)
	best.waiting += size
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(cs.current, cancel)
	return loan{ctx, best.client, func() bool {
		replaced := !stop()
		cancel()
		cs.mu.Lock()
		defer cs.mu.Unlock()
		best.waiting -= size
		return replaced
	}}
}
