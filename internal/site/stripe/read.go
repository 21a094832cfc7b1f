package stripe

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// reconstructedAtOnce bounds the pieces of one node that a read reconstructs at once.
const reconstructedAtOnce = 8

// Read is a request for frames of one pack, and its outcome.
type Read struct {
	Pack *packtable.Pack
	// Frames ascend, and do not overlap.
	Frames []pack.Range
	// Contents has each frame's contents, or nil where Err says why not.
	Contents [][]byte
	Err      error
}

type withoutParityKey struct{}

// WithoutParity returns a context in which ReadFrames asks only for the frames' own bytes, however bad their shards
// are said to be. That costs next to nothing while they are gone, whereas a search through the other shards reads them all.
func WithoutParity(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutParityKey{}, true)
}

func usesParity(ctx context.Context) bool { return ctx.Value(withoutParityKey{}) == nil }

// ReadFrames completes reads. While all is well it makes one call to each node
// concerned, and moves only the frames' own bytes. They are valid until loan ends.
func (s *Stripes) ReadFrames(ctx context.Context, loan *buffer.Loan, reads []*Read) {
	v := s.roster.View()
	type place struct{ read, shard int }
	pieces, places := map[uint64][]piece{}, map[uint64][]place{}
	for i, r := range reads {
		code := r.Pack.Code()
		ranges := make([][]pack.Range, code.Data)
		for _, frame := range r.Frames {
			for shard, part := range code.Locate(frame) {
				ranges[shard] = append(ranges[shard], part)
			}
		}
		for shard := range ranges {
			if len(ranges[shard]) > 0 {
				source, node := s.source(v, r.Pack, shard)
				if !usesParity(ctx) {
					source, node = shard, r.Pack.Shards[shard].Node
				}
				pieces[node] = append(pieces[node], piece{pack: r.Pack, shard: source, ranges: ranges[shard]})
				places[node] = append(places[node], place{i, shard})
			}
		}
	}
	shards := make([][pack.MaxData][]byte, len(reads))
	var nodes sync.WaitGroup
	for node := range pieces {
		nodes.Go(func() {
			for i, data := range s.readPieces(ctx, loan, v, v.Node(node), pieces[node]) {
				shards[places[node][i].read][places[node][i].shard] = data
			}
		})
	}
	nodes.Wait()
	for i, r := range reads {
		switch {
		case s.openFrames(r, shards[i][:]):
		case usesParity(ctx):
			s.readThoroughly(ctx, r)
		default:
			r.Err = rpc.Errorf(rpc.Unavailable, "a shard of pack %s can't be read", r.Pack.ID)
		}
	}
}

// How willingly a shard is read, from most to least.
const (
	local = iota
	prompt
	slow
	lastResort // bad, or on a node that seems to be down
	nowhere
)

func (s *Stripes) rank(v *roster.View, shard packtable.Shard) int {
	switch n := v.Node(shard.Node); {
	case n == nil:
		return nowhere
	case !n.Up || shard.Bad:
		return lastResort
	case s.slowReaders.Has(n.ID):
		return slow
	case n.ID == v.Self && !n.HasSpindles(): // If each node read its own copy, every spindle would seek for the same bytes.
		return local
	}
	return prompt
}

// ranked returns the pack's shards that are anywhere, the best to read first.
func (s *Stripes) ranked(v *roster.View, p *packtable.Pack) (order []int) {
	ranks := make([]int, len(p.Shards))
	for i, shard := range p.Shards {
		if ranks[i] = s.rank(v, shard); ranks[i] != nowhere {
			order = append(order, i)
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	return order
}

// source chooses the shard to read for a data shard's bytes, and its node. The
// node is zero if reconstructing them is the better way.
func (s *Stripes) source(v *roster.View, p *packtable.Pack, shard int) (int, uint64) {
	data := p.Code().Data
	if data > 1 && s.rank(v, p.Shards[shard]) <= prompt {
		return shard, p.Shards[shard].Node
	}
	order := s.ranked(v, p)
	switch {
	case len(order) < data:
	case data == 1:
		return order[0], p.Shards[order[0]].Node
	case s.rank(v, p.Shards[shard]) == slow && s.rank(v, p.Shards[order[data-1]]) >= slow:
		return shard, p.Shards[shard].Node // The others are no quicker.
	}
	return shard, 0
}

// readPieces returns the bytes of each piece, or nil for one that can't be had.
// It asks n, unless that is nil, and reconstructs what n doesn't give in time.
func (s *Stripes) readPieces(ctx context.Context, loan *buffer.Loan, v *roster.View, n *roster.Node, pieces []piece) [][]byte {
	fromParity := func(ctx context.Context, found [][]byte) ([][]byte, error) {
		var g errgroup.Group
		g.SetLimit(reconstructedAtOnce)
		for i, p := range pieces {
			if found[i] == nil && usesParity(ctx) {
				g.Go(func() (err error) { found[i], err = s.reconstruct(ctx, v, p); return err })
			}
		}
		return found, g.Wait()
	}
	around := func(ctx context.Context) ([][]byte, error) { return fromParity(ctx, make([][]byte, len(pieces))) }
	if n == nil || !n.Up && !usesParity(ctx) {
		found, _ := around(ctx)
		return found
	}
	found, _ := roster.Hedge(ctx, &s.slowReaders, n.ID, func(ctx context.Context) ([][]byte, error) {
		found := make([][]byte, len(pieces))
		for i, f := range s.fetch(ctx, loan, n, pieces...) {
			if f.good() {
				found[i] = f.data
			}
		}
		return fromParity(ctx, found)
	}, around)
	return found
}

// reconstruct computes a piece from the same ranges of the other shards.
func (s *Stripes) reconstruct(ctx context.Context, v *roster.View, p piece) ([]byte, error) {
	others := slices.DeleteFunc(s.ranked(v, p.pack), func(i int) bool { return i == p.shard })
	shards, err := s.gather(ctx, nil, v, p.pack, p.ranges, others, roster.Patience)
	if err == nil {
		err = p.pack.Code().Reconstruct(shards, p.shard)
	}
	if err != nil {
		return nil, err
	}
	return shards[p.shard], nil
}

// gather reads ranges of as many shards as the pack has data shards. It tries
// them in order, and asks one more whenever one fails or is slow.
func (s *Stripes) gather(ctx context.Context, loan *buffer.Loan, v *roster.View, p *packtable.Pack, ranges []pack.Range, order []int, patience time.Duration) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		shard int
		fetched
	}
	results, waiting := make(chan result, len(order)), map[int]time.Time{}
	ask := func() {
		if len(order) > 0 {
			i := order[0]
			order, waiting[i] = order[1:], time.Now()
			go func() {
				results <- result{i, s.fetch(ctx, loan, v.Node(p.Shards[i].Node), piece{pack: p, shard: i, ranges: ranges})[0]}
			}()
		}
	}
	need, shards := p.Code().Data, make([][]byte, len(p.Shards))
	for range need {
		ask()
	}
	impatience := time.NewTicker(patience)
	defer impatience.Stop()
	var failure error
	for need > 0 {
		if len(waiting)+len(order) < need {
			return nil, errors.Join(rpc.Errorf(rpc.Unavailable, "too few shards of pack %s can be read", p.ID), failure)
		}
		select {
		case <-impatience.C:
			for range need {
				ask()
			}
		case r := <-results:
			delete(waiting, r.shard)
			if r.good() {
				shards[r.shard] = r.data
				need--
			} else {
				failure = cmp.Or(failure, r.err)
				ask()
			}
		}
	}
	for i, asked := range waiting {
		if time.Since(asked) > patience {
			s.slowReaders.Mark(p.Shards[i].Node)
		}
	}
	return shards, nil
}

// openFrames cuts the frames out of the bytes read from each data shard, and
// reports whether all of them opened.
func (s *Stripes) openFrames(r *Read, shards [][]byte) bool {
	cipher, code := s.Cipher(r.Pack.ID), r.Pack.Code()
	r.Contents = make([][]byte, len(r.Frames))
	all := true
	for i, frame := range r.Frames {
		var sealed []byte
		for shard, part := range code.Locate(frame) {
			if shards[shard] == nil {
				continue
			}
			if cut := shards[shard][:part.Length:part.Length]; sealed == nil {
				sealed = cut
			} else {
				sealed = append(sealed, cut...)
			}
			shards[shard] = shards[shard][part.Length:]
		}
		var err error
		r.Contents[i], err = cipher.Open(sealed, frame.Offset)
		all = all && err == nil
	}
	return all
}

// readThoroughly finds the frames that are still missing in all that is left of the pack.
func (s *Stripes) readThoroughly(ctx context.Context, r *Read) {
	whole, err := s.readRemains(ctx, r.Pack)
	if whole == nil {
		r.Err = err
		return
	}
	cipher := s.Cipher(r.Pack.ID)
	for i, frame := range r.Frames {
		if r.Contents[i] != nil {
			continue
		}
		var failure error
		if r.Contents[i], failure = cipher.Open(slices.Clone(whole[frame.Offset:frame.End()]), frame.Offset); failure != nil {
			r.Err = cmp.Or(err, failure)
		}
	}
}
