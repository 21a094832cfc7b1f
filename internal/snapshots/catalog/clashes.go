package catalog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// clashHold returns the life by which AddPoint held a restore point, unless its clash has been dismissed.
// That is the first after its commit in the same log. Any other hold is an operator's.
func (s *stored) clashHold(r kv.Reader) (record.Dot, bool) {
	if s == nil || !s.snapshot.IsClash() {
		return record.Dot{}, false
	}
	lives := slices.SortedFunc(slices.Values(s.Lives), func(a, b life) int {
		return cmp.Or(cmp.Compare(a.Born.Log, b.Born.Log), cmp.Compare(a.Born.Seq, b.Born.Seq))
	})
	for i, l := range lives[1:] {
		if before := lives[i].Born; l.Held && before.Log == l.Born.Log && ledger.IsCommit(r, before) {
			return l.Born, true
		}
	}
	return record.Dot{}, false
}

func clashesKey(of BucketName) table.Key {
	return selection{of.Host, record.PointsDataset(of.Bucket)}.prefix(table.ClashIndex)
}

// clashesOf yields the restore points whose clashes have not been dismissed. The zero name matches all buckets.
func clashesOf(r kv.Reader, of BucketName) iter.Seq[*stored] {
	return func(yield func(*stored) bool) {
		for k := range clashesKey(of).All(r) {
			s := load(r, table.LastID(k))
			if _, stands := s.clashHold(r); stands && !yield(s) {
				return
			}
		}
	}
}

// ClashPoints returns the restore points of a bucket's clashes that have not been dismissed.
func (bk *Buckets) ClashPoints(r kv.Reader, host, bucket string) (ids []record.ID) {
	for s := range clashesOf(r, BucketName{host, bucket}) {
		ids = append(ids, s.id)
	}
	return ids
}

// ClashSnapshots yields the snapshots of ClashPoints.
func (bk *Buckets) ClashSnapshots(r kv.Reader, of BucketName) iter.Seq[*record.Snapshot] {
	return func(yield func(*record.Snapshot) bool) {
		for s := range clashesOf(r, of) {
			if !yield(&s.snapshot) {
				return
			}
		}
	}
}

// Clashed reports whether a bucket has a clash that has not been dismissed. It reads only the first.
func (bk *Buckets) Clashed(r kv.Reader, name BucketName) bool {
	for range clashesOf(r, name) {
		return true
	}
	return false
}

// AllClashed returns the buckets that have Clashed.
func (bk *Buckets) AllClashed(r kv.Reader) (names []BucketName) {
	for from, end := []byte(table.ClashIndex.Key()), kv.PrefixEnd(table.ClashIndex.Key()); ; {
		first := table.Take(r.Scan(from, end), 1)
		if len(first) == 0 {
			return names
		}
		name, _ := bucketOf(datasetOf(first[0].Key))
		if from = kv.PrefixEnd(clashesKey(name)); bk.Clashed(r, name) {
			names = append(names, name)
		}
	}
}

// Clashes counts the clashes that have not been dismissed, by bucket. The zero name matches all.
func (bk *Buckets) Clashes(r kv.Reader, of BucketName) map[BucketName]int {
	seen, sides := map[record.Key]bool{}, map[BucketName]int{}
	for s := range bk.ClashSnapshots(r, of) {
		if name, _ := bucketOf(DatasetName{s.Host, s.Dataset}); !seen[s.Key] {
			seen[s.Key] = true
			sides[name]++
		}
	}
	for name, n := range sides {
		sides[name] = (n + 1) / 2
	}
	return sides
}

// Dismiss ends the clashes of some restore points, and leaves operators' holds on them.
func (bk *Buckets) Dismiss(tx kv.Tx, points ...record.ID) error {
	if kv.Format(tx) < 5 { // The nodes with release 0.4 end every hold.
		return bk.lives.Unhold(tx, points...)
	}
	var holds []record.Dot
	for _, id := range with(points) {
		if hold, stands := load(tx, id).clashHold(tx); stands {
			holds = append(holds, hold)
		}
	}
	u := bk.log.begin(tx)
	appendBatches(u, holds, func(batch []record.Dot) record.Body { return record.Body{Unhold: batch} })
	u.finish()
	return nil
}
