package consensus

import (
	"context"
	"fmt"
	"maps"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
)

// This package's own part of the replicated state.
const (
	appliedKey    = "ma" // the entryID of the last entry applied
	membershipKey = "mr"
	seqPrefix     = "ms" // + run: the last seq applied, for each run in the membership
	termPrefix    = "mt" // + index: the term that starts there, for the whole history
	// nodesChangedKey has the last position at which the membership changed, or a member was found absent.
	nodesChangedKey = "mn"
	// formatSinceKey has the position at which the site's format came on.
	formatSinceKey = "mo"

	endedPrefix     = "me" // + caller: its run has ended
	endedSlotPrefix = "mq" // + slot: a caller in that ring, which bounds them
	endedCountKey   = "mc" // how many have been put in the ring
	// Package changes has "mo" and "mp".
)

// machine applies committed entries to the state.
type machine struct {
	disk        *disk
	commands    map[string]AnyCommand
	onColdStart func(tx kv.Tx, at Position, nonce [16]byte)
	onNewLeader func(tx kv.Tx, term uint64)
	// onChecksum is called once an entry that asks for one has been applied.
	onChecksum func(at Position)
	// halt stops the member.
	halt     func(error)
	activity *activity
	bulk     *bulkLane
	latest   version.Format

	mu      sync.Mutex // held to apply, truncate or replace
	head    atomic.Pointer[head]
	changed signal
	views   views
	feed    atomic.Pointer[follow.Feed]
	watcher Watcher
	// broken says that an entry could not be applied, and so no later one may be.
	broken bool
}

// head is the part of the state that is kept in memory.
type head struct {
	applied     entryID
	membership  membership
	format      version.Format
	formatSince Position
}

func headOf(r kv.Reader) *head {
	return &head{appliedOf(r), membershipOf(r), kv.Format(r), formatSinceOf(r)}
}

func appliedOf(r kv.Reader) entryID {
	id, _ := kv.Load[entryID](r, []byte(appliedKey))
	return id
}

func membershipOf(r kv.Reader) membership {
	members, _ := kv.Load[membership](r, []byte(membershipKey))
	return members
}

func seqOf(r kv.Reader, run uint64) uint64 {
	seq, _ := kv.Load[uint64](r, numberKey(seqPrefix, run))
	return seq
}

func (h *head) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		ConfState: h.membership.confState(), Index: new(h.applied.Index), Term: new(h.applied.Term),
	}}
}

// succeededBy reports whether the first entry of a term, which is empty, follows those of another leader.
func (h *head) succeededBy(first *pb.Entry) bool {
	return h.membership.NotesLeaders && !isFounding(idOf(first)) && !isFounding(h.applied)
}

func (m *machine) load() {
	h := headOf(reader{m.disk.db})
	m.feed.Store(follow.NewFeed(h.applied.Index))
	m.setHead(h)
	m.disk.loadDigest()
	m.changed.fire()
}

// outcome is what applying an entry did.
type outcome struct {
	index    Position
	run, seq uint64 // zero if the entry was empty or a repeat
	// seen is the position to which an entry with a sighting has led, unless that was refused.
	seen   uint64
	result any
	err    error
	steps  []*pb.ConfChange
	took   time.Duration
}

// apply applies those of the entries that are new, until ctx ends.
func (m *machine) apply(ctx context.Context, entries []*pb.Entry) []outcome {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.changed.fire()
	m.activity.stir()
	outcomes := make([]outcome, 0, len(entries))
	for _, e := range entries {
		if before := m.head.Load(); e.GetIndex() > before.applied.Index && !m.broken && ctx.Err() == nil {
			outcomes = m.applyOrHalt(outcomes, before, e)
		}
	}
	return outcomes
}

// applyOrHalt stops the member if the entry makes it panic. The panic may be this
// node's alone, and to go on without the entry would be to differ from the others unseen.
func (m *machine) applyOrHalt(outcomes []outcome, before *head, entry *pb.Entry) (grown []outcome) {
	defer func() {
		if p := recover(); p != nil {
			m.broken, grown = true, outcomes
			m.halt(fmt.Errorf("%w, at position %d: %v\n%s", ErrCannotApply, entry.GetIndex(), p, debug.Stack()))
		}
	}()
	began := time.Now()
	o := m.applyEntry(before, entry)
	o.took = time.Since(began)
	m.bulk.note(o.took)
	m.bulk.costs.note(entry, o.took)
	return append(outcomes, o)
}

func (m *machine) applyEntry(before *head, entry *pb.Entry) outcome {
	after := &head{idOf(entry), before.membership, before.format, before.formatSince}
	o := outcome{index: entry.GetIndex()}
	t := m.disk.begin(before.applied.Index)
	defer func() { t.endReads() }() // The database must close after a panic too.
	e, fresh := freshEnvelope(t, before.membership, entry)
	if fresh {
		o.run, o.seq = e.run, e.seq
		if o.err = e.check(t, entry.GetTerm()); o.err == nil && e.isLate(t) {
			o.err = errLate
		} else if o.err == nil {
			if e.kind == membershipKind {
				after.membership, o.err = m.changeMembership(t, before.membership, kv.Decode[change](e.body), o.index)
				o.steps = before.membership.confChanges(after.membership)
			} else if o.result, o.err = m.runCommand(t, e, o.index); o.err != nil {
				t.discard()
				t = m.disk.begin(before.applied.Index)
			}
			if len(e.slots) > 0 { // A command that has failed counts too, since its operator takes the object to stay as it is.
				changes.Note(t, e.slots)
				o.seen = changes.Position(t)
			}
		}
		if _, member := after.membership.byRun(e.run); member {
			kv.Store(t, numberKey(seqPrefix, e.run), e.seq)
		}
	}
	if after.applied.Term != before.applied.Term {
		kv.Store(t, numberKey(termPrefix, o.index), after.applied.Term)
		if m.onNewLeader != nil && before.succeededBy(entry) {
			m.onNewLeader(t, entry.GetTerm())
		}
	}
	if e.kind == raiseFormat.Kind {
		after.format, after.formatSince = kv.Format(t), formatSinceOf(t)
	}
	kv.Store(t, []byte(appliedKey), after.applied)
	m.feed.Load().Note(t, maps.Keys(t.written), o.index)
	m.tell(after, t.written)
	t.commit(o.index)
	m.setHead(after)
	if e.kind == requestChecksum.Kind {
		m.onChecksum(o.index)
	}
	return o
}

// freshEnvelope opens an entry, unless it is empty, a repeat, overtaken by a
// later one of its run, or from a run that has since been replaced.
func freshEnvelope(r kv.Reader, members membership, entry *pb.Entry) (envelope, bool) {
	if len(entry.GetData()) == 0 {
		return envelope{}, false
	}
	e, err := openEnvelope(entry)
	if err != nil {
		panic(fmt.Errorf("log entry %d: %w", entry.GetIndex(), err))
	}
	if isFounding(idOf(entry)) {
		return e, true
	}
	_, member := members.byRun(e.run)
	return e, member && e.seq > seqOf(r, e.run)
}

func (m *machine) changeMembership(t tx, before membership, c change, at Position) (membership, error) {
	if c.Op == opJoin && c.Member.Reads() < kv.Format(t) {
		return before, rpc.Errorf(rpc.Conflict, "%w", ErrTooOld)
	}
	after, err := before.apply(c, at)
	if err != nil {
		return before, err
	}
	kv.Store(t, []byte(membershipKey), after)
	kv.Store(t, []byte(nodesChangedKey), at)
	for _, member := range before.Members {
		if _, stays := after.byRun(member.Run); !stays {
			t.Delete(numberKey(seqPrefix, member.Run))
		}
	}
	if c.Op == opFound && m.onColdStart != nil {
		m.onColdStart(t, at, c.Nonce)
	}
	return after, nil
}

func (m *machine) runCommand(t tx, e envelope, at Position) (any, error) {
	command := m.commands[e.kind]
	if command == nil {
		panic(fmt.Sprintf("log entry %d holds the unknown command %q; upgrade this node", at, e.kind))
	}
	return command.run(t, at, e.body)
}

// inHistory reports whether this node has applied the entry, or holds it in its log.
func (g *Group) inHistory(id entryID) bool {
	if term, err := g.entries.Term(id.Index); err == nil {
		return term == id.Term
	}
	if id.Index > g.Applied() {
		return false
	}
	for _, term := range (reader{g.disk.db}).ScanBack([]byte(termPrefix), numberKey(termPrefix, id.Index+1)) {
		return kv.Decode[uint64](term) == id.Term
	}
	return id.Index == 0
}
