package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Points yields a bucket's restore points as operators see them, oldest first, after a cursor that is empty at first.
// Those are the unexpired ones that this site lists, or that no site has whole and this one can still open.
// Of those that several sites made for one side of a clash, it yields one.
func (bk *Buckets) Points(r kv.Reader, name BucketName, cursor []byte) iter.Seq[Entry] {
	prefix := selection{name.Host, record.PointsDataset(name.Bucket)}.prefix(table.DatasetIndex)
	return func(yield func(Entry) bool) {
		for e := range bk.entries(r, prefix.AllAfter(r, append(table.DatasetIndex.Key(), cursor...)), idInKey) {
			if first, _ := bk.snapshots.ByKey(r, e.Snapshot.Key); first.Visible() && first.ID != e.ID && first.Held == e.Held {
				continue
			}
			if (e.Visible() || e.Lost() && bk.CanOpen(r, e.ID)) && !yield(e) {
				return
			}
		}
	}
}

// Twins returns the other restore points that sites have made for the same sides of clashes as some snapshots, unless they are held or locked.
func (bk *Buckets) Twins(r kv.Reader, ids []record.ID) (twins []record.ID) {
	for _, id := range ids {
		s := load(r, id)
		if s == nil || !s.snapshot.IsClash() {
			continue
		}
		for _, twin := range byKey(r, s.snapshot.Key) {
			if twin.id != id && twin.snapshot.IsClash() && !twin.held() && !locked(r, twin) {
				twins = append(twins, twin.id)
			}
		}
	}
	return twins
}

// CanOpen reports whether this site has a seal or a restore point, or what is left of it after a loss.
func (bk *Buckets) CanOpen(r kv.Reader, id record.ID) bool {
	_, listed := bk.snapshots.Tree(r, id)
	return listed || bk.snapshots.KeepsRemains(r, id)
}

// FreedPoint returns the newest of a bucket's restore points that every member has released from its trash.
func FreedPoint(r kv.Reader, name BucketName) (record.Snapshot, bool) {
	encoded, known := r.Get(name.key(table.FreedPoints))
	if !known {
		return record.Snapshot{}, false
	}
	point, err := record.DecodeSnapshot(encoded)
	return point, err == nil
}

func (u *update) noteFreedPoint(name BucketName, s *stored) {
	if len(s.Lives) > 0 || s.isSeal() || kv.Format(u.tx) < 5 {
		return
	}
	if last, _ := FreedPoint(u.tx, name); s.snapshot.Order > last.Order {
		u.tx.Set(name.key(table.FreedPoints), s.Encoded)
	}
}
