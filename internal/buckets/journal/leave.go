package journal

import (
	"context"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// leaving gives up the head of a bucket that the site no longer keeps.
type leaving struct {
	Bucket bucket.ID
	From   record.ID
}

// Leave makes the site show nothing of a bucket, and ends its uploads. That unpins its seal, which stays listed until
// it has expired, or every keeper has answered for it. It fails with ErrMoved unless the head is from and has no pages.
func (j *Journal) Leave(ctx context.Context, id bucket.ID, from record.ID) error {
	_, err := j.leave().Propose(ctx, j.group, &leaving{id, from})
	return err
}

func (u rules) leave() consensus.Command[leaving, rpc.Empty] {
	return consensus.Command[leaving, rpc.Empty]{Kind: "bucket.leave", Format: 6, Apply: func(tx kv.Tx, _ consensus.Position, l *leaving) (*rpc.Empty, error) {
		was := Load(tx, l.Bucket)
		if was.Seal != l.From || !was.IsSealed() || members.RecordedPlacement(tx).Of(l.Bucket.Owner).Keeps(u.catalog.Site) {
			return nil, ErrMoved
		}
		h, log := was, ledger.Now(tx).Log
		if last := h.State.Writes.Vector()[log]; last > 0 {
			h.Left = &record.Dot{Log: log, Seq: last}
		}
		h.Seal, h.State = record.ID{}, tree.State{}
		h.Revision++
		h.takeSetup(tx, l.Bucket)
		tx.Delete(bucketKey(losses, l.Bucket))
		pin.Move(tx, was.Seal, h.Seal)
		h.save(tx, l.Bucket, &was)
		return &rpc.Empty{}, nil
	}}
}

// AwaitsOwnWrites reports whether the site has left the bucket, and has yet to get back what it wrote before in its present log.
// A write made now would have a later number in that log, and so make every site take the earlier ones for removed.
func (h *Head) AwaitsOwnWrites(r kv.Reader) bool {
	return h.Left != nil && h.Left.Seq > 0 && h.Left.Log == ledger.Now(r).Log && !h.State.Writes.MayOmit() && !h.State.Writes.Vector().Has(*h.Left)
}
