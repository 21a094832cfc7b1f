package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// roundBytes ends the wait for the round before, so that large commands still overlap.
const roundBytes = 1 << 20

// round holds the proposals that reach the leader while earlier ones await their commit. Raft sends every
// node two messages for whatever it is given at once, so a busy leader's work grows with rounds, and not with proposals.
type round struct {
	held      []*pb.Entry
	heldBytes int
}

// step gives Raft a message, or keeps a proposal for the leader's next round.
func (r *replica) step(m *pb.Message) {
	if m.GetType() != pb.MsgProp || r.lead.Load() != r.id {
		_ = r.raft.Step(m) // It refuses strangers, and proposals that it cannot take now. Those are repeated.
		return
	}
	for _, e := range m.GetEntries() {
		r.held, r.heldBytes = append(r.held, e), r.heldBytes+len(e.GetData())
	}
}

// nextRound proposes what is held, if its turn has come.
func (r *replica) nextRound() {
	if len(r.held) == 0 || r.heldBytes < roundBytes && r.lead.Load() == r.id && r.raft.BasicStatus().GetCommit() < r.appended {
		return
	}
	_ = r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.id), Entries: r.held})
	r.round = round{}
}

// needless reports whether m is a heartbeat that only confirms a read, for a node whose answer would not count.
func (r *replica) needless(m *pb.Message) bool {
	if m.GetType() != pb.MsgHeartbeat || r.ticked {
		return false
	}
	to, known := r.g.membership().byRun(m.GetTo())
	return known && !to.Voter
}
