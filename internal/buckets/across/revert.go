package across

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// revertAtLeader answers with the number of keys that it has changed. Only the leader can hold back a bucket's writes.
var revertAtLeader = rpc.Method[reversion, uint64]{Path: "/buckets/revert", Allow: rpc.SiteNodes, MaxBytes: 1 << 20}

// reversion names a bucket, and the state of the restore point to which it goes back.
type reversion struct {
	Bucket bucket.ID
	To     tree.State
	Origin consensus.Origin
}

func (s *Service) revert(ctx context.Context, req *api.RevertBucketRequest) (*api.RevertedBucket, error) {
	point, err := s.findPoint(ctx, req.Point)
	if err != nil {
		return nil, err
	}
	if !point.Listed() {
		return nil, rpc.Errorf(rpc.Conflict, "restore point %s is damaged: open it, and copy back what can be read", point.ID.Short())
	}
	to, err := tree.StateOf(&point.Snapshot)
	if err != nil {
		return nil, err
	}
	name, _ := record.BucketOf(point.Snapshot.Dataset)
	done := &api.RevertedBucket{ID: point.ID, Bucket: api.NamedBucket{Host: point.Snapshot.Host, Name: name}}
	id := bucket.ID{Owner: done.Bucket.Host, Name: name}
	blocked := s.Buckets.WaitsForDeletes(id)
	if blocked { // The site can take in the others' writes only once it is rid of its lost objects.
		if err := s.revertHere(ctx, id, to, done); err != nil {
			return nil, err
		}
	}
	if done.Unheard, err = s.awaitAllWrites(ctx, id); err != nil && blocked {
		return nil, rpc.Errorf(rpc.Conflict, "only the writes that this site had are reverted, since %v", err)
	} else if err != nil {
		return nil, err
	}
	return done, s.revertHere(ctx, id, to, done)
}

// revertHere reverts the writes that this site has, and adds the keys that it changes to done.
func (s *Service) revertHere(ctx context.Context, id bucket.ID, to tree.State, done *api.RevertedBucket) error {
	origin, release := s.Group.OriginOf(ctx)
	defer release()
	changed, err := consensus.CallLeader(ctx, s.Group, s.Buckets.Client, revertAtLeader, &reversion{id, to, origin})
	if err != nil {
		return err
	}
	done.Changed += *changed
	_, err = s.makePoint(ctx, &done.Bucket) // The gate confirms the new state, as it does a client's writes.
	return err
}

func (s *Service) revertAtLeader(ctx context.Context, req *reversion) (changed *uint64, _ error) {
	changed = new(uint64)
	if t := s.tender.Load(); t != nil { // The revert may end what has made merges fail.
		defer t.agenda.retryNow(req.Bucket)
	}
	return changed, s.Buckets.Rewrite(ctx, req.Bucket, func(ctx context.Context, head record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
		if head.IsZero() {
			return buckets.Next{}, rpc.Errorf(rpc.NotFound, "site %s does not have bucket %s yet", s.Catalog.Site, req.Bucket.Name)
		}
		var longestLock time.Duration
		var sealed catalog.Entry
		var refusal error
		s.Group.Look(func(r kv.Reader) {
			longestLock = catalog.LongestLock(r)
			sealed, _ = s.Catalog.Snapshots.Lookup(r, head)
			refusal = s.Buckets.MayAnswer(r, req.Bucket)
		})
		if refusal != nil {
			return buckets.Next{}, rpc.Errorf(rpc.Conflict, "site %s may lack writes to bucket %s: %v", s.Catalog.Site, req.Bucket.Name, refusal)
		}
		now, log := clock.Now(), record.Log(rand.Uint64())
		reverted, keys, err := tree.Revert(ctx, nodes, state, req.To, log, now, longestLock)
		if *changed = keys; err != nil || reverted.Root == state.Root {
			return buckets.Next{}, err
		}
		// An operator who has given up may have started the bucket's program again.
		if err := s.Group.Confirm(ctx, req.Origin); err != nil {
			return buckets.Next{}, err
		}
		next := buckets.Next{State: &reverted}
		if sealed.Listed() { // A state with lost objects can't become a restore point. Its other objects stay among the removed versions.
			next.Points = []catalog.Point{{Seal: head, Time: now}}
		}
		return next, nil
	})
}
