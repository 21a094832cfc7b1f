package front

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// others says what a list of this site's snapshots leaves out.
func (f *front) others(ctx context.Context, r kv.Reader, among *api.LatestRequest, buckets bool) (others api.Others) {
	for name := range f.datasets(ctx, r, catalog.DatasetName{Host: among.Host}) {
		if among.Host != "" && name.Host != among.Host {
			break
		}
		if name.OfBucket() && !buckets || !among.Covers(name.Host, name.Dataset) {
			continue
		}
		if e, found := f.Catalog.Snapshots.NewestAtOthers(r, name); found {
			others.Sites = slices.Compact(slices.Sorted(slices.Values(append(others.Sites, e.Sites...))))
			others.Stay = others.Stay || e.Elsewhere()
		}
	}
	return others
}

// shareCaveat says that this site's list is only a share, or returns "". It is for the program of release 0.5, which knows no placement rules.
// That takes it for a rebuild's caveat, so it asks another site, and warns if none has all.
func (f *front) shareCaveat(ctx context.Context, r kv.Reader, among *api.LatestRequest, buckets bool) string {
	if f.Catalog.Snapshots.Counts(r).Elsewhere == 0 {
		return ""
	}
	if others := f.others(ctx, r, among, buckets); others.Stay {
		return fmt.Sprintf("site %s keeps only a share of the snapshots, and there are more at %s; upgrade this program to see them all",
			f.Catalog.Site, strings.Join(others.Sites, ", "))
	}
	return ""
}

// shares returns a function that gives a host's share, and is quick for the same host again. The share is zero in a mesh without rules.
func (f *front) shares(r kv.Reader) func(host string) members.Share {
	if !catalog.Ruled(r) {
		return func(string) members.Share { return members.Share{} }
	}
	placed, last, share := f.Catalog.Mesh.Placement(r), "", members.Share{}
	return func(host string) members.Share {
		if host != last {
			last, share = host, placed.Of(host)
		}
		return share
	}
}
