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
	// maxQueued bounds the messages that wait for one peer. Raft makes up for
	// those that are dropped.
	maxQueued = 2 * maxProposals
)

// address says which replica a call is for.
type address struct {
	Epoch epoch
	Run   uint64
}

// opening introduces the Raft messages that one run sends to another.
type opening struct {
	To address
	// From sends them, at FromAddr. A run that is still catching up doesn't know its leader's address.
	// The messages' own senders may be others, since a follower passes proposals and reads on.
	From     uint64
	FromAddr string
}

var raftFeed = rpc.Feed[opening]{Path: "/consensus/deliver", MaxBytes: MaxCommandBytes + 8<<20}

// outbox holds Raft's messages until they are written. Whoever made them writes them too, once it has
// let go of Raft, so that no other thread has to wake. What others add meanwhile shares the next write.
type outbox struct {
	links map[uint64]*link
	// due are the links whose queues are to be written, and flushing says that someone is doing so.
	due      []*link
	flushing bool
}

// link carries messages to one run, in order.
type link struct {
	to    uint64
	addr  string
	queue []*pb.Message
	// connected says that a goroutine is opening or watching the connection, and sender is set while it is open.
	connected bool
	sender    *rpc.Sender
	isDue     bool
	// acked is the last append that this run acknowledged on the link.
	acked entryID
	// made is when the link was first needed, and heard when a message last came from that run.
	made, heard time.Time
	// appended is the entry after which the last append to that run began. repeated is when an append was last sent again, until it is acknowledged.
	appended entryID
	repeated time.Time
}

// noteAppend takes a message that Raft sends on the link.
func (l *link) noteAppend(m *pb.Message) {
	if m.GetType() != pb.MsgApp || len(m.GetEntries()) == 0 {
		return
	}
	after := entryID{m.GetLogTerm(), m.GetIndex()}
	if after == l.appended {
		l.repeated = time.Now()
	}
	l.appended = after
}

// noteHeard takes a message from the link's run.
func (l *link) noteHeard(m *pb.Message) {
	if l.heard = time.Now(); m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetIndex() > l.appended.Index {
		l.repeated = time.Time{}
	}
}

// answers reports whether the run has answered lately, or has only just been called for the first time.
func (l *link) answers() bool {
	if l.heard.IsZero() {
		return time.Since(l.made) < callTimeout
	}
	return l.sender != nil && time.Since(l.heard) < callTimeout
}

// repeats reports whether m acknowledges only what an earlier message did, as the
// answer to each notice of a commit does. It can wait for the next write, which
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
		l = &link{to: run, addr: m.Addr, made: time.Now()}
		r.links[run] = l
	}
	return l
}

func (r *replica) send(m *pb.Message) {
	l := r.link(m.GetTo())
	l.noteAppend(m)
	switch {
	case l.addr == "":
		delete(r.links, m.GetTo())
	case m.GetType() == pb.MsgSnap:
		addr := l.addr
		r.workers.Go(func() { r.sendState(addr, m) })
	case len(l.queue) < maxQueued:
		l.queue = append(l.queue, m)
		if !l.repeats(m) {
			r.schedule(l)
		}
	}
}

// schedule has the link's queue written as soon as it can be.
func (r *replica) schedule(l *link) {
	switch {
	case !l.connected:
		l.connected = true
		addr := l.addr
		r.workers.Go(func() { r.connect(l, addr) })
	case l.sender != nil && !l.isDue:
		l.isDue = true
		r.due = append(r.due, l)
	}
}

// connect gives a link a connection, and returns when that has failed.
func (r *replica) connect(l *link, addr string) {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	sender, err := raftFeed.Open(ctx, r.g.cfg.Client, addr, &opening{To: address{r.epoch, l.to}, From: r.id, FromAddr: r.g.cfg.Self.Addr})
	cancel()
	if err == nil {
		r.do(func() {
			l.sender = sender
			r.schedule(l)
		})
		sender.Run(r.ctx)
	}
	r.do(func() {
		l.connected, l.sender, l.queue = false, nil, nil
		r.raft.ReportUnreachable(l.to)
	})
}

// flush writes the queues that are due, unless someone else is at it. The caller
// holds mu, which is let go meanwhile. What falls due by then is left to a worker.
func (r *replica) flush() {
	if r.flushing || len(r.due) == 0 {
		return
	}
	writes := make([]link, len(r.due))
	for i, l := range r.due {
		writes[i] = *l
		l.queue, l.isDue = nil, false
	}
	r.due, r.flushing = r.due[:0], true
	r.mu.Unlock()
	var failed []uint64
	for _, l := range writes {
		if l.sender != nil && l.sender.Send(marshalAll(l.queue)) != nil {
			failed = append(failed, l.to)
		}
	}
	r.mu.Lock()
	r.flushing = false
	if (len(r.due) > 0 || len(failed) > 0) && r.ctx.Err() == nil {
		r.workers.Go(func() {
			r.do(func() {
				for _, to := range failed {
					r.raft.ReportUnreachable(to)
				}
			})
		})
	}
}

func marshalAll(messages []*pb.Message) [][]byte {
	encoded := make([][]byte, len(messages))
	for i, m := range messages {
		encoded[i] = marshal(m)
	}
	return encoded
}

func (g *Group) acceptFeed(o *opening) (rpc.Receiver, error) {
	r, err := g.replicaAt(o.To)
	if err != nil {
		return rpc.Receiver{}, err
	}
	r.do(func() { r.link(o.From).addr = o.FromAddr })
	return rpc.Receiver{Take: r.take, Life: r.ctx}, nil
}

func (r *replica) take(encoded [][]byte) error {
	messages := make([]pb.Message, len(encoded))
	lastAnswer := 0
	for i := range messages {
		if err := proto.Unmarshal(encoded[i], &messages[i]); err != nil {
			return err
		}
		if messages[i].GetType() == pb.MsgHeartbeatResp {
			lastAnswer = i
		}
	}
	r.do(func() {
		for i := range messages {
			if r.g.ignores(&messages[i]) {
				continue
			}
			l := r.links[messages[i].GetFrom()]
			if l != nil {
				l.noteHeard(&messages[i])
			}
			// Until a follower has acknowledged an append, Raft repeats that for each answer to a heartbeat. A node that returns answers one
			// for every read that it has missed, and the leader would stand still for seconds. A later answer confirms the earlier ones' reads.
			if messages[i].GetType() == pb.MsgHeartbeatResp && (i < lastAnswer || l != nil && time.Since(l.repeated) < tick) {
				continue
			}
			if messages[i].GetFrom() == r.lead.Load() {
				r.heard.Store(new(time.Now()))
			}
			if messages[i].GetType() == pb.MsgHeartbeat {
				r.beat.Store(&heartbeat{messages[i].GetFrom(), time.Now()})
			}
			r.step(&messages[i])
		}
	})
	return nil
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
