package consensus

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// AddrAfterForwarding has g take a read of origin's that a follower has passed on,
// and returns where g then sends its messages for origin.
func (g *Group) AddrAfterForwarding(origin, follower Member) (addr string, err error) {
	r := g.replica()
	read := &pb.Message{Type: pb.MsgReadIndex.Enum(), From: &origin.Run, To: &r.id, Entries: []*pb.Entry{{Data: make([]byte, 16)}}}
	receiver, err := g.acceptFeed(&opening{To: address{r.epoch, r.id}, From: follower.Run, FromAddr: follower.Addr})
	if err == nil {
		err = receiver.Take([][]byte{marshal(read)})
	}
	r.do(func() { addr = r.link(origin.Run).addr })
	return addr, err
}

// HoldsEnding reports whether this node knows where the log of a run ended.
func (g *Group) HoldsEnding(run uint64) bool {
	return slices.ContainsFunc(g.endings.all(), func(e ending) bool { return e.Run == run })
}

// SetEchoPatience sets how long this node's large calls to another may fail.
func (g *Group) SetEchoPatience(d time.Duration) {
	g.peers.mu.Lock()
	defer g.peers.mu.Unlock()
	g.peers.echoPatience = d
}

// LastIndex returns the position at which this node's log ends.
func (g *Group) LastIndex() Position { return g.entries.lastID().Index }

// RequestChecksum commits an entry that changes no key.
func (g *Group) RequestChecksum(ctx context.Context) error {
	_, err := requestChecksum.Propose(ctx, g, &rpc.Empty{})
	return err
}

// MaxBacklog is maxBacklog.
const MaxBacklog = maxBacklog

// LastTerm returns the term in which this node's log ends.
func (g *Group) LastTerm() uint64 { return g.entries.lastID().Term }

// PassLeadTo has this node, which leads, hand over to m.
func (g *Group) PassLeadTo(m Member) {
	r := g.replica()
	r.do(func() { r.raft.TransferLeader(m.Run) })
}

// MaxLogStretch is maxLogStretch.
const MaxLogStretch = maxLogStretch

// LogLength returns how many entries this node's log holds.
func (g *Group) LogLength() uint64 {
	first := g.entries.firstIndex()
	return g.LastIndex() + 1 - first
}

// LoseRow removes a row of the state, as damage to the database would.
func (g *Group) LoseRow(key string) error { return g.disk.db.Delete([]byte(key), nil) }

// ReadFolder opens the files of a member as Open does, and reads their state.
func ReadFolder(fs vfs.FS, read func(r kv.Reader, applied Position)) error {
	d, _, err := openFolder(&Config{FS: fs, Dir: "consensus", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	read(reader{d.db}, appliedOf(reader{d.db}).Index)
	return d.db.Close()
}

// AppendsForAnswers has g, which leads, take answers to heartbeats from a follower that is away, so many in each message.
// It returns how many appends with entries it has made for that follower meanwhile.
func (g *Group) AppendsForAnswers(follower Member, messages, each int) (appends int, err error) {
	r := g.replica()
	answer := &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &follower.Run, To: &r.id}
	var l *link
	r.do(func() {
		answer.Term, l = new(r.raft.BasicStatus().GetTerm()), r.link(follower.Run)
		l.connected, l.sender, l.queue = true, nil, nil // So it queues all messages.
		r.raft.ReportUnreachable(follower.Run)
	})
	for i := 0; i < messages && err == nil; i++ {
		err = r.take(slices.Repeat([][]byte{marshal(answer)}, each))
	}
	r.do(func() {
		appends = len(slices.DeleteFunc(l.queue, func(m *pb.Message) bool { return len(m.GetEntries()) == 0 }))
		l.connected, l.queue = false, nil
	})
	return appends, err
}
