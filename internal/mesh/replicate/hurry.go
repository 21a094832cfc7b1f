package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// hurryTopic is the catalog's topic in which each site, under its name, lists what its next leader should fetch first.
	hurryTopic = "hurry/1"
	// maxHurried is how many of the latest it lists.
	maxHurried = 64
)

func (r *Replicator) hurry(ctx context.Context, req *api.HurryRequest) (*api.HurryResponse, error) {
	if _, err := r.Group.Barrier(ctx); err != nil {
		return nil, err
	}
	var found []catalog.Entry
	var notKept error
	r.Group.View(func(state kv.Reader, _ consensus.Position) {
		for e := range r.Catalog.Snapshots.ByPrefix(state, req.Spec) {
			if !e.Expired() && rpc.Caller(ctx).Sees(e.Snapshot.Host) {
				found, notKept = append(found, e), r.Catalog.Mesh.MustKeep(state, e.Snapshot.Host)
				if len(found) > 1 {
					return
				}
			}
		}
	})
	switch {
	case len(found) == 0 || req.Spec == "":
		return nil, rpc.Errorf(rpc.NotFound, "site %s has not heard of a snapshot %.80q", r.site, req.Spec)
	case len(found) > 1:
		return nil, rpc.Errorf(rpc.Invalid, "several snapshots start with %q; give more digits", req.Spec)
	case found[0].Listed():
		return &api.HurryResponse{ID: found[0].ID, Listed: true}, nil
	case notKept != nil:
		return nil, notKept
	}
	_, err := consensus.CallLeader(ctx, r.Group, r.Client, askHurry, &found[0].ID)
	return &api.HurryResponse{ID: found[0].ID}, err
}

// hurry puts a snapshot before all others, in this term and the following.
func (d *director) hurry(id *record.ID) (*rpc.Empty, error) {
	d.noting.Lock()
	defer d.noting.Unlock()
	if noted := d.hurried(); !slices.Contains(noted, *id) {
		waiting := slices.DeleteFunc(noted, func(other record.ID) bool { return !d.look(other, 0).Fetched() })
		waiting = append(waiting[max(0, len(waiting)+1-maxHurried):], *id)
		if err := d.Gossip.Set(d.ctx, hurryTopic, d.site, kv.Encode(waiting)); err != nil {
			return nil, err
		}
	}
	found := d.lookUp(*id)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.addMissing(found)
	d.queue.Hurry(*id) // If it is not pending yet, followPending does that.
	return &rpc.Empty{}, nil
}

// hurryNoted hurries again what has been hurried at this site. It needs the director's mutex.
func (d *director) hurryNoted() {
	for _, id := range d.hurried() {
		d.queue.Hurry(id)
	}
}

// hurried returns the snapshots that were last hurried at this site. Some may have arrived.
func (r *Replicator) hurried() (ids []record.ID) {
	r.Group.View(func(state kv.Reader, _ consensus.Position) {
		if setting, ok := settings.Get(state, hurryTopic, r.site); ok && kv.Unmarshal(setting.Value, &ids) != nil {
			ids = nil
		}
	})
	return ids
}

func (r *Replicator) recheck(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
	return consensus.CallLeader(ctx, r.Group, r.Client, askRecheck, &rpc.Empty{})
}

func (d *director) recheck(*rpc.Empty) (*rpc.Empty, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.Recheck(time.Now())
	wait.Wake(d.wake)
	return &rpc.Empty{}, nil
}
