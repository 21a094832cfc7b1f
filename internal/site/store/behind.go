package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// A node may take moveLimit to move the shards that one backup reuses. If the others leave a spare,
// the last gets as long again as they took, or movePatience, to move any.
const moveLimit, movePatience = 24 * time.Hour, 3 * time.Second

// DataFolders knows of the shards that nodes stored before they had disks, and that have yet to move there.
type DataFolders struct {
	group  *consensus.Group
	client *rpc.Client
	roster *roster.Roster
	disks  *shard.Registry
}

func hasLeftBehind(n *roster.Node) bool { return n.Up && n.Report.LeftBehind > 0 }

// Matter reports whether the site is meant to come back from its disks, and has such shards.
func (f *DataFolders) Matter(ctx context.Context) bool {
	v := f.roster.View()
	some := func(noDisk bool) bool {
		return slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return n.Up && n.Report.Counted && n.Report.NoDisk == noDisk })
	}
	if some(true) && (some(false) || f.disks.WasGivenDisk()) { // The rest may have been given theirs since their last reports.
		v = f.roster.Refresh(ctx)
	}
	return slices.ContainsFunc(v.Nodes, hasLeftBehind) && statecopy.RestsOnDisks(v)
}

// Leave has the shards of some packs, and of their bases, moved to the disks. It fails if a pack then needs the data folders,
// or if several nodes have failed and so left it no spare.
// As in settling, a node that is down, very slow or has no room counts as one of those whose disks may be missing.
// It also returns the shards that their nodes had no room for.
func (f *DataFolders) Leave(ctx context.Context, numbers []packtable.Number) (left []shard.Name, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v, began, packs := f.roster.View(), time.Now(), f.withBases(numbers)
	asked := v.Where(hasLeftBehind)
	// spares is how many shards of each pack are on disks, beyond those that it needs.
	spares := make([]int, len(packs))
	for i, p := range packs {
		spares[i] = -p.Code().Data
		for _, s := range p.Shards {
			if n := v.Node(s.Node); !s.Bad && n != nil && n.Up && !n.Report.NoDisk && !hasLeftBehind(n) {
				spares[i]++
			}
		}
	}
	answers := make(chan leftAnswer, len(asked))
	for _, n := range asked {
		go func() { answers <- f.ask(ctx, n, packs, true) }()
	}
	// A pack that was short of shards on disks anyway, as with nodes down, is not for this to judge.
	stuck, failed := make([]*roster.Node, len(packs)), make([]int, len(packs))
	var failure error
	for len(asked) > 0 {
		var impatience <-chan time.Time
		if len(asked) == 1 && !slices.ContainsFunc(spares, func(n int) bool { return n < 1 }) {
			impatience = time.After(max(movePatience, time.Since(began)))
		}
		select {
		case <-impatience:
			last := f.roster.View().Node(asked[0].ID)
			if last == nil || !last.Up || last.Report.LeftBehind >= asked[0].Report.LeftBehind {
				return left, nil
			}
			asked[0], began = last, time.Now()
		case a := <-answers:
			asked = slices.DeleteFunc(asked, func(n *roster.Node) bool { return n.ID == a.node.ID })
			failure = cmp.Or(failure, a.err)
			for j, i := range a.packs {
				if a.err == nil && a.left[j] {
					left = append(left, a.shards[j].Name)
				}
				if a.err != nil || a.left[j] {
					stuck[i], failed[i] = a.node, failed[i]+1
				} else {
					spares[i]++
				}
			}
		}
	}
	for i, n := range stuck {
		switch {
		case n == nil || spares[i] >= min(failed[i]-1, 1):
		case failure != nil:
			return left, rpc.Errorf(rpc.Busy, "old data could not be moved from the data folders to the disks: %v", failure)
		case n.Report.Space.Failure != "":
			return left, rpc.Errorf(rpc.NodesDown, "the write reuses data that is still in the data folders, and no disk of %s works: %s",
				n.Name, n.Report.Space.Failure)
		default:
			return left, rpc.Errorf(rpc.Full,
				"the write reuses data that is still in the data folders, and the disks of %s have no room for it; add a disk", n.Name)
		}
	}
	return left, nil
}

func (f *DataFolders) withBases(numbers []packtable.Number) (packs []*packtable.Pack) {
	f.group.Look(func(r kv.Reader) { packs = packtable.WithBases(r, numbers) })
	return packs
}

// Crowding returns those of some packs that lie in the data folders of nodes whose disks are too small for their live shards. To copy
// them would fill those disks, which matters only if the site is then full. live is the share of all shards that is no garbage.
func (f *DataFolders) Crowding(ctx context.Context, numbers []packtable.Number, live float64) (map[packtable.Number]bool, error) {
	v := f.roster.View()
	small := v.Where(func(n *roster.Node) bool {
		space := n.Report.Space
		return hasLeftBehind(n) && n.ReportsRoom() && float64(space.Used)*live > 0.9*float64(space.Used-n.Report.LeftBehind+space.Free)
	})
	if len(small) == 0 || stripe.RoomFor(v, PackSize, true).SufficesWithout(small) {
		return nil, nil
	}
	packs, crowding := f.withBases(numbers), map[packtable.Number]bool{}
	for _, n := range small {
		a := f.ask(ctx, n, packs, false)
		if a.err != nil {
			return nil, a.err
		}
		for j, i := range a.packs {
			crowding[packs[i].Number] = crowding[packs[i].Number] || a.left[j]
		}
	}
	return crowding, nil
}

// leftAnswer says which packs a node has shards of, by their places, and whether each shard is in its data folder.
type leftAnswer struct {
	node   *roster.Node
	packs  []int
	shards []shard.Held
	left   []bool
	err    error
}

func (f *DataFolders) ask(ctx context.Context, n *roster.Node, packs []*packtable.Pack, move bool) leftAnswer {
	a, req := leftAnswer{node: n}, &keeper.LeftRequest{Node: n.ID, Move: move}
	for i, p := range packs {
		for j, s := range p.Shards {
			if s.Node == n.ID && !s.Bad {
				a.packs, req.Shards = append(a.packs, i), append(req.Shards, shard.Held{Name: p.Name(j), Size: p.Code().ShardSize()})
			}
		}
	}
	if a.shards = req.Shards; len(a.packs) == 0 {
		return a
	}
	ctx, cancel := n.BindFor(ctx, moveLimit)
	defer cancel()
	if left, err := keeper.LeftBehind.Call(ctx, f.client, n.Addr, req); err != nil {
		a.err = err
	} else if a.left = *left; len(a.left) != len(a.packs) {
		a.err = rpc.Errorf(rpc.Internal, "node %s did not answer for each shard", n.Name)
	}
	return a
}
