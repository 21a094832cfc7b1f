package census

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// A status names the clashes of mostNamed buckets, and the sides of those with at most mostClashPoints, since it compares each pair.
const mostNamed, mostClashPoints = 10, 512

// warnOfClashes tells how to mend each bucket that has a clash.
func (c Census) warnOfClashes(r kv.Reader, s *api.SiteStatus) {
	names := c.Catalog.Buckets.AllClashed(r)
	slices.SortFunc(names, func(a, b catalog.BucketName) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Bucket, b.Bucket))
	})
	for _, name := range names[:min(len(names), mostNamed)] {
		if sides := c.sides(r, name); sides != "" {
			s.Warn("bucket %s of %s has a clash, since sites changed it while apart; its sides are the restore points %s. "+
				"If its program finds it broken, run `meshvault bucket revert ID` with the side of the site where the host wrote last. "+
				"That removes the writes since, which stay in a restore point. Then run `meshvault bucket dismiss %[1]s --host %[2]s`",
				name.Bucket, name.Host, sides)
		}
		if rescued := c.rescued(r, name); rescued != "" {
			s.Warn("bucket %s of %s has a clash, since a site was lost during a copy; the objects that had arrived are in the restore point %s. "+
				"They may need others that never did, so do not revert to it: run `meshvault bucket open ID --as NAME`, and copy back what you need. "+
				"Then run `meshvault bucket dismiss %[1]s --host %[2]s`", name.Bucket, name.Host, rescued)
		}
	}
	if len(names) > mostNamed {
		s.Warn("more buckets with a clash, which `meshvault bucket list` names: %d", len(names)-mostNamed)
	}
}

// listedAs returns the ID under which `bucket points` lists a restore point, which may be that of a twin.
func (c Census) listedAs(r kv.Reader, point *record.Snapshot) record.ID {
	if first, _ := c.Catalog.Snapshots.ByKey(r, point.Key); first.Visible() && first.Held {
		return first.ID
	}
	return point.ID()
}

// rescued names the restore points with what had arrived of a bucket from lost sites, if there are any.
func (c Census) rescued(r kv.Reader, name catalog.BucketName) string {
	var ids []string
	for snapshot := range c.Catalog.Buckets.ClashSnapshots(r, name) {
		if snapshot.IsRescue() && len(ids) < mostNamed {
			ids = append(ids, c.listedAs(r, snapshot).Short())
		}
	}
	slices.Sort(ids)
	return strings.Join(slices.Compact(ids), " and ")
}

// sides describes the restore points that are the sides of a bucket's last clash between writers, if it has had one.
func (c Census) sides(r kv.Reader, name catalog.BucketName) string {
	const unnamed = "that `meshvault bucket points` marks"
	var points []*seals.Seal
	for snapshot := range c.Catalog.Buckets.ClashSnapshots(r, name) {
		if snapshot.IsRescue() {
			continue
		}
		state, err := tree.StateOf(snapshot)
		if err != nil || len(points) == mostClashPoints {
			return unnamed
		}
		p := &seals.Seal{ID: c.listedAs(r, snapshot), State: state}
		p.Origin, p.Time = snapshot.Sealed()
		points = append(points, p)
	}
	if len(points) == 0 {
		return ""
	}
	var described []string
	for _, p := range seals.Sides(points) {
		described = append(described, fmt.Sprintf("%s (%s, %s)", p.ID.Short(), p.Origin, p.Time.UTC().Format(time.RFC3339)))
	}
	return cmp.Or(strings.Join(described, " and "), unnamed)
}
