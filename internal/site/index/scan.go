package index

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// Scan shows visit each name in one of this node's own partitions, with all its
// copies in packs up to upTo. Both are valid only during the call. It reads the
// database in order, which costs a name about a hundredth of a lookup.
func (x *Index) Scan(ctx context.Context, p int, upTo packtable.Number, visit func(name *chunk.Name, copies []Location)) error {
	if err := x.await(ctx, upTo, persistFor); err != nil {
		return err
	}
	x.swap.RLock()
	defer x.swap.RUnlock()
	var wanted partition.Set
	wanted.Add(p)
	it, err := x.iterateWhole(wanted, upTo)
	if err != nil {
		return err
	}
	it.SetBounds(partitionBounds(p))
	var name chunk.Name
	var copies []Location
	for ok := it.First(); ok; ok = it.Next() {
		if next := (*chunk.Name)(it.Key()[1:]); *next != name {
			if len(copies) > 0 {
				visit(&name, copies)
			}
			name, copies = *next, copies[:0]
		}
		if at := locationOf(it.Key(), it.Value()); at.Pack <= upTo {
			copies = append(copies, at)
		}
	}
	if len(copies) > 0 {
		visit(&name, copies)
	}
	return errors.Join(it.Close(), ctx.Err())
}

// iterateWhole returns an iterator over the database, if the partitions lack no pack up to upTo. The caller holds x.swap.
func (x *Index) iterateWhole(wanted partition.Set, upTo packtable.Number) (*pebble.Iterator, error) {
	s, trusted, _ := x.current()
	lacking := wanted.Minus(s.Held.Minus(s.Filling))
	if x.db == nil || !trusted || s.Cursor < upTo || len(s.Unread) > 0 || !lacking.Empty() {
		return nil, rpc.Errorf(rpc.Unavailable, "this node lacks that part of the index")
	}
	if err := x.writePending(); err != nil {
		return nil, err
	}
	return x.db.NewIter(nil)
}
