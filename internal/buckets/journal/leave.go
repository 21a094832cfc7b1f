package journal

import (
	"context"
	"sync"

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

// A site that keeps a bucket again may get an older state of it than the one that it left. Two rules make that safe:
//
//   - It numbers its writes in a new log. A later number in the old one would make every site take the writes in between for removed.
//   - It owes its clients the writes that it had shown, and answers them only once it has those back, or no member can supply them.

// LeaveFormat is the first in which a site keeps those rules. Until it is on, a former keeper stays with its head.
const LeaveFormat = 7

// log returns the one in which the site numbers its writes to the bucket.
func (h *Head) log(r kv.Reader) record.Log { return ledger.Now(r).Log ^ record.Log(h.Departures) }

// OwnLogs returns a test for the logs in which a site has numbered writes. Its first call reads all of the catalog's logs.
func OwnLogs(r kv.Reader, site string) func(record.Log) bool {
	const departureBits = 16
	own := sync.OnceValue(func() map[record.Log]bool {
		own := map[record.Log]bool{}
		for log, head := range ledger.Heads(r) {
			own[log>>departureBits] = own[log>>departureBits] || head.Site == site
		}
		return own
	})
	return func(log record.Log) bool { return own()[log>>departureBits] }
}

// Owed returns the last writes that the site showed when it left the bucket, unless it has noted that they are back or forgone.
func (h *Head) Owed() record.Vector {
	owed := record.Vector{}
	owed.Merge(h.LeftWith)
	if h.Left != nil && h.Left.Seq > 0 {
		owed.Merge(record.Vector{h.Left.Log: h.Left.Seq})
	}
	return owed
}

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
		if kv.Format(tx) >= LeaveFormat {
			h.Departures++
			h.LeftWith, h.Left = was.Owed(), nil
			for _, last := range was.State.Writes.Heads {
				h.LeftWith.Merge(record.Vector{last.Log: last.Seq})
			}
		} else if last := h.State.Writes.Vector()[log]; last > 0 {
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

// Settlement ends the wait for what a site owes of a bucket.
type Settlement struct {
	Bucket bucket.ID
	// Departures is that of the head for which this was decided.
	Departures uint16
	// Forgone has the writes of which operators are to be told that they are missing. It replaces the head's.
	Forgone record.Vector
}

// Settle makes a Settlement. It fails with ErrMoved if the site has left the bucket again.
func (j *Journal) Settle(ctx context.Context, s Settlement) error {
	_, err := j.settle().Propose(ctx, j.group, &s)
	return err
}

func (u rules) settle() consensus.Command[Settlement, rpc.Empty] {
	apply := func(tx kv.Tx, _ consensus.Position, s *Settlement) (*rpc.Empty, error) {
		was := Load(tx, s.Bucket)
		if was.Departures != s.Departures {
			return nil, ErrMoved
		}
		h := was
		if h.Left, h.LeftWith, h.Forgone = nil, nil, nil; len(s.Forgone) > 0 {
			h.Forgone = s.Forgone
		}
		h.save(tx, s.Bucket, &was)
		return &rpc.Empty{}, nil
	}
	return consensus.Command[Settlement, rpc.Empty]{Kind: "bucket.settle", Format: LeaveFormat, Apply: apply}
}
