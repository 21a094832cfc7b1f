package packtable

import (
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// The commands that change the table. Each may be applied twice.
var (
	// Add enters a pack whose shards are on disk, with at least one spare, and
	// returns its row. It is refused with Conflict if a fence has overtaken it.
	Add = command("pack.add", (*edit).add)
	// AddDepending is Add for a pack of patches. It is also refused with Conflict if
	// a pack that it depends on is gone or condemned.
	AddDepending = command("pack.add.leaning", (*edit).addDepending)
	// Relay replaces a pack's shards, unless someone else has done so first.
	Relay = command("pack.relay", (*edit).relay)
	// MarkBad records that shard files are gone or rotten.
	MarkBad = command("pack.bad", (*edit).markBad)
	// Fence raises a node's fence, and returns it.
	Fence = command("pack.fence", (*edit).fence)
	// Swept forgets a node's garbage up to a position, once it is deleted.
	Swept = command("pack.swept", (*edit).swept)
	// Condemn marks packs as about to be dropped, and returns its position.
	Condemn = command("pack.condemn", (*edit).condemn)
	// Pardon undoes a condemnation.
	Pardon = command("pack.pardon", (*edit).pardon)
	// Drop removes those of the packs that are still under the same
	// condemnation, and on which no other pack depends.
	Drop = consensus.Irreversible(command("pack.drop", (*edit).drop))
	// Declare removes a pack that is beyond parity, and records the damage.
	// It is refused with Conflict while another pack depends on it.
	Declare = command("pack.damaged", (*edit).declare)
	// Abandon forgets the remains of packs, and has their shards deleted.
	Abandon = consensus.Irreversible(command("pack.abandon", (*edit).abandon))
	// Claim gives a member the shards that it has found, if they were another's that has
	// left the site. It also undoes MarkBad for those that it has verified.
	Claim = command("pack.claim", (*edit).claim)
	// AcceptLoss lets repair give up packs whose disks are away, or takes that leave back.
	AcceptLoss = command("pack.accept", (*edit).acceptLoss)
	// Miss records that a read has missed a chunk of the tree with that root.
	Miss = command("pack.miss", (*edit).miss)
	// Audited forgets the damage and the misses recorded up to a position.
	Audited = command("pack.audited", (*edit).audited)
)

// Commands returns the commands, for the site's consensus group.
func Commands() []consensus.AnyCommand {
	return []consensus.AnyCommand{Add, AddDepending, Relay, MarkBad, Fence, Swept, Condemn, Judge, Revive, Pardon, Drop, Declare, Abandon, Claim, AcceptLoss, Miss, Audited, AddUse, BeginSurvey, Surveyed, SortUsers, Shield}
}

// edit is one command's change to the table.
type edit struct {
	tx kv.Tx
	at consensus.Position
	Summary
}

func command[Req, Resp any](kind string, apply func(*edit, *Req) (*Resp, error)) consensus.Command[Req, Resp] {
	return consensus.Command[Req, Resp]{Kind: kind, Apply: func(tx kv.Tx, at consensus.Position, req *Req) (*Resp, error) {
		e := &edit{tx: tx, at: at, Summary: Summarize(tx)}
		resp, err := apply(e, req)
		if err == nil {
			kv.Store(tx, key(kindSummary), e.Summary)
		}
		return resp, err
	}}
}

// admit checks a new layout. The shards that old names already need no fence.
func (e *edit) admit(p, old *Pack) error {
	code, holders := p.Code(), p.Shape().Holders
	if code.Data < 1 || code.Data > pack.MaxData || len(slices.Compact(slices.Clone(holders))) != len(holders) {
		return rpc.Errorf(rpc.Invalid, "pack %s has a malformed layout", p.ID)
	}
	if len(holders) <= code.Data && (old == nil || len(holders)-code.Data <= len(old.Shape().Holders)-old.Code().Data) {
		return rpc.Errorf(rpc.Invalid, "pack %s would have no spare", p.ID)
	}
	for i, s := range p.Shards {
		if s.Node != 0 && (old == nil || old.Find(p.Name(i)) < 0) && s.Stamp < FenceOf(e.tx, s.Node) {
			return rpc.Errorf(rpc.Conflict, "a shard of pack %s was fenced off before it was recorded", p.ID)
		}
	}
	return nil
}

func (e *edit) add(req *Pack) (*Pack, error) {
	if p := ByID(e.tx, req.ID); p != nil {
		return p, nil
	}
	if RemainsOf(e.tx, req.ID) != nil {
		return nil, rpc.Errorf(rpc.Conflict, "pack %s has been given up", req.ID)
	}
	if err := e.admit(req, nil); err != nil {
		return nil, err
	}
	if err := e.addDependencies(req, e.Last+1); err != nil {
		return nil, err
	}
	p := *req
	e.Last++
	p.Number, p.Added, p.Condemned, p.Layout = e.Last, e.at, 0, 0
	e.Packs, e.Bytes, e.Chunks = e.Packs+1, e.Bytes+uint64(p.Size), e.Chunks+uint64(p.Chunks)
	kv.Store(e.tx, append(key(kindID), p.ID[:]...), p.Number)
	e.enter(&p)
	return &p, nil
}

// Relaying asks for new shards in place of those of one layout of a pack.
type Relaying struct {
	Number Number
	Layout uint32
	Shards []Shard
	// Third is as in Pack.
	Third bool `cbor:",omitempty"`
}

func (e *edit) unchanged(n Number, layout uint32) (*Pack, error) {
	if p := Get(e.tx, n); p != nil && p.Layout == layout {
		return p, nil
	}
	return nil, rpc.Errorf(rpc.Conflict, "pack %d has changed", n)
}

func (e *edit) relay(req *Relaying) (*Pack, error) {
	old, err := e.unchanged(req.Number, req.Layout)
	if err != nil {
		return nil, err
	}
	p := *old
	p.Shards, p.Third, p.Layout = slices.Clone(req.Shards), req.Third, old.Layout+1
	for i := range p.Shards {
		if kept := old.Find(p.Name(i)); kept >= 0 {
			p.Shards[i].Bad = old.Shards[kept].Bad // It may have been found bad meanwhile.
		}
	}
	if err := e.admit(&p, old); err != nil {
		return nil, err
	}
	e.leave(old)
	e.enter(&p)
	for i := range old.Shards {
		if p.Find(old.Name(i)) < 0 {
			e.discard(old, i)
		}
	}
	return &p, nil
}

// discard tells shard i's node to delete it. The fence keeps a repeated command
// from naming the file again.
func (e *edit) discard(p *Pack, i int) {
	s := p.Shards[i]
	if s.Node == 0 {
		return
	}
	e.raise(s.Node, s.Stamp+1)
	k := binary.BigEndian.AppendUint32(append(key(kindGarbage, s.Node, e.at), p.ID[:]...), s.Nonce)
	kv.Insert(e.tx, k, kv.Encode(p.Name(i)))
}

func (e *edit) raise(node uint64, to consensus.Position) consensus.Position {
	fence := max(FenceOf(e.tx, node), min(to, e.at))
	kv.Store(e.tx, key(kindFence, node), fence)
	return fence
}

func (e *edit) markBad(files *[]shard.Name) (*rpc.Empty, error) {
	var noted uint64
	for _, n := range *files {
		p := ByID(e.tx, n.Pack)
		if p == nil {
			continue
		}
		if i := p.Find(n); i >= 0 && !p.Shards[i].Bad {
			e.leave(p)
			if node := p.Shards[i].Node; node != noted {
				e.noteBadShard(node)
				noted = node
			}
			p.Shards[i].Bad, e.Disturbed = true, e.at
			e.enter(p)
		}
	}
	return &rpc.Empty{}, nil
}

// Mark is a position that concerns one node.
type Mark struct {
	Node uint64
	At   consensus.Position
	// From tells Swept that the node has no older garbage. That changes no effect, but saves a walk over deleted rows.
	From consensus.Position `cbor:",omitempty"`
}

func (e *edit) fence(req *Mark) (*consensus.Position, error) {
	return new(e.raise(req.Node, req.At)), nil
}

func (e *edit) swept(req *Mark) (*rpc.Empty, error) {
	for k := range e.tx.Scan(key(kindGarbage, req.Node, req.From), key(kindGarbage, req.Node, req.At+1)) {
		e.tx.Delete(k)
	}
	return &rpc.Empty{}, nil
}

func (e *edit) condemn(numbers *[]Number) (*consensus.Position, error) {
	for _, n := range *numbers {
		if p := Get(e.tx, n); p != nil && p.Condemned == 0 {
			p.Condemned, e.Disturbed = e.at, e.at
			e.store(p)
			e.tx.Set(key(kindCondemned, n), nil)
		}
	}
	return new(e.at), nil
}

// Sentence names condemned packs. It applies only to those condemned at or
// before a position, so it cannot act on a condemnation that its sender never saw.
type Sentence struct {
	Packs     []Number
	Condemned consensus.Position
}

func (e *edit) sentenced(s *Sentence) (packs []*Pack) {
	for _, n := range slices.Compact(slices.Sorted(slices.Values(s.Packs))) {
		if p := Get(e.tx, n); p != nil && p.Condemned != 0 && p.Condemned <= s.Condemned {
			packs = append(packs, p)
		}
	}
	return packs
}

func (e *edit) pardon(req *Sentence) (*rpc.Empty, error) {
	for _, p := range e.sentenced(req) {
		p.Condemned = 0
		e.store(p)
		e.tx.Delete(key(kindCondemned, p.Number))
		e.tx.Delete(key(kindVerdict, p.Number))
	}
	return &rpc.Empty{}, nil
}

// ErrDisturbed refuses a drop whose proof is older than a condemnation or a loss.
var ErrDisturbed = rpc.Errorf(rpc.Conflict, "packs have been condemned or damaged since the drop was proven safe")

// Dropping is a Sentence with its proof.
type Dropping struct {
	Packs     []Number
	Condemned consensus.Position
	// Proven is a position at which the packs' live chunks were durable elsewhere.
	// It is zero in entries of the first release.
	Proven consensus.Position
	// Marked, if set, is that of the oldest Verdict on which the proof rests.
	Marked consensus.Position `cbor:",omitempty"`
	// Replacements has, for each pack, those that hold its live chunks.
	Replacements map[Number][]Number `cbor:"Heirs"`
}

// drop returns the bytes that the packs took on all disks.
func (e *edit) drop(req *Dropping) (*uint64, error) {
	if req.Proven != 0 && e.Disturbed > req.Proven {
		return nil, ErrDisturbed
	}
	if req.Marked != 0 && req.Marked < lastLoss(e.tx) {
		return nil, ErrVoid
	}
	if req.Marked != 0 && req.Marked < LastMiss(e.tx) {
		return nil, ErrMissed
	}
	var freed uint64
	for _, p := range slices.Backward(e.sentenced(&Sentence{req.Packs, req.Condemned})) { // A pack depends only on older ones.
		if LastDependent(e.tx, p.Number) == 0 {
			freed += p.Stored()
			e.remove(p)
			e.moveUsers(p.Number, req.Replacements[p.Number])
			e.discardAll(p)
		}
	}
	return &freed, nil
}

func (e *edit) remove(p *Pack) {
	for _, l := range p.Dependencies {
		e.tx.Delete(key(kindDependent, l.Pack, p.Number))
	}
	e.leave(p)
	e.tx.Delete(append(key(kindID), p.ID[:]...))
	e.tx.Delete(key(kindCondemned, p.Number))
	e.tx.Delete(key(kindVerdict, p.Number))
	e.Packs, e.Bytes, e.Chunks = e.Packs-1, e.Bytes-uint64(p.Size), e.Chunks-uint64(p.Chunks)
	e.DroppedChunks += uint64(p.Chunks)
}

func (e *edit) discardAll(p *Pack) {
	for i := range p.Shards {
		e.discard(p, i)
	}
}

// Loss says that one layout of a pack is beyond parity, and that all but Lost
// of its chunks have been stored again.
type Loss struct {
	Number Number
	Layout uint32
	Lost   uint32
	// Keep has the pack's remains kept. Only the first release's entries lack it when chunks are lost.
	Keep bool
	// SalvagedAfter, if set, says that what was salvaged is in packs with higher numbers.
	SalvagedAfter Number `cbor:",omitempty"`
}

func (e *edit) declare(req *Loss) (*rpc.Empty, error) {
	p, err := e.unchanged(req.Number, req.Layout)
	if err != nil {
		return nil, err
	}
	if LastDependent(e.tx, p.Number) != 0 {
		return nil, rpc.Errorf(rpc.Conflict, "pack %d is still depended on", p.Number)
	}
	e.remove(p)
	if req.Keep {
		kv.Store(e.tx, remainsKey(p.ID), p)
	} else {
		e.discardAll(p)
	}
	e.Disturbed = e.at
	e.voidVerdicts()
	tracked := e.disinherit(req)
	if req.Lost > 0 {
		e.Unaudited++
		kv.Store(e.tx, key(kindDamage, p.Number), Damage{Pack: p.ID, At: e.at, Lost: req.Lost, Tracked: tracked})
	}
	return &rpc.Empty{}, nil
}
