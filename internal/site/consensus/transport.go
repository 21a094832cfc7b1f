package consensus

import (
	"context"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	callTimeout = 3 * time.Second
	// deliveryBytes is about how much one call carries.
	deliveryBytes = 4 << 20
	// maxQueued bounds the messages that wait for one peer. Raft makes up for
	// those that are dropped.
	maxQueued = 2 * maxProposals
)

// address says which replica a call is for.
type address struct {
	Epoch epoch
	Run   uint64
}

type delivery struct {
	To address
	// From sends it, at FromAddr. A run that is still catching up doesn't know its leader's address.
	// The messages' own senders may be others, since a follower passes proposals and reads on.
	From     uint64
	FromAddr string
	Messages [][]byte
}

var deliverMethod = rpc.Method[delivery, rpc.Empty]{
	Path: "/consensus/deliver", Allow: rpc.SiteNodes, MaxBytes: MaxCommandBytes + 2*deliveryBytes,
}

// link carries messages to one run, in order, with one call at a time. Whatever
// queues up during a call shares the next.
type link struct {
	addr   string
	queue  []*pb.Message
	active bool // a goroutine is emptying the queue
	// acked is the last append that this run acknowledged on the link.
	acked entryID
}

// repeats reports whether m acknowledges only what an earlier message did, as the
// answer to each notice of a commit does. It can wait for the next call, which
// the leader's heartbeats ensure.
func (l *link) repeats(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp || m.GetReject() {
		return false
	}
	before := l.acked
	l.acked = entryID{m.GetTerm(), m.GetIndex()}
	return l.acked == before
}

func (r *replica) link(run uint64) *link {
	l := r.links[run]
	if l == nil {
		m, _ := r.g.membership().byRun(run)
		l = &link{addr: m.Addr}
		r.links[run] = l
	}
	return l
}

func (r *replica) send(m *pb.Message) {
	l := r.link(m.GetTo())
	switch {
	case l.addr == "":
		delete(r.links, m.GetTo())
	case m.GetType() == pb.MsgSnap:
		addr := l.addr
		r.workers.Go(func() { r.sendState(addr, m) })
	case len(l.queue) < maxQueued:
		l.queue = append(l.queue, m)
		if !l.repeats(m) && !l.active {
			l.active = true
			r.workers.Go(func() { r.flush(m.GetTo(), l) })
		}
	}
}

func (r *replica) flush(to uint64, l *link) {
	for {
		var messages []*pb.Message
		var addr string
		r.do(func() {
			messages, addr, l.queue = l.queue, l.addr, nil
			l.active = len(messages) > 0
		})
		if len(messages) == 0 {
			return
		}
		if r.deliver(addr, to, messages) != nil {
			r.do(func() {
				l.queue = nil
				r.raft.ReportUnreachable(to)
			})
		}
	}
}

func (r *replica) deliver(addr string, to uint64, messages []*pb.Message) error {
	for len(messages) > 0 {
		d := &delivery{To: address{r.epoch, to}, From: r.id, FromAddr: r.g.cfg.Self.Addr}
		for size := 0; size < deliveryBytes && len(messages) > 0; messages = messages[1:] {
			encoded := marshal(messages[0])
			d.Messages = append(d.Messages, encoded)
			size += len(encoded)
		}
		if _, err := call(r.ctx, r.g.cfg.Client, deliverMethod, addr, d); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) serveDeliver(_ context.Context, d *delivery) (*rpc.Empty, error) {
	r, err := g.replicaAt(d.To)
	if err != nil {
		return nil, err
	}
	messages := make([]*pb.Message, len(d.Messages))
	for i, encoded := range d.Messages {
		messages[i] = new(pb.Message)
		if err := proto.Unmarshal(encoded, messages[i]); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "malformed Raft message: %w", err)
		}
	}
	r.do(func() {
		r.link(d.From).addr = d.FromAddr
		for _, m := range messages {
			if m.GetFrom() == r.lead.Load() {
				r.heard.Store(new(time.Now()))
			}
			_ = r.raft.Step(m) // It refuses strangers, and proposals that it cannot take now.
		}
	})
	return &rpc.Empty{}, nil
}

func (g *Group) replicaAt(to address) (*replica, error) {
	if r := g.replica(); r != nil && to == (address{r.epoch, r.id}) {
		return r, nil
	}
	return nil, rpc.Errorf(rpc.Unavailable, "node %s has restarted", g.cfg.Self.Name)
}

// call is Method.Call with a deadline that outlasts a busy node, but not a paused one.
func call[Req, Resp any](ctx context.Context, client *rpc.Client, m rpc.Method[Req, Resp], addr string, req *Req) (*Resp, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.Call(ctx, client, addr, req)
}
