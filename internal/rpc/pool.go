package rpc

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	maxIdlePerAddr = 64
	// A node dials each other node on nodeDials connections at a time. Otherwise the calls
	// that pile up at a busy site each start a handshake, which keeps it busy for good.
	// A dial that gets no answer keeps its turn only for dialTurn.
	nodeDials, dialTurn = 1, 2 * time.Second
	// An idle connection is closed after one or two sweeps, before its server would close it.
	sweepEvery = idleTimeout / 4
)

// pool keeps a client's connections that carry frames.
type pool struct {
	dial        func(ctx context.Context, addr string) (*conn, error)
	dialsAtOnce int      // to each address
	waitLists   sync.Map // of *waitList, by address

	mu   sync.Mutex
	idle map[string][]*pooled // by address, the last used last
	// sweeping says that a sweep is due.
	sweeping bool
}

func (p *pool) exchange(ctx context.Context, addr, path string, request message, room room) ([]byte, error) {
	if c := p.take(addr); c != nil {
		idleSince := c.used
		reply, answered, err := p.call(ctx, c, addr, path, request, room)
		if answered || ctx.Err() != nil {
			return reply, err
		}
		// It may have died while it was idle, and then so have those that were idle for longer.
		p.drop(func(at string, other *pooled) bool { return at == addr && other.used.Before(idleSince) })
	}
	fresh, err := p.connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	reply, _, err := p.call(ctx, fresh, addr, path, request, room)
	return reply, err
}

// waitList is where the calls to one address wait for a connection.
type waitList struct {
	turns chan struct{} // holds an element for each dial that has its turn
	freed chan *pooled  // unbuffered
}

func (p *pool) waitList(addr string) *waitList {
	found, ok := p.waitLists.Load(addr)
	if !ok {
		found, _ = p.waitLists.LoadOrStore(addr, &waitList{make(chan struct{}, p.dialsAtOnce), make(chan *pooled)})
	}
	return found.(*waitList)
}

// connect opens a connection, or takes one that comes free first. The new one then
// goes to the pool, as it does if ctx ends, so that callers with little patience
// still get through to a node that greets a crowd.
func (p *pool) connect(ctx context.Context, addr string) (*pooled, error) {
	l, failed := p.waitList(addr), make(chan error, 1)
	opened, left := make(chan *pooled), make(chan struct{})
	defer close(left)
	for turns := l.turns; ; turns = nil {
		select {
		case c := <-opened:
			return c, nil
		case c := <-l.freed:
			return c, nil
		case err := <-failed:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		case turns <- struct{}{}:
		}
		go func() {
			endTurn := sync.OnceFunc(func() { <-l.turns })
			defer time.AfterFunc(dialTurn, endTurn).Stop()
			conn, err := p.dial(context.WithoutCancel(ctx), addr)
			endTurn()
			if err != nil {
				failed <- err
				return
			}
			c := newPooled(conn)
			select {
			case opened <- c:
			case <-left:
				p.put(addr, c)
			}
		}()
	}
}

// call reports whether the node was heard. It gives c back to the pool, or closes it.
func (p *pool) call(ctx context.Context, c *pooled, addr, path string, request message, room room) (reply []byte, answered bool, err error) {
	reply, state, err := c.call(ctx, path, request, room)
	switch state {
	case complete:
		p.put(addr, c)
	case awaited:
		go func() {
			if c.drain() {
				p.put(addr, c)
			} else {
				_ = c.Close()
			}
		}()
	}
	return reply, state != unanswered, err
}

func (p *pool) take(addr string) (c *pooled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle := p.idle[addr]; len(idle) > 0 {
		c = idle[len(idle)-1]
		p.idle[addr] = slices.Delete(idle, len(idle)-1, len(idle))
	}
	return c
}

func (p *pool) put(addr string, c *pooled) {
	select {
	case p.waitList(addr).freed <- c:
		return
	default:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle[addr]) == maxIdlePerAddr {
		_ = c.Close()
		return
	}
	c.used, p.idle[addr] = time.Now(), append(p.idle[addr], c)
	if !p.sweeping {
		p.sweeping = true
		time.AfterFunc(sweepEvery, p.sweep)
	}
}

func (p *pool) sweep() {
	p.drop(func(_ string, c *pooled) bool { return time.Since(c.used) > sweepEvery })
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sweeping = len(p.idle) > 0
	if p.sweeping {
		time.AfterFunc(sweepEvery, p.sweep)
	}
}

// drop closes the idle connections that match.
func (p *pool) drop(match func(addr string, c *pooled) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, idle := range p.idle {
		p.idle[addr] = slices.DeleteFunc(idle, func(c *pooled) bool {
			doomed := match(addr, c)
			if doomed {
				_ = c.Close()
			}
			return doomed
		})
		if len(p.idle[addr]) == 0 {
			delete(p.idle, addr)
		}
	}
}
