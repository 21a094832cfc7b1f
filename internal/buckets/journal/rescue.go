package journal

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// Rescue is the outcome of a search for the objects of a bucket's lost seals.
type Rescue struct {
	Bucket bucket.ID
	// Searched has the writes that need no further search.
	Searched record.Vector
	// Point is the encoded restore point with what was found, if anything was. Claim is the gate's for its tree.
	Point []byte
	Claim gate.Claim
}

// Searched returns that of the bucket's last Rescue.
func Searched(r kv.Reader, id bucket.ID) record.Vector {
	searched, _ := kv.Load[record.Vector](r, bucketKey(rescues, id))
	return searched
}

// NoteRescue stores a Rescue, and lists its restore point.
func (j *Journal) NoteRescue(ctx context.Context, r Rescue) error {
	_, err := j.noteRescue().Propose(ctx, j.group, &r)
	return err
}

func (u rules) noteRescue() consensus.Command[Rescue, rpc.Empty] {
	return consensus.Command[Rescue, rpc.Empty]{Kind: "bucket.rescue", Format: 5, Apply: func(tx kv.Tx, _ consensus.Position, r *Rescue) (*rpc.Empty, error) {
		if r.Point != nil {
			point, err := record.DecodeSnapshot(r.Point)
			if err == nil {
				err = gate.Rules{Catalog: u.catalog}.Accept(tx, r.Claim)
			}
			if err == nil {
				err = u.catalog.Buckets.AddPoint(tx, point)
			}
			if err != nil {
				return nil, err
			}
		}
		kv.Store(tx, bucketKey(rescues, r.Bucket), r.Searched)
		return &rpc.Empty{}, nil
	}}
}
