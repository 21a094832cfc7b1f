package stripe

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// packPatience is roster.Patience for whole packs. No one waits for those, and
// they come many at a time, so asking another node sooner would only add to the queue.
const packPatience = 8 * roster.Patience

// ReadPack returns a whole pack, every frame of it authenticated. With ErrLost
// it returns what is left, with holes, for pack.Cipher.Salvage. The bytes are valid until loan ends.
func (s *Stripes) ReadPack(ctx context.Context, loan *buffer.Loan, p *packtable.Pack) ([]byte, error) {
	v, code := s.roster.View(), p.Code()
	var parts buffer.Loan
	defer parts.End()
	shards, err := s.gather(ctx, &parts, v, p, []pack.Range{{Length: code.ShardSize()}}, s.rankedForStretch(v, p), packPatience)
	if err == nil {
		if whole, ok := join(loan, code, shards); ok && s.Cipher(p.ID).Intact(whole) {
			return whole, nil
		}
	}
	return s.readRemains(ctx, p)
}

// join returns the data shards back to back, reconstructing those that are nil.
func join(loan *buffer.Loan, code pack.Code, shards [][]byte) ([]byte, bool) {
	data := make([]int, code.Data)
	for i := range data {
		data[i] = i
	}
	if code.Reconstruct(shards, data...) != nil {
		return nil, false
	}
	whole := loan.Get(code.Room(code.Width()))[:0]
	for _, part := range shards[:code.Data] {
		whole = append(whole, part...)
	}
	return whole[:code.Size], true
}

// EnoughRemains reports whether as many of a pack's shards may be there as it has data shards, however
// rotten they are. It reads next to nothing, and only of those that the table has as bad.
func (s *Stripes) EnoughRemains(ctx context.Context, p *packtable.Pack) bool {
	v, there := s.roster.View(), 0
	for i, held := range p.Shards {
		n := v.Node(held.Node)
		if n == nil {
			continue
		}
		if !held.Bad || !n.Up {
			there++
		} else if f := s.fetch(ctx, nil, n, piece{pack: p, shard: i, ranges: []pack.Range{{Length: 1}}})[0]; f.data != nil || f.err != nil {
			there++
		}
	}
	return there >= p.Code().Data
}

// readRemains reads every shard that is left and restores the pack page by page,
// so that rot in more shards than there are spares loses nothing unless it is in
// the same pages. If nodes are merely out of reach it may return no bytes at all.
func (s *Stripes) readRemains(ctx context.Context, p *packtable.Pack) ([]byte, error) {
	v, code := s.roster.View(), p.Code()
	order := s.ranked(v, p)
	away := slices.DeleteFunc(slices.Clone(order), func(i int) bool { return v.Node(p.Shards[i].Node).Up })
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if len(away) > 0 && len(order)-len(away) < code.Data {
		return nil, rpc.Errorf(rpc.Unavailable, "too many of the nodes that hold pack %s are down", p.ID)
	}
	remains := make([]fetched, len(p.Shards))
	var reads sync.WaitGroup
	for _, i := range order {
		reads.Go(func() {
			remains[i] = s.fetch(ctx, nil, v.Node(p.Shards[i].Node), piece{pack: p, shard: i, ranges: []pack.Range{{Length: code.ShardSize()}}})[0]
		})
	}
	reads.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}

	cipher := s.Cipher(p.ID)
	whole, intact := assemble(cipher, code, remains, func(right []byte) { s.reportWrong(ctx, p, remains, right) })
	if intact {
		return whole, nil
	}
	// The holders will report these too, but a backup could be confirmed on them first.
	s.markBad(ctx, p, func(i int) bool { return slices.Contains(order, i) && remains[i].err == nil && !remains[i].good() })
	unsure := s.mayBeClaimed(v, p)
	for i, f := range remains {
		unsure = cmp.Or(unsure, f.err)
		if id := p.Shards[i].Node; v.Node(id) == nil && s.isMember(id) {
			unsure = cmp.Or(unsure, fmt.Errorf("node %x has only just joined", id))
		}
	}
	if unsure != nil {
		return whole, rpc.Errorf(rpc.Unavailable, "too few shards of pack %s can be reached: %w", p.ID, unsure)
	}
	if wrongAtBirth(p, cipher, remains, whole) {
		s.markBad(ctx, p, func(i int) bool { return slices.Contains(order, i) })
	}
	return whole, fmt.Errorf("pack %s is %w", p.ID, ErrLost)
}

// leavingOut yields remains without each shard in turn. If so many pass their
// checks that two can be spared, it goes on to each pair.
func leavingOut(code pack.Code, remains []fetched) iter.Seq[[]fetched] {
	return func(yield func([]fetched) bool) {
		gaps := 1
		if countGood(remains) >= code.Data+pack.Spares {
			gaps = len(remains)
		}
		for gap := range gaps {
			for i := 0; i+gap < len(remains); i++ {
				without := slices.Clone(remains)
				without[i], without[i+gap] = fetched{}, fetched{}
				if remains[i].data != nil && !yield(without) {
					return
				}
			}
		}
	}
}

func countGood(remains []fetched) (n int) {
	for _, f := range remains {
		if f.data != nil && f.good() {
			n++
		}
	}
	return n
}

// wrongAtBirth reports whether a pack that doesn't open has enough shards that
// pass their checks. It was then damaged before they were summed, and no holder
// will ever report it. Something in it must open, or the fault may be in the key.
func wrongAtBirth(p *packtable.Pack, cipher *pack.Cipher, remains []fetched, whole []byte) bool {
	if countGood(remains) < p.Code().Data {
		return false
	}
	for range cipher.Salvage(whole) {
		return true
	}
	_, err := cipher.Open(slices.Clone(whole[p.Trailer:]), p.Trailer)
	return err == nil
}

// mayBeClaimed returns an error if a pack names a node that has left, whose shard may be
// on the disks of one that has yet to check them, or if the pack has changed since p was read.
func (s *Stripes) mayBeClaimed(v *roster.View, p *packtable.Pack) error {
	const firstReport = 10 * time.Second
	if slices.ContainsFunc(p.Shards, func(held packtable.Shard) bool { return held.Node != 0 && v.Node(held.Node) == nil }) {
		for _, m := range s.group.Members() {
			if n := v.Node(m.ID); n == nil || !n.Counts(0) && (n.Up || time.Since(n.Since) < firstReport) {
				return fmt.Errorf("node %s has yet to check its disks", m.Name)
			}
		}
	}
	var now *packtable.Pack
	s.group.Look(func(r kv.Reader) { now = packtable.ByID(r, p.ID) })
	if now != nil && now.Layout != p.Layout {
		return errors.New("its shards have just changed")
	}
	return nil
}

// isMember asks the group, which the roster follows a moment later.
func (s *Stripes) isMember(id uint64) bool {
	for _, m := range s.group.Members() {
		if m.ID == id {
			return true
		}
	}
	return false
}

// reportWrong tells the table of the shards that differ from the pack.
func (s *Stripes) reportWrong(ctx context.Context, p *packtable.Pack, remains []fetched, whole []byte) {
	right := p.Code().Encode(slices.Clone(whole), len(p.Shards))
	s.markBad(ctx, p, func(i int) bool { return remains[i].data != nil && !bytes.Equal(remains[i].data, right[i]) })
}

// markBad enters in the table those of the pack's shards that are newly found bad.
func (s *Stripes) markBad(ctx context.Context, p *packtable.Pack, bad func(shard int) bool) {
	var files []shard.Name
	for i, held := range p.Shards {
		if !held.Bad && bad(i) {
			files = append(files, p.Name(i))
		}
	}
	if len(files) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, _ = packtable.MarkBad.Propose(ctx, s.group, &files) // The next read would find them again.
}
