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
		s.Warn("bucket %s of %s has a clash, since sites changed it while apart or one was lost during a copy; its sides are the restore points %s. "+
			"If its program finds it broken, run `meshvault bucket revert ID` with the side of the site where the host wrote last. "+
			"That removes the writes since, which stay in a restore point. Then run `meshvault bucket dismiss %[1]s --host %[2]s`",
			name.Bucket, name.Host, c.sides(r, name))
	}
	if len(names) > mostNamed {
		s.Warn("more buckets with a clash, which `meshvault bucket list` names: %d", len(names)-mostNamed)
	}
}

// sides describes the restore points that are the sides of a bucket's last clash.
func (c Census) sides(r kv.Reader, name catalog.BucketName) string {
	const unnamed = "that `meshvault bucket points` marks"
	var points []*seals.Seal
	for snapshot := range c.Catalog.Buckets.ClashSnapshots(r, name) {
		state, err := tree.StateOf(snapshot)
		if err != nil || len(points) == mostClashPoints {
			return unnamed
		}
		p := &seals.Seal{ID: snapshot.ID(), State: state}
		p.Origin, p.Time = snapshot.Sealed()
		if first, _ := c.Catalog.Snapshots.ByKey(r, snapshot.Key); first.Visible() && first.Held { // `bucket points` lists this twin.
			p.ID = first.ID
		}
		points = append(points, p)
	}
	var described []string
	for _, p := range seals.Sides(points) {
		described = append(described, fmt.Sprintf("%s (%s, %s)", p.ID.Short(), p.Origin, p.Time.UTC().Format(time.RFC3339)))
	}
	return strings.Join(described, " and ")
}
