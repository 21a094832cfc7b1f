package buckets

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// firstHold is how long the first round of Replace holds writes back. Each further round may take twice as long as the
// last did, so that one ends it. But writes must not run out of patience.
const firstHold, longestHold = time.Second, patience / 2

var errKeepsChanging = rpc.Errorf(rpc.Conflict, "the bucket takes writes, which can't wait for as long as this takes; stop its program first")

// Chooser is given a bucket's seal, which is zero if there is none, and its state.
type Chooser func(ctx context.Context, seal record.ID, state tree.State, nodes tree.Nodes) (Next, error)

// Next says what takes the place of a bucket's seal. The zero value leaves it.
type Next struct {
	// Switch is a seal that the site lists.
	Switch record.ID
	// State, if set, is sealed instead. It was made from the bucket's seal and those in With.
	State *tree.State
	With  []record.ID
	// Like is the seal from which State differs least, unless that is the bucket's.
	Like record.ID
	// SameWrites says that State has the writes of the bucket's seal and no others, so later writes can follow it as they are.
	SameWrites bool
	// CatchUp, if set, has State sealed although later writes keep the bucket from showing it. Given that seal, it returns the next round.
	CatchUp func(sealed record.ID, state tree.State) Chooser
	// Points are made in the same entry of the site's log.
	Points []catalog.Point
}

// Replace changes a bucket's tree in one entry of the site's log. It holds back the bucket's writes, seals them, and calls choose.
// If that takes long, writes go on, and another round takes them in. Only the leader can hold writes back: elsewhere they can make it fail.
func (s *Store) Replace(ctx context.Context, id bucket.ID, choose Chooser) error {
	return s.replace(ctx, id, choose, false)
}

// Rewrite is Replace for a Chooser that makes a State, and may do without objects that are lost.
// If those keep the last writes from being sealed, it is given a state that has these writes beyond its seal.
func (s *Store) Rewrite(ctx context.Context, id bucket.ID, choose Chooser) error {
	return s.replace(ctx, id, choose, s.Group.Format() >= journal.ReplaceFormat)
}

func (s *Store) replace(ctx context.Context, id bucket.ID, choose Chooser, overLoss bool) error {
	endSealing, err := s.sealing.hold(ctx, id)
	if err != nil {
		return err
	}
	defer endSealing()
	if !overLoss && s.WaitsForDeletes(id) { // A try would only hold those back.
		return errLostObjects
	}
	for hold := s.firstHold; ; {
		began := time.Now()
		next, err := s.round(ctx, id, choose, hold, overLoss)
		switch {
		case errors.Is(err, errVoided) && time.Since(began) >= longestHold:
			return errKeepsChanging
		case errors.Is(err, errVoided):
		case next == nil || err != nil:
			return err
		default:
			choose = next
		}
		hold = min(2*max(hold, time.Since(began)), longestHold)
		if _, err := s.sealForRound(ctx, id, overLoss); err != nil { // This leaves few to seal while writes wait.
			return err
		}
	}
}

// sealForRound seals a bucket's writes. With overLoss it is no failure that lost objects prevent that.
func (s *Store) sealForRound(ctx context.Context, id bucket.ID, overLoss bool) (sealed bool, _ error) {
	err := s.seal(ctx, id, sealOptions{mayBorrow: true})
	if overLoss && errors.Is(err, errLostObjects) {
		return false, nil
	}
	return err == nil, err
}

// errVoided says that a round has outlasted its hold, and that a write has made it void.
var errVoided = errors.New("a write has overtaken the round")

// round returns the next round, or nil if none is needed.
func (s *Store) round(ctx context.Context, id bucket.ID, choose Chooser, hold time.Duration, overLoss bool) (Chooser, error) {
	resumeWrites, err := s.deciding.hold(ctx, id)
	if err != nil {
		return nil, err
	}
	resumeWrites = sync.OnceFunc(resumeWrites)
	defer resumeWrites()
	holding := time.AfterFunc(hold, resumeWrites)
	defer holding.Stop()
	isSealed, err := s.sealForRound(ctx, id, overLoss)
	if err != nil {
		return nil, err
	}
	nodes := s.newNodes(ctx, id)
	defer nodes.close()
	h, err := s.headForRound(ctx, nodes, id, isSealed)
	if err != nil {
		return nil, err
	}
	next, err := choose(ctx, h.Seal, h.State, nodes)
	if err == nil {
		err = s.advance(ctx, nodes, id, &h, next)
	}
	if errors.Is(err, journal.ErrMoved) && !holding.Stop() {
		return nil, errVoided
	}
	if err != nil || next.CatchUp == nil {
		return nil, err
	}
	var sealed catalog.Entry
	s.Group.Look(func(r kv.Reader) {
		h = journal.Load(r, id)
		sealed, _ = s.Catalog.Snapshots.ByKey(r, nodes.key)
	})
	if sealed.ID == h.Seal {
		return nil, nil
	}
	state, err := tree.StateOf(&sealed.Snapshot) // It may have been mended.
	return next.CatchUp(sealed.ID, state), err
}

// headForRound returns a bucket's head. Unless its writes could be sealed, that has the State and SealedPage which their seal would give it.
func (s *Store) headForRound(ctx context.Context, nodes *nodes, id bucket.ID, sealed bool) (h journal.Head, err error) {
	var writes []tree.Write
	s.Group.Look(func(r kv.Reader) {
		if h = journal.Load(r, id); !sealed {
			writes, h.SealedPage = slices.Collect(s.Journal.Writes(r, id, h.SealedPage, h.LastPage)), h.LastPage
		}
	})
	if len(writes) == 0 {
		return h, nil
	}
	if h.State, err = tree.Apply(ctx, nodes, h.State, writes, nodes.Emit); err != nil {
		return h, err
	}
	return h, nodes.Flush(ctx)
}

func (s *Store) advance(ctx context.Context, nodes *nodes, id bucket.ID, h *journal.Head, next Next) (err error) {
	step := journal.Step{
		Bucket: id, From: h.Seal, UpTo: h.SealedPage, Switch: next.Switch, Points: next.Points,
		Replaces: !next.SameWrites, OrBeside: next.CatchUp != nil,
	}
	if t := s.term.Load(); t != nil && step.Replaces {
		t.past.beginMerge(id, h.State.Writes.Vector())
		defer s.Group.Look(func(r kv.Reader) {
			t.past.endMerge(id, datedWrites{t.age(), journal.Load(r, id).State.Writes.Vector()})
		})
	}
	switch step.Arrivals, err = s.arrivals(ctx, nodes, id, next); {
	case err != nil:
		return err
	case next.State != nil:
		return s.commit(ctx, nodes, step, next)
	case next.Switch.IsZero() && len(next.Points) == 0:
		return nil
	}
	return s.take(ctx, step)
}

// arrivals returns the writes whose locks begin to count at this site if the bucket becomes next.
func (s *Store) arrivals(ctx context.Context, nodes *nodes, id bucket.ID, next Next) (a journal.Arrivals, err error) {
	var state tree.State
	if next.State != nil {
		state = *next.State
	} else {
		s.Group.Look(func(r kv.Reader) {
			if e, known := s.Catalog.Snapshots.Lookup(r, next.Switch); known {
				state, err = tree.StateOf(&e.Snapshot)
			}
		})
	}
	if err != nil || !state.Info().Locking {
		return a, err
	}
	if err := nodes.Flush(ctx); err != nil {
		return a, err
	}
	vector, err := state.Vector(ctx, nodes)
	if err != nil {
		return a, err
	}
	s.Group.Look(func(r kv.Reader) { a.Writes = journal.Unnoted(r, id, vector) })
	now, err := s.Clock.Now()
	a.Running = now.Running
	return a, err
}
