// Package census describes a site's buckets to operators: for `bucket list`, the status and the report.
// It reads a bucket's row, and none of its objects.
package census

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/across"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

// A page ends with the host that takes it past pageSize buckets.
const pageSize = 2000

// Census is one node's view.
type Census struct {
	Group   *consensus.Group
	Catalog *catalog.Catalog
	Journal *journal.Journal
}

// Serve answers api.ListBuckets.
func (c Census) Serve(mux *rpc.Mux, links *gossip.Gossip) {
	api.ListBuckets.Handle(mux, gossip.WithCatalog(links, c.list))
}

// shown yields the buckets that the site shows of a host, in order, or those of all hosts if it is empty.
func (c Census) shown(r kv.Reader, host string, now time.Time) iter.Seq[api.Bucket] {
	return c.describe(r, host, now, func(name catalog.BucketName, exists bool) bool {
		return exists || c.clashed(r, name) // A clash needs a look even if it removed the bucket.
	})
}

func (c Census) clashed(r kv.Reader, name catalog.BucketName) bool {
	return c.Catalog.Buckets.Clashed(r, name)
}

// All is for the report. It is shown with what this site lacks of each bucket, and then the buckets of which nothing has arrived yet.
func (c Census) All(r kv.Reader, host string, now time.Time) iter.Seq[api.Bucket] {
	all := slices.Collect(c.shown(r, host, now))
	for i, b := range all {
		id := bucket.ID{Owner: b.Host, Name: b.Name}
		for _, e := range across.Awaited(r, c.Catalog, id) {
			if all[i].Awaited = append(all[i].Awaited, e.Sites); e.Lost() {
				continue
			}
			b.Behind[c.Catalog.Site] = max(b.Behind[c.Catalog.Site], now.Sub(c.awaitedSince(r, id, &e)).Seconds())
			if b.Objects == 0 && e.Snapshot.Files > 0 {
				all[i].MissingAt = c.Catalog.Site
			}
		}
		if holders, damaged := c.damage(r, id); damaged {
			all[i].Awaited, all[i].MissingAt = append(all[i].Awaited, holders), c.Catalog.Site
		}
	}
	names, _ := c.Catalog.Buckets.Changed(r, 0)
	placed := c.Catalog.Mesh.Placement(r)
	for _, name := range names {
		id := bucket.ID{Owner: name.Host, Name: name.Bucket}
		if head := journal.Load(r, id); head.Exists || !head.Seal.IsZero() || host != "" && host != name.Host || c.clashed(r, name) || !c.keeps(placed, name.Host) {
			continue
		}
		if awaited := across.Awaited(r, c.Catalog, id); len(awaited) > 0 {
			if state, err := tree.StateOf(&awaited[0].Snapshot); err != nil || state.Exists() {
				all = append(all, c.unarrived(r, &awaited[0], id, now))
			}
		}
	}
	return slices.Values(append(all, c.elsewhere(r, host, now, false, false)...))
}

// awaitedSince returns the time of an awaited seal, or of the first in the run of newest seals that the site has yet to fetch.
func (c Census) awaitedSince(r kv.Reader, id bucket.ID, awaited *catalog.Entry) time.Time {
	since := awaited.Snapshot.Time
	for e := range c.Catalog.Buckets.Seals(r, id.Owner, id.Name) {
		if e.Seq == 0 {
			break
		}
		if !e.Lost() && e.Snapshot.Time.Before(since) {
			since = e.Snapshot.Time
		}
	}
	return since
}

// damage reports whether the site lacks data of the objects that it shows, and which members have it.
func (c Census) damage(r kv.Reader, id bucket.ID) (holders []string, damaged bool) {
	if len(c.Journal.LossOf(r, id).Versions) > 0 {
		return nil, true
	}
	e, _ := c.Catalog.Snapshots.Lookup(r, journal.Load(r, id).Seal)
	return e.Sites, e.Pending()
}

// unarrived describes a bucket by its newest seal.
func (c Census) unarrived(r kv.Reader, seal *catalog.Entry, id bucket.ID, now time.Time) api.Bucket {
	b := api.Bucket{Host: id.Owner, Name: id.Name, Changed: seal.Snapshot.Time, Awaited: [][]string{seal.Sites}}
	b.Objects, b.Bytes, b.Behind = int64(seal.Snapshot.Files), int64(seal.Snapshot.Bytes), api.Lags{}
	for _, site := range c.Catalog.Mesh.Keepers(r, id.Owner) {
		if !slices.Contains(seal.Sites, site) {
			b.Behind[site] = max(now.Sub(b.Changed), time.Millisecond).Seconds()
		}
	}
	return b
}

// deleted is shown for the buckets of which only restore points are left, or removed objects that have yet to get one.
func (c Census) deleted(r kv.Reader, host string, now time.Time) iter.Seq[api.Bucket] {
	return c.describe(r, host, now, func(name catalog.BucketName, exists bool) bool {
		return !exists && (c.Catalog.Buckets.HasPoints(r, name) || journal.Load(r, bucket.ID{Owner: name.Host, Name: name.Bucket}).State.Totals.Removed > 0)
	})
}

// heads is journal.Heads, with a zero head for each bucket of which the site has only the restore points of a clash.
func (c Census) heads(r kv.Reader, host string) iter.Seq2[bucket.ID, journal.Head] {
	order := func(a, b bucket.ID) int { return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Name, b.Name)) }
	var headless []bucket.ID
	for _, name := range c.Catalog.Buckets.AllClashed(r) {
		id := bucket.ID{Owner: name.Host, Name: name.Bucket}
		if (host == "" || host == name.Host) && journal.Load(r, id).Revision == 0 {
			headless = append(headless, id)
		}
	}
	slices.SortFunc(headless, order)
	return func(yield func(bucket.ID, journal.Head) bool) {
		for id, head := range journal.Heads(r, host) {
			for ; len(headless) > 0 && order(headless[0], id) < 0; headless = headless[1:] {
				if !yield(headless[0], journal.Head{}) {
					return
				}
			}
			if !yield(id, head) {
				return
			}
		}
		for len(headless) > 0 && yield(headless[0], journal.Head{}) {
			headless = headless[1:]
		}
	}
}

func (c Census) describe(r kv.Reader, host string, now time.Time, wanted func(name catalog.BucketName, exists bool) bool) iter.Seq[api.Bucket] {
	return func(yield func(api.Bucket) bool) {
		placed := c.Catalog.Mesh.Placement(r)
		for id, head := range c.heads(r, host) {
			info, exists := c.Journal.Info(r, id, head.Setup)
			if !info.ReadOnly && !c.keeps(placed, id.Owner) || !wanted(catalog.BucketName{Host: id.Owner, Bucket: id.Name}, exists) {
				continue
			}
			standing := across.Standing(r, c.Catalog, id, now)
			b := api.Bucket{Host: id.Owner, Name: id.Name, Changed: head.Unsealed, ReadOnly: info.ReadOnly}
			b.Objects, b.Bytes = head.Totals()
			b.Clashes, b.Behind = standing.Clashes, api.Lags{}
			for site, age := range standing.Behind {
				b.Behind[site] = age.Seconds()
			}
			shown := head.Seal
			if point := head.Shown; point != nil {
				shown, b.Objects, b.Bytes = point.ID, point.State.Totals.Objects, point.State.Totals.Bytes
			}
			if b.Changed.IsZero() {
				b.Changed = cmp.Or(c.timeOf(r, id, shown), head.Created)
			}
			if !yield(b) {
				return
			}
		}
	}
}

// timeOf returns the time of the seal or restore point that a bucket shows. A rolled-back site
// may show a seal that has since been freed, and then the bucket's newest stands for it.
func (c Census) timeOf(r kv.Reader, id bucket.ID, shown record.ID) time.Time {
	if e, known := c.Catalog.Snapshots.Lookup(r, shown); known {
		return e.Snapshot.Time
	}
	for _, dataset := range []string{record.SealsDataset(id.Name), record.PointsDataset(id.Name)} {
		for e := range c.Catalog.Snapshots.Dataset(r, id.Owner, dataset) {
			return e.Snapshot.Time
		}
	}
	return time.Time{}
}

func (c Census) list(ctx context.Context, req *api.BucketsRequest) (*api.BucketsResponse, error) {
	if caller := rpc.Caller(ctx); caller.Role == trust.Host && caller.Name != req.Host {
		return nil, rpc.Errorf(rpc.Denied, "%s may list only its own buckets", caller)
	}
	resp, buckets := &api.BucketsResponse{}, c.shown
	if req.Deleted {
		buckets = c.deleted
	}
	return resp, c.Group.Read(ctx, func(r kv.Reader) error {
		all := buckets(r, req.Host, clock.Now())
		if more := c.elsewhere(r, req.Host, clock.Now(), req.Deleted, true); len(more) > 0 {
			all = slices.Values(slices.SortedFunc(slices.Values(slices.AppendSeq(more, all)), func(a, b api.Bucket) int {
				return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Name, b.Name))
			}))
		}
		for b := range all {
			if n := len(resp.Buckets); n >= pageSize && resp.Buckets[n-1].Host != b.Host {
				resp.Next = resp.Buckets[n-1].Host
				break
			}
			if b.Host > req.After && rpc.Caller(ctx).Sees(b.Host) {
				c.addOwnLag(r, &b)
				resp.Buckets = append(resp.Buckets, b)
			}
		}
		return nil
	})
}

// addOwnLag says how far this site is behind, if it shows a bucket without writes that a member has.
func (c Census) addOwnLag(r kv.Reader, b *api.Bucket) {
	if b.ReadOnly || len(b.KeptAt) > 0 {
		return
	}
	id := bucket.ID{Owner: b.Host, Name: b.Name}
	for _, e := range across.Unshown(r, c.Catalog, id) {
		if !e.Lost() {
			lag := max(clock.Now().Sub(c.awaitedSince(r, id, &e)), time.Millisecond)
			b.Behind[c.Catalog.Site] = max(b.Behind[c.Catalog.Site], lag.Seconds())
		}
	}
}

// Section is the status.Section on buckets.
func (c Census) Section(_ context.Context, s *api.SiteStatus) error {
	totals := api.BucketTotals{BucketFigures: api.BucketFigures{Behind: api.Lags{}}}
	c.Group.Look(func(r kv.Reader) {
		c.warnOfClashes(r, s)
		c.warnOfOwed(r, s)
		counts := c.Catalog.Buckets.Counts(r)
		totals.Listed, totals.Expired = counts.Visible, counts.Trashed
		for _, site := range c.Catalog.Mesh.Placement(r).AllKeepers() {
			totals.Behind[site] = 0
		}
		delete(totals.Behind, c.Catalog.Site)
		for b := range c.shown(r, "", clock.Now()) {
			if !b.ReadOnly {
				totals.Count, totals.Objects, totals.Bytes = totals.Count+1, totals.Objects+b.Objects, totals.Bytes+b.Bytes
			}
			totals.Clashes += b.Clashes
			for site, seconds := range b.Behind {
				totals.Behind[site] = max(totals.Behind[site], seconds)
			}
		}
	})
	s.Buckets = totals
	return nil
}
