package journal

import (
	"context"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Loss names the versions that keep a bucket from being sealed, because no site has their bytes. It lasts until the next seal.
type Loss struct {
	Bucket bucket.ID
	// Seal must be the bucket's.
	Seal     record.ID
	Versions []bucket.Position
	More     bool
}

// LossOf returns the zero value for a bucket that has none.
func (j *Journal) LossOf(r kv.Reader, id bucket.ID) Loss {
	l, _ := kv.Load[Loss](r, bucketKey(losses, id))
	return codeLoss(j.decrypt, l)
}

// Losses yields those of all buckets.
func (j *Journal) Losses(r kv.Reader) iter.Seq[Loss] {
	return func(yield func(Loss) bool) {
		for _, value := range kv.Prefix(r, []byte(losses)) {
			if !yield(codeLoss(j.decrypt, kv.Decode[Loss](value))) {
				return
			}
		}
	}
}

// NoteLoss replaces a bucket's Loss.
func (j *Journal) NoteLoss(ctx context.Context, l Loss) error {
	j.group.Look(func(r kv.Reader) { l = codeLoss(j.encrypt(r), l) })
	_, err := j.noteLoss().Propose(ctx, j.group, &l)
	return err
}

func (rules) noteLoss() consensus.Command[Loss, rpc.Empty] {
	return consensus.Change("bucket.loss", func(tx kv.Tx, l *Loss) error {
		if Load(tx, l.Bucket).Seal != l.Seal {
			return ErrMoved
		}
		kv.Store(tx, bucketKey(losses, l.Bucket), l)
		return nil
	})
}

// removesLost reports whether a write removes a version of the bucket's Loss. Even a full journal takes that, or it would stay full.
func (d *Draft) removesLost(w tree.Write) bool {
	return w.Remove != nil && slices.Contains(d.journal.LossOf(d.reader, d.id).Versions, bucket.Position{Key: w.Remove.Key, ID: w.Remove.ID})
}
