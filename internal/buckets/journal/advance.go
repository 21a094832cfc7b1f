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
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// ReplaceFormat is the first in which a Step can replace writes that are not sealed.
const ReplaceFormat = 7

// Step takes a bucket from one seal to another.
type Step struct {
	Bucket bucket.ID
	// From must be the bucket's seal.
	From record.ID
	// UpTo is the last page that the next seal includes.
	UpTo uint64
	// Replaces says that the next seal has more than those pages, or less. The bucket must then have no later pages.
	// Before ReplaceFormat, UpTo must be sealed already.
	Replaces bool
	// OrBeside says that if it has later pages all the same, the site lists Commit and the Points, and the bucket stays as it is.
	OrBeside bool `cbor:",omitzero"`
	// The next seal is Commit, with Claim, or else the listed seal Switch, or else From.
	Commit *record.Snapshot `cbor:"-"`
	Claim  gate.Claim
	Switch record.ID
	// Points are made in the same entry.
	Points []catalog.Point
	// Arrivals has the writes that the next seal brings, if the bucket has Object Lock.
	Arrivals Arrivals
}

// step is a Step as the log has it.
type step struct {
	Step
	// Draft is the encoded Commit.
	Draft []byte
}

// Advance takes a step. It fails with ErrMoved if the bucket is not as the step expects.
func (j *Journal) Advance(ctx context.Context, s Step) error {
	logged := &step{Step: s}
	if s.Commit != nil {
		logged.Draft = s.Commit.Reencode()
	}
	_, err := j.advance().Propose(ctx, j.group, logged)
	return err
}

func (u rules) advance() consensus.Command[step, rpc.Empty] {
	return consensus.Change("bucket.advance", func(tx kv.Tx, s *step) error {
		was := Load(tx, s.Bucket)
		overtaken := s.Replaces && was.LastPage != s.UpTo
		if was.Seal != s.From || s.UpTo < was.SealedPage || overtaken && !s.OrBeside {
			return ErrMoved
		}
		for _, p := range s.Points {
			if err := u.catalog.Buckets.CommitPoint(tx, p); err != nil {
				return err
			}
		}
		if overtaken {
			_, err := u.nextSeal(tx, s)
			return err
		}
		s.Arrivals.note(tx, s.Bucket)
		h := was
		h.dropPages(tx, s.Bucket, s.UpTo)
		next, err := u.nextSeal(tx, s)
		if err != nil || next.IsZero() {
			return err
		}
		e, _ := u.catalog.Snapshots.Lookup(tx, next)
		if !e.Listed() || e.Released || e.Snapshot.Host != s.Bucket.Owner || e.Snapshot.Dataset != record.SealsDataset(s.Bucket.Name) {
			return rpc.Errorf(rpc.Conflict, "this site lists no seal %s of bucket %s", next.Short(), s.Bucket.Name)
		}
		if h.State, err = tree.StateOf(&e.Snapshot); err != nil {
			return err
		}
		h.Seal = next
		if s.Replaces {
			h.Revision++
			h.takeSetup(tx, s.Bucket)
		}
		tx.Delete(bucketKey(losses, s.Bucket))
		pin.Move(tx, was.Seal, h.Seal)
		h.save(tx, s.Bucket, &was)
		return nil
	})
}

func (u rules) nextSeal(tx kv.Tx, s *step) (record.ID, error) {
	if s.Draft == nil {
		return s.Switch, nil
	}
	if err := (gate.Rules{Catalog: u.catalog}).Accept(tx, s.Claim); err != nil {
		return record.ID{}, err
	}
	seal, err := record.DecodeSnapshot(s.Draft)
	if err != nil {
		return record.ID{}, err
	}
	return u.catalog.Listings.Commit(tx, seal)
}

func (h *Head) dropPages(tx kv.Tx, id bucket.ID, upTo uint64) {
	for h.SealedPage < upTo {
		h.SealedPage++
		h.Backlog.add(loadPage(tx, id, h.SealedPage).Tally, -1)
		tx.Delete(pageKey(id, h.SealedPage))
	}
	h.Unsealed = loadPage(tx, id, upTo+1).Time
}

// takeSetup makes the bucket what its new tree says. A real bucket takes its name from a restore point.
func (h *Head) takeSetup(tx kv.Tx, id bucket.ID) {
	info := h.State.Info()
	if kv.Format(tx) < 5 {
		info = h.State.InfoOfAllSetups()
	}
	if h.State.Exists() {
		h.Setup = Setup{Exists: true, Created: info.Created, Settings: info.Settings}
	} else if h.Exists {
		h.Setup = Setup{}
		h.UploadRows += uploadEdit{EndAll: true}.apply(tx, id)
	}
}
