package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// roundBytes ends the wait for the round before, so that large commands still overlap.
	roundBytes = 1 << 20
	// maxBacklog is how many entries of its log a leader may have yet to apply, and still start a round. A proposer
	// waits only for its own node's applier, so nothing else keeps faster nodes from leaving the leader behind.
	maxBacklog = 1024
	// A round that has reached maxHeld proposals or maxHeldBytes takes no more. Their proposers repeat them.
	maxHeld      = 2 * maxProposals
	maxHeldBytes = 64 << 20
)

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
		if len(r.held) < maxHeld && r.heldBytes < maxHeldBytes {
			r.held, r.heldBytes = append(r.held, e), r.heldBytes+len(e.GetData())
		}
	}
}

// nextRound proposes what is held, if its turn has come.
func (r *replica) nextRound() {
	if len(r.held) == 0 || r.lead.Load() == r.id && (r.backlogged() || r.heldBytes < roundBytes && r.raft.BasicStatus().GetCommit() < r.appended) {
		return
	}
	_ = r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.id), Entries: r.held})
	r.round = round{}
}

// backlogged reports whether this node's applier is over maxBacklog behind its log.
func (r *replica) backlogged() bool { return r.appended > r.raft.BasicStatus().Applied+maxBacklog }

// furthestVoter returns the last entry that any other voter is known to have applied.
func (g *Group) furthestVoter() (furthest Position) {
	for _, m := range g.membership().Members {
		// Another run may have another history.
		if h, answers := g.peers.at(m.Addr); answers && m.Voter && h.Run == m.Run {
			furthest = max(furthest, h.Applied.Index)
		}
	}
	return furthest
}

// needless reports whether m is a heartbeat that only confirms a read, for a node whose answer would not count.
func (r *replica) needless(m *pb.Message) bool {
	if m.GetType() != pb.MsgHeartbeat || r.ticked {
		return false
	}
	to, known := r.g.membership().byRun(m.GetTo())
	return known && !to.Voter
}
