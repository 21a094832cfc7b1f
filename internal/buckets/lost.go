package buckets

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// One look at a tree stops at mostMissing chunks, and names mostLost versions.
const mostMissing, mostLost = 4096, 1000

var (
	errMuchMissing = errors.New("enough missing chunks were found")
	errLostObjects = rpc.Errorf(rpc.Unavailable, "no site has the bytes of some of its objects; delete those that `meshvault check` names")
)

// mend is given chunks of a state that the site lacks, and returns a state that lacks fewer.
//
// It asks the other members for them. Those that each says it lacks too are lost, and a seal does without the removed
// versions that need them. If versions that clients can see need them, it names those, and fails until they are removed.
func (s *Store) mend(ctx context.Context, nodes *nodes, step journal.Step, state tree.State, missing []chunk.Name) (tree.State, error) {
	lost, err := s.lostAmong(ctx, missing)
	if err != nil {
		return state, err
	}
	if len(lost) == 0 {
		return state, lacked(missing[0])
	}
	loss := journal.Loss{Bucket: step.Bucket, Seal: step.From}
	mended, err := tree.WithoutLost(ctx, nodes, state, lost, func(v bucket.Version) {
		if loss.More = len(loss.Versions) == mostLost; !loss.More {
			loss.Versions = append(loss.Versions, bucket.Position{Key: v.Key, ID: v.ID})
		}
	})
	switch {
	case err != nil:
		return state, err
	case len(loss.Versions) > 0:
		return state, s.refuseFor(ctx, loss)
	case mended.Root == state.Root:
		return state, rpc.Errorf(rpc.Unavailable, "no site has all of the bucket's list of keys; see `meshvault bucket accept-loss --help`")
	}
	return mended, nil
}

// lostAmong fetches chunks from the other members, and returns those that no site has.
func (s *Store) lostAmong(ctx context.Context, missing []chunk.Name) (map[chunk.Name]bool, error) {
	lost, err := s.Replicator.Recover(ctx, missing)
	if len(lost) > 0 && !s.Chunks.Health.AllPresent(ctx) {
		return nil, rpc.Errorf(rpc.Unavailable, "the site lacks part of the bucket, but a node or disk that is away may have it")
	}
	return lost, err
}

func lacked(name chunk.Name) error {
	return rpc.Errorf(rpc.Unavailable, "the site lacked chunk %s of the bucket", name)
}

// refuseFor records a loss, and returns the error that it gives a seal.
func (s *Store) refuseFor(ctx context.Context, loss journal.Loss) error {
	var known journal.Loss
	s.Group.Look(func(r kv.Reader) { known = s.Journal.LossOf(r, loss.Bucket) })
	if known.More != loss.More || !slices.Equal(known.Versions, loss.Versions) {
		if err := s.Journal.NoteLoss(ctx, loss); err != nil {
			return err
		}
	}
	return errLostObjects
}

// WaitsForDeletes reports whether lost objects keep a bucket's journal from being sealed.
func (s *Store) WaitsForDeletes(id bucket.ID) (waits bool) {
	s.Group.Look(func(r kv.Reader) {
		waits = len(s.Journal.LossOf(r, id).Versions) > 0 && !new(journal.Load(r, id)).IsSealed()
	})
	return waits
}
