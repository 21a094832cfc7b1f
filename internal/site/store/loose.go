package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// looseShard is on a node, and not in the table: it is a stray, or it rests.
type looseShard struct {
	shard.Labelled
	node *roster.Node
}

// listLoose asks nodes for such shards, and sorts them by pack. With an error it returns what the others have.
func listLoose[Req any](ctx context.Context, client *rpc.Client, nodes []*roster.Node, list rpc.Method[Req, []shard.Labelled], req *Req) (found map[pack.ID][]looseShard, err error) {
	found = map[pack.ID][]looseShard{}
	for _, n := range nodes {
		bound, cancel := n.Bind(ctx)
		listed, failure := list.Call(bound, client, n.Addr, req)
		cancel()
		if failure != nil {
			err = cmp.Or(err, failure)
			continue
		}
		for _, l := range *listed {
			found[l.Name.Pack] = append(found[l.Name.Pack], looseShard{l, n})
		}
	}
	return found, err
}

// layouts puts one pack together from the labels of its shards, once for each code
// that they have. The pack's row, unless it is nil, adds those that still count.
func layouts(v *roster.View, loose []looseShard, row *packtable.Pack) (packs []*packtable.Pack) {
	for _, l := range loose {
		code := l.Label.Code
		if code.Data < 1 || code.Data > pack.MaxData || l.Label.Index >= code.Width() {
			continue
		}
		i := slices.IndexFunc(packs, func(p *packtable.Pack) bool { return p.Code() == code })
		if i < 0 {
			i, packs = len(packs), append(packs, &packtable.Pack{ID: l.Name.Pack, Size: code.Size, Trailer: l.Label.Trailer, Shards: make([]packtable.Shard, code.Width()), Third: true})
		}
		// An older copy may be in the map, and gone from the disk.
		if held := &packs[i].Shards[l.Label.Index]; held.Stamp <= l.Name.Stamp {
			*held = packtable.Shard{Node: l.node.ID, Stamp: l.Name.Stamp, Nonce: l.Name.Nonce}
		}
	}
	for _, p := range packs {
		if row == nil {
			break
		}
		p.Layout = row.Layout
		for i, held := range row.Shards {
			if p.Code() == row.Code() && p.Shards[i].Node == 0 && !held.Bad && v.Node(held.Node).Counts(0) {
				p.Shards[i] = held
			}
		}
	}
	return packs
}

// shortfall returns how many more shards a pack needs before it can be read.
func shortfall(p *packtable.Pack) int { return p.Code().Data - len(p.Shape().Holders) }
