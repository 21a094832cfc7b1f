package buckets

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// Seal seals the writes to a bucket that this node has applied, and those of its last seal if no site has that whole.
func (s *Store) Seal(ctx context.Context, id bucket.ID) error {
	return s.sealInTurn(ctx, id, sealOptions{replaceLost: true, mayBorrow: true})
}

type sealOptions struct {
	// replaceLost makes a seal even of no writes, if no site has the last one whole.
	replaceLost bool
	// mayBorrow lets a seal of deletes use the reserve in which full disks record further deletes.
	mayBorrow bool
}

func (s *Store) sealInTurn(ctx context.Context, id bucket.ID, how sealOptions) error {
	release, err := s.sealing.hold(ctx, id)
	if err != nil {
		return err
	}
	defer release()
	return s.seal(ctx, id, how)
}

func (s *Store) seal(ctx context.Context, id bucket.ID, how sealOptions) error {
	var h journal.Head
	var writes []tree.Write
	s.Group.Look(func(r kv.Reader) {
		h = journal.Load(r, id)
		writes = slices.Collect(s.Journal.Writes(r, id, h.SealedPage, h.LastPage))
		last, known := s.Catalog.Snapshots.Lookup(r, h.Seal)
		how.replaceLost = how.replaceLost && known && !last.Listed() && last.Lost()
	})
	if len(writes) == 0 && !how.replaceLost {
		return nil
	}
	nodes := s.newNodes(ctx, id)
	defer nodes.close()
	nodes.frees = how.mayBorrow && slices.ContainsFunc(writes, func(w tree.Write) bool { return w.Remove != nil && w.Add == nil || w.RemoveBucket })
	next, err := tree.Apply(ctx, nodes, h.State, writes, nodes.Emit)
	if err != nil {
		return err
	}
	return s.commit(ctx, nodes, journal.Step{Bucket: id, From: h.Seal, UpTo: h.LastPage}, Next{State: &next})
}

// commit takes a step to a new seal of next.State.
func (s *Store) commit(ctx context.Context, nodes *nodes, step journal.Step, next Next) error {
	nodes.frees = nodes.frees || next.SameWrites // That only lets go of deleted objects.
	state, proof, err := s.prove(ctx, nodes, step, *next.State, cmp.Or(next.Like, step.From))
	if err != nil {
		return err
	}
	seal := state.Seal(step.Bucket)
	seal.Time, seal.Key = s.now(), nodes.key
	seal.Parents = slices.DeleteFunc(append([]record.ID{step.From}, next.With...), record.ID.IsZero)
	slices.SortFunc(seal.Parents, record.ID.Compare)
	seal.Parents = slices.Compact(seal.Parents)
	present := s.Gate.PresentConfirmed
	if step.Replaces || next.SameWrites { // Only a seal of the journal has writes that no other site can get without it.
		present = s.Gate.Present
	}
	return present(ctx, seal.Host, proof, func(claim gate.Claim) error {
		step.Commit, step.Claim = &seal, claim
		return s.take(ctx, step)
	})
}

// take takes a step, if the site has all of each of its restore points with a spare.
func (s *Store) take(ctx context.Context, step journal.Step) error {
	for _, p := range step.Points {
		proof, err := s.Gate.CheckListed(ctx, p.Seal)
		if err == nil { // The step's own claim is older, so the log refuses that if anything overtakes this one.
			err = s.Gate.PresentConfirmed(ctx, step.Bucket.Owner, proof, func(c gate.Claim) error {
				step.Claim.Cover(c)
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return s.Journal.Advance(ctx, step)
}

// prove has the gate prove a state, or what mend leaves of it.
func (s *Store) prove(ctx context.Context, nodes *nodes, step journal.Step, state tree.State, base record.ID) (tree.State, *gate.Proof, error) {
	for {
		proof, missing, err := s.check(ctx, nodes, state, base, mostMissing)
		if len(missing) == 0 {
			return state, proof, err
		}
		if state, err = s.mend(ctx, nodes, step, state, missing); err != nil {
			return state, nil, err
		}
	}
}

// check returns the gate's proof of a state once the disks have that, or else up to most chunks of it that the site lacks.
func (s *Store) check(ctx context.Context, nodes tree.Nodes, state tree.State, base record.ID, most int) (proof *gate.Proof, missing []chunk.Name, err error) {
	if err := nodes.Flush(ctx); err != nil {
		return nil, nil, err
	}
	check := gate.Check{Root: state.Root, Base: base, After: s.Group.Applied(), Found: func(item manifest.Item, held bool) error {
		if !held {
			missing = append(missing, item.Name)
		}
		if len(missing) == most {
			return errMuchMissing
		}
		return nil
	}}
	if proof, err = s.Gate.Check(ctx, check); errors.Is(err, gate.ErrBaseGone) {
		check.Base = record.ID{}
		proof, err = s.Gate.Check(ctx, check)
	}
	if err == nil && proof != nil {
		// One surviving log can bring the seal back, so its nodes must leave the data folders before it replaces the last.
		// If the disks refuse, only a seal can free room on them, or take the writes to another site.
		err = s.Chunks.Copies.SettleForRead(ctx, s.Group.Applied())
	}
	return proof, missing, err
}

// Show shows a restore point or a seal as a read-only bucket of its host, at this site, until a client deletes that bucket
// or the site no longer has the point. See journal.Shown.
func (s *Store) Show(ctx context.Context, id bucket.ID, point record.ID, how journal.Rewinding) error {
	shown := &journal.Shown{ID: point, Rewinding: how}
	err := s.Group.Read(ctx, func(r kv.Reader) (err error) {
		e, _ := s.Catalog.Snapshots.Lookup(r, point)
		if !s.Catalog.Buckets.CanOpen(r, point) || e.Snapshot.Host != id.Owner {
			return rpc.Errorf(rpc.NotFound, "site %s lists no restore point %s of host %s", s.Catalog.Site, point.Short(), id.Owner)
		}
		shown.State, err = tree.StateOf(&e.Snapshot)
		return err
	})
	if err != nil {
		return content.Explain(err)
	}
	return s.submitNew(ctx, id, order{Show: shown})
}
