package collect

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
)

// purpose is what a session's walks do with the chunks that they come to.
type purpose uint8

const (
	marking  purpose = iota // note that they are live
	auditing                // ask whether they are stored
	checking                // and read those that may be out of reach
	reading                 // read them all
	purposes
)

// session is what a node remembers between the orders of one piece of work.
type session struct {
	// token is chosen by the node, anew for each opening. So a session that a
	// restart or a repeated call has emptied can't pass for the one that holds the marks.
	token   uint64
	leader  uint64
	purpose purpose
	opened  time.Time
	memo    memo
	// filter has this node's share of the marks. It is nil unless the purpose is marking.
	filter *filter
}

// sessions holds at most one session for each purpose.
type sessions struct {
	mu   sync.Mutex
	open [purposes]*session
}

type openOrder struct {
	Purpose purpose
	// Leader is the run of the node that gives the orders.
	Leader uint64
	// Names is about how many names will fall to this node.
	Names uint64
}

var (
	doOpen  = rpc.Method[openOrder, uint64]{Path: "/collect/open", Allow: rpc.SiteNodes}
	doClose = rpc.Method[uint64, rpc.Empty]{Path: "/collect/close", Allow: rpc.SiteNodes}
)

func (c *Collector) serveSessions() {
	doOpen.Handle(c.Mux, c.sessions.begin)
	doClose.Handle(c.Mux, func(_ context.Context, token *uint64) (*rpc.Empty, error) {
		c.sessions.drop(func(s *session) bool { return s.token == *token })
		return nil, nil
	})
	serveOrders(c, doWalk, (*task).walk)
	serveOrders(c, doMark, (*task).addMarks)
	serveOrders(c, doTest, (*task).testMarks)
	serveOrders(c, doWeigh, (*task).weigh)
	serveOrders(c, doCopy, (*task).copyLive)
	serveOrders(c, doProve, (*task).proveEmptied)
}

// task is one order under way.
type task struct {
	*Collector
	*session
	team
}

func serveOrders[Order, Result any](c *Collector, m rpc.Method[envelope[Order], Result], do func(*task, context.Context, Order) (*Result, error)) {
	m.Handle(c.Mux, func(ctx context.Context, e *envelope[Order]) (*Result, error) {
		s := c.sessions.get(e.Token)
		if s == nil {
			return nil, rpc.Errorf(rpc.NotFound, "node %s has restarted, or begun other work", c.Group.Self().Name)
		}
		if err := c.Group.Wait(ctx, e.At); err != nil {
			return nil, err
		}
		return do(&task{c, s, e.Team}, ctx, e.Order)
	})
}

func (ss *sessions) begin(_ context.Context, o *openOrder) (*uint64, error) {
	if o.Purpose >= purposes {
		return nil, rpc.Errorf(rpc.Invalid, "unknown purpose %d", o.Purpose)
	}
	s := &session{token: rand.Uint64(), leader: o.Leader, purpose: o.Purpose, opened: time.Now(), memo: memo{limit: memoNames}}
	if o.Purpose == marking {
		s.filter = newFilter(o.Names, filterBits)
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.open[o.Purpose] = s
	return &s.token, nil
}

func (ss *sessions) get(token uint64) *session {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.open {
		if s != nil && s.token == token {
			return s
		}
	}
	return nil
}

func (ss *sessions) drop(match func(*session) bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for i, s := range ss.open {
		if s != nil && match(s) {
			ss.open[i] = nil
		}
	}
}

// dropOrphans ends the sessions whose leader has stopped.
func (ss *sessions) dropOrphans(live []consensus.Member) {
	ss.drop(func(s *session) bool {
		return !slices.ContainsFunc(live, func(m consensus.Member) bool { return m.Run == s.leader })
	})
}
