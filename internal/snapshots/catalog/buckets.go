package catalog

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Buckets keeps the snapshots of S3 buckets: their seals and their restore points.
type Buckets struct {
	*rules
	snapshots *Snapshots
	log       *Log
	listings  *Listings
	lives     *Lives
}

// A seal holds all that its ancestors do, so it differs from other snapshots in three ways. A site that lists
// a descendant does not fetch it. It skips the trash when it gives way to another. And no operator can forget it while a member has it.

func (s *stored) isSeal() bool { return s.snapshot.Kind == record.KindSeal }

// skipped reports whether s is a seal that this site has passed by.
func (s *stored) skipped() bool { return s.isSeal() && s.Covered && !s.Listed }

// spent reports whether a life is that of a seal which has given way to another.
func (s *stored) spent(l *life) bool {
	return s.isSeal() && slices.ContainsFunc(l.Successors, func(id record.ID) bool { return !id.IsZero() })
}

// trashed reports whether s has expired, and goes through the trash.
func (s *stored) trashed() bool {
	return s.expired() && slices.ContainsFunc(s.Lives, func(l life) bool { return !s.spent(&l) })
}

// mayForget refuses a seal that some member has.
func (v *viewer) mayForget(s *stored) error {
	if !s.isSeal() {
		return nil
	}
	if sites, _ := v.holders(s); len(sites) == 0 {
		return nil
	}
	bucket, _ := record.BucketOf(s.snapshot.Dataset)
	return rpc.Errorf(rpc.Conflict, "snapshot %s holds the objects of bucket %s, and goes by itself once they change: delete those with an S3 client",
		s.id.Short(), bucket)
}

// BucketName names a bucket.
type BucketName struct{ Host, Bucket string }

func (n BucketName) key(t table.Table) table.Key { return t.Key().Name(n.Host).Name(n.Bucket) }

func bucketOf(name DatasetName) (BucketName, bool) {
	bucket, ok := record.BucketOf(name.Dataset)
	return BucketName{name.Host, bucket}, ok
}

// bucketRow is what the catalog keeps of a bucket beside its snapshots.
type bucketRow struct {
	// Change is the bucket's key in table.BucketChanges.
	Change uint64
	// Seals counts those that have not been freed.
	Seals int64
}

// bucketIndexes returns the rows that only a bucket's snapshots have at a site.
func (s *stored) bucketIndexes(site string) []table.Row {
	switch {
	case s.isSeal() && !s.expired():
		rows := []table.Row{{Key: place(table.SealIndex, &s.snapshot, s.id)}}
		if s.snapshot.Origin == site && len(s.snapshot.Parents) < 2 {
			rows = append(rows, table.Row{Key: place(table.OwnSealIndex, &s.snapshot, s.id)})
		}
		for _, c := range s.Claims {
			if c.Listed {
				rows = append(rows, table.Row{Key: listingsKey(s.snapshot.Host, s.snapshot.Dataset, c.Site).Number(s.snapshot.Order).ID(s.id)})
			}
		}
		return rows
	case s.snapshot.IsClash() && s.held():
		return []table.Row{{Key: place(table.ClashIndex, &s.snapshot, s.id), Value: s.snapshot.Key[:]}}
	}
	return nil
}

// noteBucketChange is for a snapshot of a bucket that is being written with these counts.
func (u *update) noteBucketChange(s *stored, counted Counts) {
	name, _ := bucketOf(DatasetName{s.snapshot.Host, s.snapshot.Dataset})
	row, known := kv.Load[bucketRow](u.tx, name.key(table.Buckets))
	if known {
		u.tx.Delete(table.BucketChanges.Key().Number(row.Change))
	}
	if total := func(c Counts) int64 { return c.Visible + c.Pending + c.Elsewhere + c.Trashed }; s.isSeal() {
		row.Seals += total(counted) - total(s.counted)
	}
	u.noteFreedPoint(name, s)
	u.OfBuckets.Visible += counted.Visible - s.counted.Visible
	u.OfBuckets.Trashed += counted.Trashed - s.counted.Trashed
	u.BucketChange++
	row.Change = u.BucketChange
	kv.Store(u.tx, name.key(table.Buckets), &row)
	kv.Store(u.tx, table.BucketChanges.Key().Number(row.Change), &name)
}

// Counts returns how many of the Visible and the Trashed are seals or restore points.
func (bk *Buckets) Counts(r kv.Reader) Counts { return table.LoadState(r).OfBuckets }

// Changed returns the buckets of whose seals or restore points anything has changed since a call
// that returned the given number, or all of them for zero. It also returns the number for the next call.
func (bk *Buckets) Changed(r kv.Reader, since uint64) (names []BucketName, next uint64) {
	for _, name := range table.BucketChanges.Key().AllAfter(r, table.BucketChanges.Key().Number(since)) {
		names = append(names, kv.Decode[BucketName](name))
	}
	return names, table.LoadState(r).BucketChange
}

// Seals yields the seals of a bucket that no site has expired, newest first.
func (bk *Buckets) Seals(r kv.Reader, host, bucket string) iter.Seq[Entry] {
	s := selection{host, record.SealsDataset(bucket)}
	return bk.entries(r, s.backwards(r, table.SealIndex), s.pick)
}

func listingsKey(host, dataset, site string) table.Key {
	return table.SealListings.Key().Name(host).Name(dataset).Name(site)
}

func idInKey(k, _ []byte) (record.ID, bool) { return table.LastID(k), true }

// SealsAt yields those of Seals that a site has said that it lists.
func (bk *Buckets) SealsAt(r kv.Reader, host, bucket, site string) iter.Seq[Entry] {
	prefix := listingsKey(host, record.SealsDataset(bucket), site)
	return bk.entries(r, r.ScanBack(prefix, kv.PrefixEnd(prefix)), idInKey)
}

// OwnSeals yields those of Seals that this site has made, apart from merges: the ones before an Order and the others, each nearest first.
func (bk *Buckets) OwnSeals(r kv.Reader, host, bucket string, order uint64) (before, from iter.Seq[Entry]) {
	return bk.around(r, selection{host, record.SealsDataset(bucket)}.prefix(table.OwnSealIndex), order)
}

// ListedSeals is OwnSeals for all that this site has said that it lists, whoever made them.
func (bk *Buckets) ListedSeals(r kv.Reader, host, bucket string, order uint64) (before, from iter.Seq[Entry]) {
	return bk.around(r, listingsKey(host, record.SealsDataset(bucket), bk.Site), order)
}

func (bk *Buckets) around(r kv.Reader, prefix table.Key, order uint64) (before, from iter.Seq[Entry]) {
	middle := slices.Clone(prefix).Number(order)
	return bk.entries(r, r.ScanBack(prefix, middle), idInKey), bk.entries(r, r.Scan(middle, kv.PrefixEnd(prefix)), idInKey)
}

// UnfreedSeals counts a bucket's seals in any state, without a scan.
func (bk *Buckets) UnfreedSeals(r kv.Reader, host, bucket string) int {
	row, _ := kv.Load[bucketRow](r, BucketName{host, bucket}.key(table.Buckets))
	return int(row.Seals)
}

// Awaits reports that the site must not answer for a bucket yet, since a program would take it for missing, and begin again.
// head is the seal that the site shows, or zero. An empty bucket stands for any of the host's. mayCome judges the seals that it lacks.
func (bk *Buckets) Awaits(r kv.Reader, host, bucket string, head record.ID, mayCome func(kv.Reader, *Entry) bool) bool {
	if !head.IsZero() {
		return false
	}
	if rebuild.IsReplaying(r) {
		return true
	}
	rebuilding := table.LoadRebuild(r) != nil || members.EverRuled(r) // A new keeper is like a new site.
	if bucket != "" {
		listed, coming := bk.hasSeal(r, BucketName{host, bucket}, mayCome)
		return listed || rebuilding && coming
	}
	if !rebuilding {
		return false
	}
	for k := range table.Buckets.Key().Name(host).All(r) {
		if listed, coming := bk.hasSeal(r, BucketName{host, datasetOf(k).Dataset}, mayCome); coming && !listed {
			return true
		}
	}
	return false
}

// hasSeal reports whether this site lists a seal of a bucket, and whether any is here or may come.
func (bk *Buckets) hasSeal(r kv.Reader, name BucketName, mayCome func(kv.Reader, *Entry) bool) (here, anywhere bool) {
	for e := range bk.Seals(r, name.Host, name.Bucket) {
		if e.Listed() {
			return true, true
		}
		anywhere = anywhere || mayCome(r, &e)
	}
	return false, anywhere
}

// ExpireSeals expires seals, each for one that covers it. It passes over any that is held, locked or expired, or whose successor is not visible.
func (bk *Buckets) ExpireSeals(tx kv.Tx, spent []Displacement) {
	var expiries []record.Expiry
	for _, d := range spent {
		s, successor := load(tx, d.ID), load(tx, d.Successor)
		if s == nil || !s.isSeal() || s.held() || locked(tx, s) || successor == nil || !successor.visible() {
			continue
		}
		for _, l := range s.Lives {
			if !l.expired() {
				expiries = append(expiries, record.Expiry{Life: l.Born, Successor: d.Successor})
			}
		}
	}
	bk.lives.expire(tx, nil, expiries)
}

// HasPoints reports whether any restore point of a bucket has yet to be freed.
func (bk *Buckets) HasPoints(r kv.Reader, name BucketName) bool {
	return len(table.Take((selection{name.Host, record.PointsDataset(name.Bucket)}).prefix(table.DatasetIndex).All(r), 1)) > 0
}

// Point asks for a restore point with the state of a seal.
type Point struct {
	Seal record.ID
	Time time.Time
	// Clash marks it as one side of a clash, and holds it. A seal gets one such point, unless sites make them apart.
	Clash bool
}

// CommitPoint adds a restore point, and lists it. The gate must have checked the seal, whose tree it shares.
func (bk *Buckets) CommitPoint(tx kv.Tx, p Point) error {
	seal := load(tx, p.Seal)
	if seal == nil || !seal.isSeal() || !seal.Listed {
		return rpc.Errorf(rpc.Overtaken, "site %s does not list seal %s", bk.Site, p.Seal.Short())
	}
	return bk.AddPoint(tx, seal.snapshot.Point(p.Time, p.Clash))
}

// AddPoint lists a restore point whose tree is whole at this site, and holds it if it is of a clash.
func (bk *Buckets) AddPoint(tx kv.Tx, point record.Snapshot) error {
	_, known := bk.snapshots.ByKey(tx, point.Key)
	for _, head := range bk.snapshots.Heads(tx, point.Host, point.Dataset) {
		point.Parents = append(point.Parents, head.ID)
	}
	id, err := bk.listings.Commit(tx, point)
	if err == nil && point.IsClash() && !known {
		u := bk.log.begin(tx)
		u.giveLife(load(tx, id), true)
		u.finish()
	}
	return err
}
