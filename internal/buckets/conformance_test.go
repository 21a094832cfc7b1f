package buckets_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// spread writes at one node and reads at another. If eager, it seals every other write at once.
type spread struct {
	bucket.Store
	writer *meshtest.Node
	eager  bool
	writes atomic.Int64
}

func (s *spread) Stage(ctx context.Context, id bucket.ID, at bucket.Place, size int64, data io.Reader) (bucket.Content, error) {
	if _, err := s.writer.Group.Barrier(ctx); err != nil { // The door does so before each request, or else passes that on to another node.
		return nil, err
	}
	return s.writer.Buckets.Stage(ctx, id, at, size, data)
}

func (s *spread) Apply(ctx context.Context, id bucket.ID, changes ...bucket.Change) ([]bucket.Result, error) {
	results, err := s.writer.Buckets.Apply(ctx, id, changes...)
	if err == nil && s.eager && s.writes.Add(1)%2 == 0 {
		err = s.writer.Buckets.Seal(ctx, id)
		for tries := 1; tries < 3 && errors.Is(err, gate.ErrOvertaken); tries++ { // A slow node has voided the proof.
			err = s.writer.Buckets.Seal(ctx, id)
		}
		if errors.Is(err, journal.ErrMoved) { // The leader was first.
			err = nil
		}
	}
	return results, err
}

func TestConformance(t *testing.T) {
	for name, eager := range map[string]bool{"mostly in the journal": false, "mostly in the tree": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s3test.Run(t, func(t *testing.T) s3test.Subject {
				var ahead atomic.Int64
				_, sites := meshtest.Start(t, meshtest.Options{LockClock: func() (wall, steady time.Time) {
					now := time.Now().Add(time.Duration(ahead.Load()))
					return now.Round(0), now
				}})
				lead := sites[0].Lead()
				sites[0].Eventually("the site to serve buckets", func() bool {
					_, err := lead.Buckets.Buckets(t.Context(), s3test.Owner)
					return err == nil
				})
				return s3test.Subject{
					Store:   &spread{Store: lead.Buckets, writer: sites[0].Follower(), eager: eager},
					Advance: func(d time.Duration) { ahead.Add(int64(d)) },
					OpenReadOnly: func(ctx context.Context, id bucket.ID, as string) error {
						meshtest.Must(t, lead.Buckets.Replace(ctx, id, func(_ context.Context, seal record.ID, _ tree.State, _ tree.Nodes) (buckets.Next, error) {
							return buckets.Next{Points: []catalog.Point{{Seal: seal, Time: time.Now()}}}, nil
						}))
						var point record.ID
						lead.Group.Look(func(r kv.Reader) {
							for e := range sites[0].Catalog.Snapshots.Dataset(r, id.Owner, record.PointsDataset(id.Name)) {
								point = e.ID
							}
						})
						return lead.Buckets.Show(ctx, bucket.ID{Owner: id.Owner, Name: as}, point, journal.Rewinding{})
					},
				}
			})
		})
	}
}
