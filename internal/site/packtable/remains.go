package packtable

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// What seems lost may only be away. So the table keeps the row of a pack that it has
// given up, as its remains, and the nodes keep its shards. And a node that finds a
// shard which the table has written off can claim it.

func remainsKey(id pack.ID) []byte { return append(key(kindRemains), id[:]...) }

// RemainsOf returns the remains of the pack with the given ID, or nil.
func RemainsOf(r kv.Reader, id pack.ID) *Pack {
	p, _ := kv.Load[*Pack](r, remainsKey(id))
	return p
}

// Remains yields the remains of all packs that were given up.
func Remains(r kv.Reader) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		for _, value := range kv.Prefix(r, key(kindRemains)) {
			if !yield(kv.Decode[*Pack](value)) {
				return
			}
		}
	}
}

// HasRemains reports whether the remains of any pack are kept.
func HasRemains(r kv.Reader) bool { return len(Page(Remains(r), 1)) > 0 }

// Naming returns the pack or the remains that name a shard, and its index there. The pack is nil if none does.
func Naming(r kv.Reader, n shard.Name) (p *Pack, index int, lost bool) {
	if p = ByID(r, n.Pack); p == nil {
		p, lost = RemainsOf(r, n.Pack), true
	}
	if p == nil || p.Find(n) < 0 {
		return nil, -1, false
	}
	return p, p.Find(n), lost
}

func (e *edit) abandon(ids *[]pack.ID) (*rpc.Empty, error) {
	for _, id := range *ids {
		if p := RemainsOf(e.tx, id); p != nil {
			e.tx.Delete(remainsKey(id))
			e.discardAll(p)
		}
	}
	e.loseTraces()
	e.extendShields()
	return &rpc.Empty{}, nil
}

// Claiming says that a member has some shards.
type Claiming struct {
	Node   uint64
	Shards []shard.Name
	// Verified says that it has just read them all, and found them good.
	Verified bool
}

func (e *edit) claim(req *Claiming) (*rpc.Empty, error) {
	members := consensus.MembersOf(e.tx)
	isMember := func(id uint64) bool {
		return slices.ContainsFunc(members, func(m consensus.Member) bool { return m.ID == id })
	}
	if !isMember(req.Node) {
		return nil, rpc.Errorf(rpc.Conflict, "node %x is not a member", req.Node)
	}
	for _, n := range req.Shards {
		old, i, lost := Naming(e.tx, n)
		// Repair may have given the node another shard since, and two on one node are no spare.
		if old == nil || slices.Contains(old.Shape().Holders, req.Node) {
			continue
		}
		p, was := *old, old.Shards[i]
		p.Shards = slices.Clone(old.Shards)
		if was.Node != req.Node {
			if isMember(was.Node) || slices.ContainsFunc(p.Shards, func(s Shard) bool { return s.Node == req.Node }) {
				continue
			}
			p.Shards[i].Node = req.Node
		}
		// The new layout voids a declaration of loss that is under way.
		p.Shards[i].Bad, p.Layout = was.Bad && !req.Verified, p.Layout+1
		if p.Shards[i] == was {
			continue
		}
		if lost {
			kv.Store(e.tx, remainsKey(p.ID), &p)
		} else {
			e.leave(old)
			e.enter(&p)
		}
	}
	return &rpc.Empty{}, nil
}

// LossAccepted reports whether an operator has said that what is away won't return.
func LossAccepted(r kv.Reader) bool {
	_, ok := r.Get(key(kindAccepted))
	return ok
}

func (e *edit) acceptLoss(accept *bool) (*rpc.Empty, error) {
	if *accept {
		e.tx.Set(key(kindAccepted), nil)
	} else {
		e.tx.Delete(key(kindAccepted))
	}
	return &rpc.Empty{}, nil
}
