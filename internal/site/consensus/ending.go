package consensus

import (
	"context"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/rpc"
)

// maxEndings bounds what a node remembers. To forget one is always safe.
const maxEndings = 16

// ending says where the log of a run stood when that ended. The run has acknowledged
// nothing later, whatever its disk now says.
//
// Only one process ever holds an ending, and only in memory. So it cannot go back in time,
// and two cold starts that both rely on it have that process in common.
type ending struct {
	Run  uint64
	Last entryID
}

// endings are those of this node's own runs, and those that stopping nodes have handed to it.
type endings struct {
	mu   sync.Mutex
	held []ending
}

func (e *endings) add(news ending) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.held = append(e.held[max(0, len(e.held)+1-maxEndings):], news)
}

func (e *endings) all() []ending {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.held)
}

// take removes the ending of a run, and returns it.
func (e *endings) take(run uint64) (taken ending, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if i := slices.IndexFunc(e.held, func(held ending) bool { return held.Run == run }); i >= 0 {
		taken, ok = e.held[i], true
		e.held = slices.Delete(e.held, i, i+1)
	}
	return taken, ok
}

var leaveMethod = rpc.Method[ending, rpc.Empty]{Path: "/consensus/leave", Allow: rpc.SiteNodes, MaxBytes: 1 << 10}

func (g *Group) serveLeave(_ context.Context, e *ending) (*rpc.Empty, error) {
	g.endings.add(*e)
	return &rpc.Empty{}, nil
}

// Leave is Stop, after which it tells another voter where this node's log ends.
// The site can then restart with this node, even while a further voter is down.
func (g *Group) Leave(ctx context.Context) {
	r := g.replica()
	recipient, ok := g.recipient()
	g.Stop()
	if r == nil || !ok {
		return
	}
	if e, ended := g.endings.take(r.id); ended {
		_, _ = leaveMethod.Call(ctx, g.cfg.Client, recipient.Addr, &e) // It may have arrived even so, and no other node may get it.
	}
}

// recipient returns a voter that answers, and the leader if that is another node.
func (g *Group) recipient() (Member, bool) {
	answers := func(m Member) bool {
		h, up := g.peers.at(m.Addr)
		return m.Voter && up && h.Name == m.Name && m.Name != g.cfg.Self.Name
	}
	if leader, ok := g.Leader(); ok && answers(leader) {
		return leader, true
	}
	return g.membership().find(answers)
}
