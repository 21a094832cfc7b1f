package stripe

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// A node is asked about inspectBatch shards at a time, and may take inspectLimit over those: many commits may share its disks.
const inspectBatch, inspectLimit = 4096, 10 * time.Minute

// Inspect returns nil once enough nodes have checked the frames, or their parity, on their own disks
// that any one more may be lost. It passes over a pack that is known to have no spare. The table
// has the faults that were found when it returns. What the nodes have checked after since, they need not check again.
func (s *Stripes) Inspect(ctx context.Context, reads []*Read, since keeper.Moment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := s.roster.View()
	// lacking is how many more good shards each read needs.
	lacking, inspections := make([]int, len(reads)), map[uint64]*inspection{}
	for i, r := range reads {
		if v.Spares(r.Pack) < 1 {
			continue
		}
		code := r.Pack.Code()
		want := keeper.Want{Size: code.ShardSize(), Ranges: []pack.Range{cover(code, r.Frames)}}
		lacking[i] = code.Data + 1
		for j, held := range r.Pack.Shards {
			if s.rank(v, held) < lastResort {
				in := cmp.Or(inspections[held.Node], &inspection{node: v.Node(held.Node)})
				want.Name, inspections[held.Node] = r.Pack.Name(j), in
				in.wants, in.reads = append(in.wants, want), append(in.reads, i)
			}
		}
	}
	ended := make(chan *inspection, len(inspections))
	for _, in := range inspections {
		go func() { in.err = s.inspectAt(ctx, in, since); ended <- in }()
	}
	unproven := func() int { return slices.IndexFunc(lacking, func(n int) bool { return n > 0 }) }
	var failure error
	var impatience <-chan time.Time
	for range inspections {
		select {
		case <-impatience:
			return nil
		case in := <-ended:
			failure = cmp.Or(failure, in.err)
			for j, good := range in.good {
				if good {
					lacking[in.reads[j]]--
				}
			}
		}
		if impatience == nil && unproven() < 0 {
			impatience = time.After(roster.Patience)
		}
	}
	if i := unproven(); i >= 0 {
		return rpc.Errorf(rpc.Busy, "pack %s could not be shown to have a spare: %v", reads[i].Pack.ID, cmp.Or[any](failure, "shards are gone or rotten"))
	}
	return nil
}

// inspection is one node's part of an Inspect.
type inspection struct {
	node  *roster.Node
	wants []keeper.Want
	// reads has the read that each want is for, and good the answers so far.
	reads []int
	good  []bool
	err   error
}

func (s *Stripes) inspectAt(ctx context.Context, in *inspection, since keeper.Moment) error {
	for wants := range slices.Chunk(in.wants, inspectBatch) {
		bound, cancel := in.node.BindFor(ctx, inspectLimit)
		good, err := keeper.Inspect.Call(bound, s.client, in.node.Addr, &keeper.ReadRequest{Node: in.node.ID, Wants: wants, Within: time.Since(since.Time), After: since.Position})
		cancel()
		if err != nil {
			if ctx.Err() == nil {
				s.roster.PollNow(in.node.ID)
			}
			return err
		} else if len(*good) != len(wants) {
			return rpc.Errorf(rpc.Internal, "node %s did not answer for each shard", in.node.Name)
		}
		in.good = append(in.good, *good...)
	}
	return nil
}

// cover returns the one range of each shard that it takes to read or to reconstruct the frames.
func cover(code pack.Code, frames []pack.Range) pack.Range {
	from, to := code.ShardSize(), uint32(0)
	for _, frame := range frames {
		for _, part := range code.Locate(frame) {
			from, to = min(from, part.Offset), max(to, part.End())
		}
	}
	return pack.Range{Offset: from, Length: to - from}
}
