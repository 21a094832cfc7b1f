package replicate

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// A site that has the placement rules asks only for what it may have. These checks are for one that has lost them.

// getRemainsKnowing takes the place of getRemains at a site that has had a placement rule.
var getRemainsKnowing = rpc.Method[remainsRequest, remainsReply]{Path: "/v1/mesh/remains-knowing", Allow: rpc.MeshNodes, Reserve: 8 << 20}

// remainsRequest names chunks, and the records that the asker has. Nothing says whose the chunks are.
type remainsRequest struct {
	Names []chunk.Name  `cbor:"1,keyasint"`
	Have  record.Vector `cbor:"2,keyasint"`
}

// mayServe refuses the chunks of snapshots to a site outside the fence of one's host.
func (r *Replicator) mayServe(ctx context.Context, ids ...record.ID) (err error) {
	site := rpc.Caller(ctx).Site
	r.Group.Look(func(state kv.Reader) {
		if !members.OutsideSomeFence(state, site) {
			return
		}
		placement := r.Catalog.Mesh.Placement(state)
		for _, id := range ids {
			if e, known := r.Catalog.Snapshots.Lookup(state, id); !known || !placement.Of(e.Snapshot.Host).Allows(site) {
				err = rpc.Errorf(rpc.Elsewhere, "site %s does not know snapshot %s to be one that site %s may have", r.site, id.Short(), site)
				return
			}
		}
	})
	return err
}

// mayServeByName refuses any chunk to a site that is outside some fence, unless that has this site's rules.
func (r *Replicator) mayServeByName(ctx context.Context, have record.Vector) (err error) {
	site := rpc.Caller(ctx).Site
	r.Group.Look(func(state kv.Reader) {
		if members.OutsideSomeFence(state, site) && !have.Covers(members.RulePositions(state)) {
			err = rpc.Errorf(rpc.Elsewhere, "site %s has yet to get the placement rules of site %s", site, r.site)
		}
	})
	return err
}

// recordsIfRuled returns the site's records for a remainsRequest, or nil if it knows of no placement rule.
func (r *Replicator) recordsIfRuled() (have record.Vector) {
	r.Group.Look(func(state kv.Reader) {
		if kv.Format(state) >= 6 && members.EverRuled(state) {
			have = ledger.Vector(state)
		}
	})
	return have
}
