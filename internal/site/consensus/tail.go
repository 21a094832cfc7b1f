package consensus

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meshvault/meshvault/internal/rpc"
)

// A founder must apply its whole log before the site can start. So of equal logs the one that is furthest applied
// is best. A founder that lags gives the tail of its log to a node that does not, which makes that one best.
// The node's log is then as if the last leader's entries had reached it before the site stopped.

const (
	// appliedBreaksTies is the format from which all nodes choose the founder so. Before it they go by name alone.
	appliedBreaksTies = 5
	// leastLead is by how many entries a node must have applied more than the founder to be given its tail.
	leastLead = 64
	// maxTailBytes bounds one part of a tail, unless that is a single entry.
	maxTailBytes = 8 << 20
)

// tail has entries for a waiting run, whose log ends at After. They are of that same epoch.
type tail struct {
	Run     uint64
	After   entryID
	Entries [][]byte
}

var tailMethod = rpc.Method[tail, rpc.Empty]{Path: "/consensus/tail", Allow: rpc.SiteNodes, MaxBytes: MaxCommandBytes + maxTailBytes}

// yield reports whether this node has given entries to one that should found the planned epoch in its place.
func (g *Group) yield(p plan) bool {
	quickest := slices.MaxFunc(p.pledgers, func(a, b hello) int { return cmp.Compare(a.Applied.Index, b.Applied.Index) })
	last := g.entries.lastID()
	if p.from != nil || quickest.Format < appliedBreaksTies || quickest.Applied.Index < g.Applied()+leastLead ||
		epochOf(quickest.Last.Term) != epochOf(last.Term) || quickest.Last.Index >= last.Index {
		return false
	}
	if term, err := g.entries.Term(quickest.Last.Index); err != nil || term != quickest.Last.Term {
		return false // Its log is not the beginning of this one.
	}
	entries, err := g.entries.Entries(quickest.Last.Index+1, last.Index+1, maxTailBytes)
	must(err)
	t := &tail{Run: quickest.Run, After: quickest.Last}
	for _, e := range entries {
		t.Entries = append(t.Entries, marshal(e))
	}
	_, err = call(g.ctx, g.cfg.Client, tailMethod, quickest.Addr, t)
	return err == nil
}

// serveTail starts another run on the longer log, since a waiting run's log must not change.
// It ignores a tail for an earlier run. The founder's next probe will show what has become of that.
func (g *Group) serveTail(_ context.Context, t *tail) (*rpc.Empty, error) {
	entries := make([]*pb.Entry, len(t.Entries))
	last := t.After
	for i, encoded := range t.Entries {
		entries[i] = new(pb.Entry)
		if proto.Unmarshal(encoded, entries[i]) != nil || entries[i].GetIndex() != last.Index+1 ||
			entries[i].GetTerm() < last.Term || epochOf(entries[i].GetTerm()) != epochOf(last.Term) {
			return nil, rpc.Errorf(rpc.Invalid, "entry %d of the tail does not follow the log", i)
		}
		last = idOf(entries[i])
	}
	g.life.Lock()
	defer g.life.Unlock()
	old := g.current.Load()
	if old.id != t.Run {
		return &rpc.Empty{}, nil
	}
	if old.replica.Load() != nil || g.entries.lastID() != t.After || g.ctx.Err() != nil || g.cfg.Stalled() != nil {
		return nil, rpc.Errorf(rpc.Conflict, "node %s can't take the tail", g.cfg.Self.Name)
	}
	g.entries.append(entries)
	next := g.newRun()
	next.started = old.started // The wait for absent nodes does not begin again.
	g.current.Store(next)
	g.role.fire()
	return &rpc.Empty{}, nil
}
