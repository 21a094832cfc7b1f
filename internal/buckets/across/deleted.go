package across

import (
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// nextClearing returns this site's next step in clearing away a deleted bucket, or nil.
//
// Its last seal tells other sites of the deletion. So that stays until every member lists it, and until all of the
// bucket's other seals and restore points have been freed. Then it expires, each site stops showing it, and the last row goes.
func nextClearing(r kv.Reader, c *catalog.Catalog, id bucket.ID) func(kv.Tx) {
	head, name := journal.Load(r, id), catalog.BucketName{Host: id.Owner, Bucket: id.Name}
	if !head.IsDeleted() || c.Buckets.HasPoints(r, name) {
		return nil
	}
	last, known := c.Snapshots.Lookup(r, head.Seal)
	members, unfreed := c.Mesh.MemberNames(r), c.Buckets.UnfreedSeals(r, id.Owner, id.Name)
	everywhere := last.Listed && !slices.ContainsFunc(members, func(site string) bool { return !slices.Contains(last.Sites, site) })
	switch {
	case head.Seal.IsZero() && unfreed == 0 && c.Buckets.KnowsBucket(r, name):
		return func(tx kv.Tx) { c.Buckets.DropBucket(tx, name) }
	case head.Seal.IsZero():
		return nil
	case !known || last.Expired:
		return func(tx kv.Tx) { journal.DropSeal(tx, id) }
	case unfreed == 1 && everywhere && !last.Held && last.CheckUnlocked() == nil:
		return func(tx kv.Tx) { c.Buckets.ForgetLastSeal(tx, last.ID) }
	}
	return nil
}
