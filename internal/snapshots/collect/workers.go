package collect

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// copies is how many nodes hold each mark, so that the marks outlast any one of them.
	copies = 2
	// nobody fills the place of an owner where a site has too few.
	nobody = consensus.MaxMembers
	// indexPatience is how long a collection waits for every partition of the index to be whole somewhere.
	indexPatience = 15 * time.Second
)

// worker is a node's session.
type worker struct {
	Member consensus.Member
	Token  uint64
	// Lost says that marks have been made without it. It never works on this collection again.
	Lost bool
}

// workerSet is the nodes that share one collection.
type workerSet struct {
	Workers []worker
	// Owners has, for each partition of the index, the places in Workers of those that hold
	// its marks. They hold the partition too, and so can weigh it without a call.
	Owners []uint8
}

func (t *workerSet) ownersOf(p int) []uint8 {
	owners := t.Owners[p*copies : (p+1)*copies]
	if i := slices.Index(owners, nobody); i >= 0 {
		return owners[:i]
	}
	return owners
}

// shares returns for each worker the partitions that it is to weigh. It reports whether each has a worker left.
func (t *workerSet) shares() (shares []partition.Set, complete bool) {
	shares = make([]partition.Set, len(t.Workers))
	for p := range partition.Count {
		left := slices.DeleteFunc(slices.Clone(t.ownersOf(p)), func(owner uint8) bool { return t.Workers[owner].Lost })
		if len(left) == 0 {
			return nil, false
		}
		shares[left[p%len(left)]].Add(p)
	}
	return shares, true
}

func (t *workerSet) active() []worker {
	return slices.DeleteFunc(slices.Clone(t.Workers), func(w worker) bool { return w.Lost })
}

// learnLosses takes on what another account of the same set, if there is one, has lost.
func (t *workerSet) learnLosses(other *workerSet) {
	for i := 0; other != nil && i < min(len(t.Workers), len(other.Workers)); i++ {
		t.Workers[i].Lost = t.Workers[i].Lost || other.Workers[i].Lost
	}
}

// newWorkerSet spreads the partitions evenly over the nodes that have them whole. It
// returns the most that one node got, or zero if a partition is whole at none.
func newWorkerSet(nodes []*roster.Node) (t workerSet, most int) {
	loads := make([]int, len(nodes))
	for _, n := range nodes {
		t.Workers = append(t.Workers, worker{Member: n.Member})
	}
	for p := range partition.Count {
		var holders []uint8
		for i, n := range nodes {
			if n.Report.Whole.Has(p) {
				holders = append(holders, uint8(i))
			}
		}
		if len(holders) == 0 {
			return workerSet{}, 0
		}
		slices.SortStableFunc(holders, func(a, b uint8) int { return cmp.Compare(loads[a], loads[b]) })
		holders = holders[:min(len(holders), copies)]
		for _, i := range holders {
			loads[i]++
		}
		t.Owners = append(append(t.Owners, holders...), slices.Repeat([]uint8{nobody}, copies-len(holders))...)
	}
	return t, slices.Max(loads)
}

// coordinator is the leader's handle on the workers.
type coordinator struct {
	*Collector
	// lostNames is what the last weighing has counted.
	lostNames lostNames
	workerSet
}

// openSessions opens a new session on each node that is able.
func (c *Collector) openSessions(ctx context.Context) (*coordinator, error) {
	k := &coordinator{Collector: c}
	var most int
	for began := time.Now(); ; {
		able := c.able(ctx)
		k.workerSet, most = newWorkerSet(c.Store.Roster.Refresh(ctx).Where(func(n *roster.Node) bool {
			return n.Up && slices.ContainsFunc(able, func(m consensus.Member) bool { return m.ID == n.ID })
		}))
		if most > 0 {
			break
		}
		if time.Since(began) > indexPatience || !wait.Sleep(ctx, tick) {
			return nil, rpc.Errorf(rpc.Unavailable, "the nodes that are up lack part of the site's index")
		}
	}
	shape := shapeFor(c.Store.Table.Summary().Chunks, most, rand.Uint64())
	var g errgroup.Group
	for i, w := range k.Workers {
		g.Go(func() error {
			token, err := consensus.CallMember(ctx, c.Group, c.Client, w.Member, doOpen, &shape)
			if err == nil {
				k.Workers[i].Token = *token
			}
			return err
		})
	}
	return k, g.Wait()
}

// takeOver returns the coordinator of an unfinished collection, less the nodes that have
// stopped, lag or are cut off, or nil if there is none or its marks are no longer complete.
//
// A node that has walked, or noted progress, without some worker knows that worker
// to be lost. So whatever is taken over comes with the losses that it depends on.
func (c *Collector) takeOver(ctx context.Context) *coordinator {
	live := c.Group.Live()
	found := make([]*takeover, len(live))
	var all sync.WaitGroup
	for i, m := range live {
		all.Go(func() { found[i], _ = consensus.CallMember(ctx, c.Group, c.Client, m, doTakeOver, nil) }) // It is then lost.
	}
	all.Wait()
	first := slices.IndexFunc(found, func(t *takeover) bool { return t != nil && t.WorkerSet != nil })
	if first < 0 {
		return nil
	}
	k := &coordinator{Collector: c, workerSet: workerSet{Workers: slices.Clone(found[first].WorkerSet.Workers), Owners: found[first].WorkerSet.Owners}}
	for i := range k.Workers {
		w := &k.Workers[i]
		at := slices.IndexFunc(live, func(m consensus.Member) bool { return m.ID == w.Member.ID })
		if at < 0 || found[at] == nil || found[at].Token == 0 || found[at].Salt != found[first].Salt {
			w.Lost = true
			continue
		}
		w.Member, w.Token = live[at], found[at].Token
		k.learnLosses(found[at].WorkerSet)
	}
	var members []consensus.Member
	for _, w := range k.active() {
		members = append(members, w.Member)
	}
	outside := c.outsiders(ctx, members)
	for i, w := range k.Workers {
		k.Workers[i].Lost = w.Lost || outside[w.Member.ID]
	}
	for i, w := range k.Workers {
		k.Workers[i].Lost = w.Lost || k.leavesBehind(w)
	}
	if _, complete := k.shares(); !complete {
		return nil
	}
	return k
}

// closeSessions frees the sessions' memory. One that it misses goes when the next is opened.
func (k *coordinator) closeSessions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var all sync.WaitGroup
	for _, w := range k.Workers {
		all.Go(func() { _, _ = consensus.CallMember(ctx, k.Group, k.Client, w.Member, doClose, &w.Token) })
	}
	all.Wait()
}

// send gives one worker an order.
func send[Order, Result any](ctx context.Context, k *coordinator, w worker, m rpc.Method[envelope[Order], Result], order Order) (*Result, error) {
	lags := func() bool { return k.leavesBehind(w) }
	return callUnless(ctx, k.Collector, lags, w.Member, m, &envelope[Order]{w.Token, k.workerSet, k.Group.Applied(), order, k.operators.Load() > 0})
}
