package across

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// view gives the rules what the site's state has of one bucket.
type view struct {
	seals.Bucket
	// points reads the state, and so is valid only as long as that is.
	points iter.Seq[*seals.Seal]
	// err is about a seal or a restore point that could not be read, and that the rules therefore do not see.
	err error
}

func look(r kv.Reader, c *catalog.Catalog, id bucket.ID) *view {
	v := &view{Bucket: seals.Bucket{Site: c.Site, Members: c.Mesh.Keepers(r, id.Owner)}}
	v.PointsForked = c.Snapshots.Forked(r, id.Owner, record.PointsDataset(id.Name))
	freed, known := catalog.FreedPoint(r, catalog.BucketName{Host: id.Owner, Bucket: id.Name})
	if known {
		v.Freed, v.err = tree.StateOf(&freed)
	}
	head := journal.Load(r, id)
	for _, e := range relevantSeals(r, c, id, v.Members, freed.Order) {
		if s := v.seal(&e); s != nil {
			if v.Seals = append(v.Seals, s); s.ID == head.Seal {
				v.Head = s
			}
		}
	}
	if v.Head == nil && !head.Seal.IsZero() {
		if e, known := c.Snapshots.Lookup(r, head.Seal); known {
			v.Head = v.seal(&e)
		}
		if v.Head == nil {
			v.Head = &seals.Seal{ID: head.Seal, State: head.State}
		}
		v.Head.Expired, v.Seals = true, append(v.Seals, v.Head)
	}
	v.points = func(yield func(*seals.Seal) bool) {
		for e := range c.Snapshots.Dataset(r, id.Owner, record.PointsDataset(id.Name)) {
			p := v.seal(&e)
			if p == nil {
				continue
			}
			if p.Expired, p.Aged = e.Expired(), e.Aged; !yield(p) {
				return
			}
		}
	}
	return v
}

func (v *view) seal(e *catalog.Entry) *seals.Seal {
	s := &e.Snapshot
	state, err := tree.StateOf(s)
	if err != nil {
		v.err = err
		return nil
	}
	sites := slices.DeleteFunc(e.Sites, func(site string) bool { return site == v.Site }) // An old log of this site may say that it lists it.
	if e.Listed() {
		sites = append(sites, v.Site)
	}
	return &seals.Seal{ID: e.ID, Order: s.Order, Origin: s.Origin, Time: s.Time, State: state, Ancestors: e.Ancestors, Sites: sites}
}
