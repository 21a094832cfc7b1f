package across

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// pointTries is how often a step of makePoint is checked afresh when a new seal, a collection or damage overtakes it.
const pointTries = 3

// claimedPoint is a restore point as the log has it.
type claimedPoint struct {
	catalog.Point
	Claim *gate.Claim `cbor:",omitzero" format:"5"`
}

func (p *claimedPoint) apply(tx kv.Tx, c *catalog.Catalog) error {
	if p.Claim != nil {
		if err := (gate.Rules{Catalog: c}).Accept(tx, *p.Claim); err != nil {
			return err
		}
	}
	return c.Buckets.CommitPoint(tx, p.Point)
}

// listPoint adds a restore point with the state of a seal, if the site has all of that with a spare.
func (s *Service) listPoint(ctx context.Context, id bucket.ID, seal record.ID) error {
	proof, err := s.Buckets.Gate.CheckListed(ctx, seal)
	if err != nil {
		return err
	}
	return s.Buckets.Gate.PresentConfirmed(ctx, id.Owner, proof, func(c gate.Claim) error {
		point := &claimedPoint{Point: catalog.Point{Seal: seal, Time: clock.Now()}}
		if s.Group.Format() >= 5 {
			point.Claim = &c
		}
		_, err := s.commands.point.Propose(ctx, s.Group, point)
		return err
	})
}

// makePoint lists the point before it has the gate confirm it, since a busy bucket's seal does not outlast a check for rot.
func (s *Service) makePoint(ctx context.Context, req *api.NamedBucket) (*rpc.Empty, error) {
	id, err := s.known(ctx, *req)
	if err != nil {
		return nil, err
	}
	for range pointTries { // The leader may seal the same writes meanwhile. No point is listed yet, so the client may repeat a Busy call.
		if err = s.Buckets.Seal(ctx, id); rpc.CodeOf(err) != rpc.Busy {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	var head journal.Head
	err = retry(func() error {
		s.Group.Look(func(r kv.Reader) { head = journal.Load(r, id) })
		if head.Seal.IsZero() {
			return rpc.Errorf(rpc.NotFound, "site %s does not have bucket %s yet", s.Catalog.Site, id.Name)
		}
		return s.listPoint(ctx, id, head.Seal)
	})
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, retry(func() error { return s.confirmPoint(ctx, id, head.State.Root) })
}

// confirmPoint has the gate confirm the bucket's newest restore point of a tree.
func (s *Service) confirmPoint(ctx context.Context, id bucket.ID, root chunk.Name) error {
	var point catalog.Entry
	s.Group.Look(func(r kv.Reader) {
		for e := range s.Catalog.Buckets.Points(r, catalog.BucketName{Host: id.Owner, Bucket: id.Name}, nil) {
			if e.Listed() && e.Snapshot.Root == root {
				point = e
				return
			}
		}
	})
	proof, err := s.Buckets.Gate.CheckListed(ctx, point.ID)
	if err != nil {
		return err
	}
	return s.Buckets.Gate.Reconfirm(ctx, gate.Reuse{Snapshot: &point.Snapshot, Proof: proof})
}

func retry(step func() error) (err error) {
	for range pointTries {
		if err = step(); !gate.MayRetry(err) {
			return err
		}
	}
	return rpc.Errorf(rpc.Conflict, "the restore point is not confirmed: %v", err) // On Busy, the client would add points without end.
}
