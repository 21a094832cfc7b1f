package consensus

import (
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestProposalsThatWaitForACommitShareAMessage(t *testing.T) {
	log := raft.NewMemoryStorage()
	must(log.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &pb.ConfState{Voters: []uint64{1, 2}}}}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: log, ElectionTick: 2, HeartbeatTick: 1, MaxSizePerMsg: 4 * roundBytes, MaxInflightMsgs: 256, Logger: libraryLog{slog.New(slog.DiscardHandler)},
	})
	must(err)
	r := &replica{id: 1, raft: node}
	// sent returns how many entries each new message to the follower has.
	sent := func() (counts []int) {
		for r.nextRound(); node.HasReady(); r.nextRound() {
			ready := node.Ready()
			must(log.Append(ready.Entries))
			r.appended, _ = log.LastIndex()
			for _, m := range ready.Messages {
				if n := len(m.GetEntries()); n > 0 {
					counts = append(counts, n)
				}
			}
			node.Advance(ready)
		}
		return counts
	}
	answer := func(kind pb.MessageType) []int {
		r.step(&pb.Message{Type: kind.Enum(), From: new(uint64(2)), Term: new(node.BasicStatus().GetTerm()), Index: new(r.appended)})
		return sent()
	}
	propose := func(size int) []int {
		r.submit(&proposal{entry: &pb.Entry{Data: make([]byte, size)}})
		return sent()
	}
	expect := func(what string, got []int, want ...int) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Fatalf("%s caused messages with %v entries, want %v", what, got, want)
		}
	}
	must(node.Campaign())
	sent()
	answer(pb.MsgVoteResp)
	r.lead.Store(1)
	answer(pb.MsgAppResp)

	expect("a proposal to an idle leader", propose(10), 1)
	for range 50 {
		expect("a proposal during a round", propose(10))
	}
	expect("the round's commit", answer(pb.MsgAppResp), 50)
	expect("a large proposal during a round", propose(roundBytes), 1)
	for range maxHeld + 50 {
		expect("a proposal during a round", propose(10))
	}
	expect("the commit before a full round", answer(pb.MsgAppResp), maxHeld)
}
