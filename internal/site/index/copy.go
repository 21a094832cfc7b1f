package index

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

const (
	// pageBytes is about how much of the index one call carries.
	pageBytes = 1 << 20
	// A node that lacks less than one in fewPacks of the packs reads their trailers, and copies nothing.
	fewPacks = 64
)

var copyMethod = rpc.Method[copyRequest, page]{Path: "/index/copy", Allow: rpc.SiteNodes}

// copyRequest asks for the entries that packs up to UpTo have in some partitions, from the key From on.
type copyRequest struct {
	Partitions partition.Set
	UpTo       packtable.Number
	From       []byte
}

// page has entries as its bulk: see appendCopy. It is complete by itself up to the
// key Next, or to the end if that is empty, whatever its source does between pages.
type page struct {
	rpc.Bulk
	Next []byte
	// Cursor and Anchor are the source's. It may have purged a dropped pack whose chunks are in packs up to there.
	Cursor packtable.Number
	Anchor pack.ID
}

// servePage gives entries only of partitions that lack no pack.
func (x *Index) servePage(ctx context.Context, req *copyRequest) (*page, error) {
	if err := x.await(ctx, req.UpTo, catchUpFor); err != nil {
		return nil, err
	}
	x.swap.RLock()
	defer x.swap.RUnlock()
	it, err := x.iterateWhole(req.Partitions, req.UpTo)
	if err != nil {
		return nil, err
	}
	s, _, _ := x.current() // after any purge that the iterator sees
	entries, next, err := readPage(it, req)
	return &page{Bulk: rpc.Bulk{Parts: [][]byte{entries}}, Next: next, Cursor: s.Cursor, Anchor: s.Anchor}, errors.Join(err, it.Close())
}

func readPage(it *pebble.Iterator, req *copyRequest) (entries, next []byte, err error) {
	for p := range partition.Count {
		if !req.Partitions.Has(p) {
			continue
		}
		it.SetBounds(partitionBounds(p))
		for ok := it.SeekGE(req.From); ok; ok = it.Next() {
			if len(entries) >= pageBytes {
				return entries, slices.Clone(it.Key()), nil
			}
			if at := locationOf(it.Key(), it.Value()); at.Pack <= req.UpTo {
				entries = appendCopy(entries, it.Key()[1:prefixSize], at)
			}
		}
		if it.Error() != nil {
			return nil, nil, it.Error()
		}
	}
	return entries, nil, nil
}

// copyPartitions completes those of the incomplete partitions that another node has whole and will give.
func (x *Index) copyPartitions(ctx context.Context) {
	for _, n := range x.preferred(x.Roster.View()) {
		was, trusted, _ := x.current()
		if !trusted || was.Filling.Empty() || was.FillTo-was.Filled < was.FillTo/fewPacks {
			return
		}
		wanted := was.Filling.Minus(was.Filling.Minus(n.Report.Whole))
		if !n.Up || wanted.Empty() {
			continue
		}
		if err := x.copyFrom(ctx, n, wanted, was); err != nil {
			x.Log.Debug("can't copy a part of the index", "from", n.Name, "error", err)
		}
	}
}

// copyFrom fills partitions page by page, and counts each as whole once the pages have passed its end.
func (x *Index) copyFrom(ctx context.Context, n *roster.Node, wanted partition.Set, was state) error {
	for req := (copyRequest{Partitions: wanted, UpTo: was.FillTo}); !req.Partitions.Empty(); {
		page, err := x.fetchPage(ctx, n, req)
		if err != nil {
			return err
		}
		batch := x.db.NewBatch()
		if err := insertCopies(batch, page.Bytes()); err != nil {
			return errors.Join(err, batch.Close())
		}
		done, overtaken := endingBefore(req.Partitions, page.Next), false
		err = x.commit(batch, func(s *state) {
			if overtaken = s.assignments != was.assignments || s.FillTo != was.FillTo; !overtaken {
				s.Filling = s.Filling.Minus(done)
			}
		})
		if err != nil {
			return err
		} else if overtaken {
			return errors.New("what this node lacks has changed")
		}
		req.Partitions, req.From = req.Partitions.Minus(done), page.Next
	}
	return nil
}

// fetchPage returns a page once this node has indexed as far as its source had, from the same pack table.
func (x *Index) fetchPage(ctx context.Context, n *roster.Node, req copyRequest) (*page, error) {
	bound, cancel := n.Bind(ctx)
	defer cancel()
	page, err := copyMethod.Call(bound, x.Client, n.Addr, &req)
	if err == nil {
		err = x.await(ctx, page.Cursor, persistFor)
	}
	if err != nil {
		return nil, err
	}
	if s, _, _ := x.current(); s.Cursor < page.Cursor {
		return nil, errors.New("this node is behind")
	}
	return page, x.matchTable(page.Cursor, page.Anchor)
}

// endingBefore returns those of the partitions that have no key from next on. An empty key is the end.
func endingBefore(partitions partition.Set, next []byte) (ended partition.Set) {
	for p := range partition.Count {
		if _, hi := partitionBounds(p); partitions.Has(p) && (len(next) == 0 || slices.Compare(hi, next) <= 0) {
			ended.Add(p)
		}
	}
	return ended
}
