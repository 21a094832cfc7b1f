package across

import (
	"context"
	"errors"
	"net/http"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	// sharedTopic has a value for each bucket that is shared.
	sharedTopic = "bucket-shared"
	// page is the most restore points in one reply.
	page = 5000
	// minPrefix keeps a stray short argument from naming a restore point.
	minPrefix = 4
)

func sharedKey(id bucket.ID) string { return id.Owner + "/" + id.Name }

func isShared(r kv.Reader, id bucket.ID) bool {
	_, shared := settings.Get(r, sharedTopic, sharedKey(id))
	return shared
}

func (s *Service) serve() {
	api.BucketPoints.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.points))
	api.OpenBucketPoint.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.open))
	api.RevertBucket.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.revert))
	consensus.ServeAtLeader(s.Group, revertAtLeader, s.revertAtLeader)
	askWrites.Handle(s.Mux, s.serveWrites)
	consensus.ServeAtLeader(s.Group, sealAtLeader, s.sealAtLeader)
	askFailing.Handle(s.Mux, s.serveFailing)
	api.MakeBucketPoint.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.makePoint))
	api.DismissClashes.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.dismiss))
	api.AcceptBucketLoss.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.acceptLoss))
	api.ShareBucket.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.share))
}

// known returns a bucket that the caller may name, of which the site has heard, and that it keeps.
func (s *Service) known(ctx context.Context, b api.NamedBucket) (bucket.ID, error) {
	id := bucket.ID{Owner: b.Host, Name: b.Name}
	if !mayKnow(ctx, b.Host) {
		return id, rpc.Errorf(rpc.Denied, "a host can name only its own buckets")
	}
	return id, s.Group.Read(ctx, func(r kv.Reader) error {
		if bucket.CheckName(b.Name) != nil || s.Catalog.Buckets.UnfreedSeals(r, b.Host, b.Name) == 0 && !journal.Load(r, id).Exists &&
			!s.Catalog.Buckets.HasPoints(r, catalog.BucketName{Host: b.Host, Bucket: b.Name}) {
			return rpc.Errorf(rpc.NotFound, "site %s knows of no bucket %q of host %q", s.Catalog.Site, b.Name, b.Host)
		}
		return s.Catalog.Mesh.MustKeep(r, b.Host)
	})
}

func (s *Service) points(ctx context.Context, req *api.BucketPointsRequest) (*api.BucketPointsResponse, error) {
	id, err := s.known(ctx, req.Bucket)
	if err != nil {
		return nil, err
	}
	resp := &api.BucketPointsResponse{}
	err = s.Group.Read(ctx, func(r kv.Reader) error {
		clashing := map[record.ID]bool{}
		for _, point := range s.Catalog.Buckets.ClashPoints(r, id.Owner, id.Name) {
			clashing[point] = true
		}
		for e := range s.Catalog.Buckets.Points(r, catalog.BucketName{Host: id.Owner, Bucket: id.Name}, req.After) {
			state, err := tree.StateOf(&e.Snapshot)
			if err != nil {
				return err
			}
			p := api.BucketPoint{ID: e.ID, Clash: clashing[e.ID], Objects: state.Totals.Objects, Bytes: state.Totals.Bytes, Removed: state.Totals.Removed}
			p.Origin, p.Time = e.Snapshot.Sealed()
			p.Damaged = !e.Listed()
			if resp.Points = append(resp.Points, p); len(resp.Points) == page {
				resp.Next = e.Cursor()
				break
			}
		}
		return nil
	})
	if err == nil && len(resp.Next) == 0 {
		_, err = s.Buckets.Gate.SettleShown(ctx)
	}
	return resp, err
}

// findPoint returns the restore point that the first digits of its ID name.
func (s *Service) findPoint(ctx context.Context, prefix string) (*catalog.Entry, error) {
	if len(prefix) < minPrefix {
		return nil, rpc.Errorf(rpc.Invalid, "name a restore point by at least %d digits of its ID", minPrefix)
	}
	var found []catalog.Entry
	err := s.Group.Read(ctx, func(r kv.Reader) error {
		for e := range s.Catalog.Snapshots.ByPrefix(r, prefix) {
			if e.Snapshot.Kind != record.KindPoint || !mayKnow(ctx, e.Snapshot.Host) {
				continue
			}
			if err := s.Catalog.Mesh.MustKeep(r, e.Snapshot.Host); err != nil {
				return err
			}
			if s.Catalog.Buckets.CanOpen(r, e.ID) {
				found = append(found, e)
			}
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case len(found) > 1:
		return nil, rpc.Errorf(rpc.Invalid, "several restore points start with %q; give more digits", prefix)
	case len(found) == 0:
		return nil, rpc.Errorf(rpc.NotFound, "site %s lists no restore point %q", s.Catalog.Site, prefix)
	case found[0].Expired():
		return nil, rpc.Errorf(rpc.Conflict, "restore point %s is in the trash: run `meshvault undelete %[1]s` first", found[0].ID.Short())
	}
	return &found[0], nil
}

func (s *Service) open(ctx context.Context, req *api.OpenBucketPointRequest) (*api.OpenedBucketPoint, error) {
	point, err := s.findPoint(ctx, req.Point)
	if err != nil {
		return nil, err
	}
	opened := &api.OpenedBucketPoint{ID: point.ID, Host: point.Snapshot.Host, Name: req.As, Site: s.Catalog.Site}
	how := journal.Rewinding{WithRemoved: req.Removed || !req.Before.IsZero(), Before: req.Before}
	return opened, forOperator(s.Buckets.Show(ctx, bucket.ID{Owner: opened.Host, Name: req.As}, opened.ID, how), req.As)
}

func (s *Service) dismiss(ctx context.Context, req *api.NamedBucket) (*api.IDs, error) {
	id, err := s.known(ctx, *req)
	if err != nil {
		return nil, err
	}
	points := &api.IDs{}
	s.Group.Look(func(r kv.Reader) { points.IDs = s.Catalog.Buckets.ClashPoints(r, id.Owner, id.Name) })
	_, err = s.commands.dismiss.Propose(ctx, s.Group, &points.IDs)
	return points, err
}

func (s *Service) acceptLoss(ctx context.Context, req *api.NamedBucket) (*api.BucketLoss, error) {
	id, err := s.known(ctx, *req)
	if err != nil {
		return nil, err
	}
	if head, accepted, err := s.acceptForgone(ctx, id); accepted {
		objects, _ := head.Totals()
		return &api.BucketLoss{ObjectsBefore: objects, Objects: objects}, err
	}
	before, after, err := s.Buckets.AcceptLoss(ctx, id)
	return &api.BucketLoss{ObjectsBefore: before, Objects: after}, err
}

func (s *Service) share(ctx context.Context, req *api.ShareBucketRequest) (*rpc.Empty, error) {
	id, err := s.known(ctx, req.Bucket)
	if err != nil {
		return nil, err
	}
	var value []byte
	if req.Shared {
		value = []byte{1}
	}
	return &rpc.Empty{}, s.Gossip.Set(ctx, sharedTopic, sharedKey(id), value)
}

// mayKnow reports whether the caller may learn of a host's buckets.
func mayKnow(ctx context.Context, host string) bool {
	return rpc.Caller(ctx).Sees(host)
}

// forOperator rewords S3's refusal of a bucket's name.
func forOperator(err error, name string) error {
	refusal, ok := errors.AsType[*s3err.Error](err)
	switch {
	case !ok:
		return err
	case refusal.Status >= http.StatusInternalServerError:
		return rpc.Errorf(rpc.Unavailable, "%w", err)
	}
	return rpc.Errorf(rpc.Invalid, "can't make bucket %q: %s", name, refusal.Message)
}
