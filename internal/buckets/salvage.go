package buckets

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// AcceptLoss seals a bucket without the parts of its list of keys that no site has, as tree.Salvage says. It returns its objects before and after.
// Only an operator may ask for that, since clients are then told that objects do not exist.
func (s *Store) AcceptLoss(ctx context.Context, id bucket.ID) (before, after int64, _ error) {
	release, err := s.sealing.hold(ctx, id)
	if err != nil {
		return 0, 0, err
	}
	defer release()
	nodes := s.newNodes(ctx, id)
	defer nodes.close()
	salvage := &tree.Salvage{Nodes: anywhere{nodes}, Lost: map[chunk.Name]bool{}}
	var h journal.Head
	var writes []tree.Write
	s.Group.Look(func(r kv.Reader) {
		h = journal.Load(r, id)
		writes = slices.Collect(s.Journal.Writes(r, id, h.SealedPage, h.LastPage))
		if salvage.Seals, err = statesOf(s.Catalog.Buckets.Seals(r, id.Owner, id.Name)); err == nil {
			salvage.Points, err = statesOf(s.Catalog.Snapshots.Dataset(r, id.Owner, record.PointsDataset(id.Name)))
		}
	})
	var state tree.State
	if err == nil && !h.Seal.IsZero() {
		state, err = s.salvage(ctx, salvage, h.State, writes)
	}
	if err == nil && salvage.Gaps == 0 {
		err = rpc.Errorf(rpc.Conflict, "no part of the list of keys of bucket %s is lost", id.Name)
	}
	if err == nil {
		err = s.commit(ctx, nodes, journal.Step{Bucket: id, From: h.Seal, UpTo: h.LastPage}, Next{State: &state})
	}
	before, _ = h.Totals()
	return before, state.Totals.Objects, err
}

// salvage repeats a Salvage until that knows of every lost chunk that its result would need.
func (s *Store) salvage(ctx context.Context, salvage *tree.Salvage, base tree.State, writes []tree.Write) (state tree.State, err error) {
	for asked := map[chunk.Name]bool{}; ; {
		if state, err = salvage.Apply(ctx, base, writes); err != nil || salvage.Gaps == 0 {
			return state, err
		}
		_, missing, err := s.check(ctx, salvage.Nodes, state, record.ID{}, math.MaxInt)
		if len(missing) == 0 {
			return state, err
		}
		if missing = slices.DeleteFunc(missing, func(name chunk.Name) bool { return asked[name] }); len(missing) == 0 {
			return state, nil // Versions that the bucket still lists need them, so mend decides.
		}
		lost, err := s.lostAmong(ctx, missing)
		if err != nil {
			return state, err
		}
		maps.Copy(salvage.Lost, lost)
		for _, name := range missing {
			asked[name] = true
		}
	}
}

func statesOf(entries iter.Seq[catalog.Entry]) (states []tree.State, _ error) {
	for e := range entries {
		state, err := tree.StateOf(&e.Snapshot)
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}

// anywhere also gets nodes from the other members. It lacks only those that are lost.
type anywhere struct{ *nodes }

func (a anywhere) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	data, err := a.nodes.Get(ctx, names)
	for i := 0; err == nil && i < len(names); i++ {
		if data[i] == nil {
			data[i], err = a.fetch(ctx, names[i:i+1])
		}
	}
	return data, err
}

func (a anywhere) fetch(ctx context.Context, one []chunk.Name) ([]byte, error) {
	if lost, err := a.store.lostAmong(ctx, one); err != nil || len(lost) > 0 {
		return nil, err
	}
	data, err := a.nodes.Get(ctx, one)
	if err != nil {
		return nil, err
	} else if data[0] == nil {
		return nil, lacked(one[0])
	}
	return data[0], nil
}
