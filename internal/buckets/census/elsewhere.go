package census

import (
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/across"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// keeps reports whether this site serves a host's buckets.
func (c Census) keeps(placed members.Placement, host string) bool {
	return !placed.Ruled() || placed.Of(host).Keeps(c.Catalog.Site)
}

// elsewhere describes, by their seals' records, the buckets of a host or of all that only other sites serve.
// With coming, those include the ones that this site is to keep, and does not show yet.
func (c Census) elsewhere(r kv.Reader, host string, now time.Time, deleted, coming bool) (all []api.Bucket) {
	if !members.EverRuled(r) {
		return nil
	}
	names, _ := c.Catalog.Buckets.Changed(r, 0)
	placed := c.Catalog.Mesh.Placement(r)
	for _, name := range names {
		id := bucket.ID{Owner: name.Host, Name: name.Bucket}
		if host != "" && host != name.Host {
			continue
		}
		if head := journal.Load(r, id); c.keeps(placed, name.Host) && (!coming || head.Exists || !head.Seal.IsZero() || c.clashed(r, name)) {
			continue
		}
		standing, seal := across.StandingElsewhere(r, c.Catalog, id, now)
		state, err := tree.StateOf(&seal.Snapshot)
		if seal.ID.IsZero() || err != nil || state.Exists() == deleted && (deleted || standing.Clashes == 0) || deleted && !c.Catalog.Buckets.HasPoints(r, name) {
			continue
		}
		b := api.Bucket{Host: id.Owner, Name: id.Name, Changed: seal.Snapshot.Time, Awaited: [][]string{seal.Sites}, KeptAt: placed.Keepers(id.Owner)}
		b.Objects, b.Bytes, b.Clashes, b.Behind = state.Totals.Objects, state.Totals.Bytes, standing.Clashes, api.Lags{}
		b.Lost = seal.Lost()
		for site, age := range standing.Behind {
			b.Behind[site] = age.Seconds()
		}
		all = append(all, b)
	}
	return all
}
