package index

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// lookupBatch keeps each call well inside roster.Patience.
	lookupBatch = 8192
	// catchUpFor is how long a node holds a lookup while it indexes what it lacks.
	catchUpFor = 2 * time.Second
	// persistFor is how long a lookup waits for some node to be able to answer.
	persistFor = 15 * time.Second
)

var lookupMethod = rpc.Method[lookupRequest, lookupReply]{Path: "/index/lookup", Allow: rpc.SiteNodes}

// lookupRequest has names back to back as its bulk.
type lookupRequest struct {
	rpc.Bulk
	reach
}

// reach says which packs an answer must cover.
type reach struct {
	UpTo packtable.Number
	// Readable excuses the packs that were beyond parity when a node came to index them.
	Readable bool
}

type lookupReply struct{ rpc.Bulk }

// Lookup returns the locations of each name. They include every one in a pack
// up to upTo, unless that pack has been dropped, and then they include the packs
// that were added before the drop. With zero, any may be missing.
func (x *Index) Lookup(ctx context.Context, names []chunk.Name, upTo packtable.Number) ([][]Location, error) {
	return x.lookUp(ctx, names, reach{UpTo: upTo}, nil)
}

// LookupReadable is Lookup for one who does not wait for packs that are beyond parity. It may leave those out.
// If no node can give all of a name's locations, it returns some, provided that enough is set and accepts them.
func (x *Index) LookupReadable(ctx context.Context, names []chunk.Name, upTo packtable.Number, enough func([]Location) bool) ([][]Location, error) {
	return x.lookUp(ctx, names, reach{UpTo: upTo, Readable: true}, enough)
}

func (x *Index) lookUp(ctx context.Context, names []chunk.Name, far reach, enough func([]Location) bool) ([][]Location, error) {
	found := make([][]Location, len(names))
	order := make([]int, len(names))
	for i := range order {
		order[i] = i
	}
	if len(names) > lookupBatch { // Each batch then covers a narrow stretch of the index.
		slices.SortFunc(order, func(a, b int) int { return names[a].Compare(names[b]) })
	}
	var batches errgroup.Group
	batches.SetLimit(4)
	for batch := range slices.Chunk(order, lookupBatch) {
		batches.Go(func() error {
			asked := make([]chunk.Name, len(batch))
			for j, i := range batch {
				asked[j] = names[i]
			}
			part, err := x.persist(ctx, asked, far, enough)
			for j, locations := range part {
				found[batch[j]] = locations
			}
			return err
		})
	}
	return found, batches.Wait()
}

func (x *Index) persist(ctx context.Context, names []chunk.Name, far reach, enough func([]Location) bool) ([][]Location, error) {
	began := time.Now()
	for v := x.Roster.View(); ; v = x.Roster.Refresh(ctx) {
		found, err := x.route(ctx, x.preferred(v), names, far)
		if err != nil && enough != nil && far.UpTo > 0 {
			found, err = x.routeIncomplete(ctx, x.preferred(v), names, far, enough)
		}
		if err == nil || time.Since(began) > patience(v) || !wait.Sleep(ctx, max(time.Since(began)/4, time.Millisecond)) {
			return found, err
		}
	}
}

// patience returns how long a lookup is tried. That is short once as many nodes as hold a partition
// are down for longer than the others need to take it on, since only their return can complete it.
func patience(v *roster.View) time.Duration {
	down := v.Where(func(n *roster.Node) bool { return !n.Up && time.Since(n.Since) > briefAbsence+catchUpFor })
	if len(down) >= replicasOn(len(v.Nodes), v) {
		return catchUpFor
	}
	return persistFor
}

// routeIncomplete takes what any holder knows of each name, and asks for a complete answer only where that is not enough.
func (x *Index) routeIncomplete(ctx context.Context, nodes []*roster.Node, names []chunk.Name, far reach, enough func([]Location) bool) ([][]Location, error) {
	found, err := x.route(ctx, nodes, names, reach{})
	if err != nil {
		return nil, err
	}
	var rest []chunk.Name
	var places []int
	for i, copies := range found {
		if !enough(copies) {
			rest, places = append(rest, names[i]), append(places, i)
		}
	}
	complete, err := x.route(ctx, nodes, rest, far)
	for j, copies := range complete {
		found[places[j]] = copies
	}
	return found, err
}

// preferred returns the nodes to ask, best first: this one, then those after it.
func (x *Index) preferred(v *roster.View) []*roster.Node {
	self := max(slices.Index(v.Nodes, v.Node(v.Self)), 0)
	var quick, slow, down []*roster.Node
	for _, n := range slices.Concat(v.Nodes[self:], v.Nodes[:self]) {
		switch {
		case !n.Up:
			down = append(down, n)
		case x.laggards.Has(n.ID):
			slow = append(slow, n)
		default:
			quick = append(quick, n)
		}
	}
	return slices.Concat(quick, slow, down)
}

// route asks, for each name, the first of the nodes that has its partition.
func (x *Index) route(ctx context.Context, nodes []*roster.Node, names []chunk.Name, far reach) ([][]Location, error) {
	shares := make([][]int, len(nodes))
	for i := range names {
		p := partition.Of(&names[i])
		at := slices.IndexFunc(nodes, func(n *roster.Node) bool { return n.Report.Whole.Has(p) })
		if at < 0 && far.UpTo == 0 {
			at = slices.IndexFunc(nodes, func(n *roster.Node) bool { return n.Report.Held.Has(p) })
		}
		if at < 0 {
			return nil, rpc.Errorf(rpc.Unavailable, "no node that is up to date holds part %d of the site's index", p)
		}
		shares[at] = append(shares[at], i)
	}
	found := make([][]Location, len(names))
	var calls errgroup.Group
	for at, share := range shares {
		if len(share) == 0 {
			continue
		}
		calls.Go(func() error {
			// In order, each seek starts where the last one ended.
			slices.SortFunc(share, func(a, b int) int { return names[a].Compare(names[b]) })
			asked := make([]chunk.Name, len(share))
			for j, i := range share {
				asked[j] = names[i]
			}
			answers, err := roster.Hedge(ctx, &x.laggards, nodes[at].ID,
				func(ctx context.Context) ([][]Location, error) { return x.ask(ctx, nodes[at], asked, far) },
				func(ctx context.Context) ([][]Location, error) {
					return x.route(ctx, slices.Concat(nodes[:at], nodes[at+1:]), asked, far)
				})
			for j, locations := range answers {
				found[share[j]] = locations
			}
			return err
		})
	}
	return found, calls.Wait()
}

func (x *Index) ask(ctx context.Context, n *roster.Node, names []chunk.Name, far reach) ([][]Location, error) {
	ctx, cancel := n.Bind(ctx)
	defer cancel()
	bulk := make([]byte, 0, len(names)*chunk.NameSize)
	for i := range names {
		bulk = append(bulk, names[i][:]...)
	}
	reply, err := lookupMethod.Call(ctx, x.Client, n.Addr, &lookupRequest{Bulk: rpc.Bulk{Parts: [][]byte{bulk}}, reach: far})
	if err != nil {
		return nil, err
	}
	return parseAnswer(reply.Bytes(), len(names))
}

// answer serves a lookup, once this node has indexed as far as it asks.
func (x *Index) answer(ctx context.Context, req *lookupRequest) (*lookupReply, error) {
	names := req.Bytes()
	if len(names)%chunk.NameSize != 0 {
		return nil, rpc.Errorf(rpc.Invalid, "a lookup must hold whole names")
	}
	if err := x.await(ctx, req.UpTo, catchUpFor); err != nil {
		return nil, err
	}
	x.swap.RLock()
	defer x.swap.RUnlock()
	s, trusted, _ := x.current()
	if x.db == nil || !trusted || s.Cursor < req.UpTo {
		return nil, rpc.Errorf(rpc.Unavailable, "this node's index is not ready")
	}
	if req.UpTo > 0 && !req.Readable && len(s.Unread) > 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "the index lacks %d packs that can't be read", len(s.Unread))
	}
	usable := s.Held
	if req.UpTo > 0 {
		usable = s.Held.Minus(s.Filling)
	}
	for name := range slices.Chunk(names, chunk.NameSize) {
		if !usable.Has(partition.Of((*chunk.Name)(name))) {
			return nil, rpc.Errorf(rpc.Unavailable, "this node lacks that part of the index")
		}
	}
	answer, read, err := search(ctx, x.db, x.digests, x.pending.find(names), names)
	x.compactor.lookups.Add(read)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "read the index: %w", err)
	}
	return &lookupReply{rpc.Bulk{Parts: [][]byte{answer}}}, nil
}

// await waits for the node to index pack upTo, unless it is far behind.
func (x *Index) await(ctx context.Context, upTo packtable.Number, patience time.Duration) error {
	var impatience <-chan time.Time
	for {
		s, trusted, advanced := x.current()
		if s.Cursor >= upTo || !trusted || upTo-s.Cursor > 2*stepPacks {
			return nil
		}
		if impatience == nil {
			impatience = time.After(patience)
		}
		select {
		case <-advanced:
		case <-impatience:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
