package verify

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// depth is how closely a walk looks at the chunks that it comes to.
type depth uint8

const (
	lookUp   depth = iota // ask whether they are stored
	readWeak              // and read those that may be out of reach
	readAll               // read them all
	depths
)

// session is what a node remembers between the orders of one inspection. Losing it costs only time.
type session struct {
	id   uint64
	memo *treewalk.Memo
	// pacer is nil for urgent work.
	pacer *pace.Pacer
}

type walkOrder struct {
	Session uint64
	Depth   depth
	Pass    treewalk.Pass
	// Urgent work does not give way, since the site may be listing what it can't restore.
	Urgent bool
	// At is a position that the node must have applied before it begins.
	At    consensus.Position
	Trees []chunk.Name
}

type walkResult struct {
	// Broken has the trees that are not whole, and names their files.
	Broken map[chunk.Name]casualties
	// Read is the bytes that the walk read.
	Read uint64
	// Absent says that something was missing that no pack even claims to hold.
	Absent bool
}

var (
	doWalk   = rpc.Method[walkOrder, walkResult]{Path: "/verify/walk", Allow: rpc.SiteNodes}
	doForget = rpc.Method[uint64, rpc.Empty]{Path: "/verify/forget", Allow: rpc.SiteNodes}
)

// walkAll has the nodes that may be given work walk the trees, each as the order says.
func (v *Verifier) walkAll(ctx context.Context, roots []treewalk.Root, order walkOrder) (*walkResult, error) {
	total, live := &walkResult{Broken: map[chunk.Name]casualties{}}, v.Group.Current()
	if len(live) == 0 {
		return total, rpc.Errorf(rpc.Unavailable, "no node is up")
	}
	var mu sync.Mutex
	return total, treewalk.Spread(ctx, live, treewalk.Batches(roots, len(live)), func(ctx context.Context, m consensus.Member, batch []treewalk.Root) error {
		o := order
		o.At, o.Trees = v.Group.Applied(), treewalk.Trees(batch)
		r, err := consensus.CallMember(ctx, v.Group, v.Client, m, doWalk, &o)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		total.Read, total.Absent = total.Read+r.Read, total.Absent || r.Absent
		for tree, files := range r.Broken {
			if len(total.Broken) >= mostNamed {
				files = casualties{More: true}
			}
			total.Broken[tree] = files
		}
		return nil
	})
}

// forgetAll frees a session's memory. One that it misses goes when the next begins.
func (v *Verifier) forgetAll(ctx context.Context, id uint64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	var all sync.WaitGroup
	for _, m := range v.Group.Live() {
		all.Go(func() { _, _ = consensus.CallMember(ctx, v.Group, v.Client, m, doForget, &id) })
	}
	all.Wait()
}

func (v *Verifier) forget(_ context.Context, id *uint64) (*rpc.Empty, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for i, s := range v.sessions {
		if s != nil && s.id == *id {
			v.sessions[i] = nil
		}
	}
	return nil, nil
}

func (v *Verifier) sessionOf(o *walkOrder) *session {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s := v.sessions[o.Depth]; s == nil || s.id != o.Session {
		v.sessions[o.Depth] = &session{id: o.Session, memo: treewalk.NewMemo()}
		if !o.Urgent { // Only an operator's check is not urgent, and that operator waits.
			v.sessions[o.Depth].pacer = pace.NewPacer(v.Store.Activity.Busy)
			v.sessions[o.Depth].pacer.Hurry()
		}
	}
	return v.sessions[o.Depth]
}

// task is one order under way.
type task struct {
	*Verifier
	*session
	depth  depth
	result walkResult
}

// walk reads past the cache of nodes, which proves nothing.
func (v *Verifier) walk(ctx context.Context, o *walkOrder) (*walkResult, error) {
	if o.Depth >= depths {
		return nil, rpc.Errorf(rpc.Invalid, "unknown depth %d", o.Depth)
	}
	if err := v.Group.Wait(ctx, o.At); err != nil {
		return nil, err
	}
	t := &task{Verifier: v, session: v.sessionOf(o), depth: o.Depth, result: walkResult{Broken: map[chunk.Name]casualties{}}}
	if !o.Urgent {
		ctx = keeper.InBackground(ctx)
	}
	w := &treewalk.Walker{Source: v.Store.Conclusive.FreshNodes(), Memo: t.memo, Pass: o.Pass, Visit: t.missing, Pacer: t.pacer}
	broken, err := w.Broken(ctx, o.Trees)
	if err != nil {
		return nil, err
	}
	for tree := range broken {
		if t.result.Broken[tree], err = casualtiesOf(ctx, w, tree); err != nil {
			return nil, err
		}
	}
	t.result.Read += w.Read
	return &t.result, nil
}
