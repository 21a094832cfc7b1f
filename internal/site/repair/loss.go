package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const (
	// The remains of lost packs are looked at every recoverEvery. Those that have enough
	// shards, and yet could not be recovered, are read again after a pause that doubles up to recoverAgain:
	// patches can be recovered as soon as their bases have been fetched from another site.
	recoverEvery, recoverAgain = 2 * time.Second, time.Minute
)

// AcceptLossCommand is how an operator calls AcceptLoss.
const AcceptLossCommand = "meshvault disk accept-loss"

// giveUp salvages a pack that is beyond parity. It finds that out afresh, from
// the nodes' present reports, since the table hears of a missing disk first.
func (r *Repair) giveUp(ctx context.Context, old *packtable.Pack) error {
	return r.store.Group.Decide(ctx, func(ctx context.Context) error {
		s, p := r.assess(r.store.Roster.Refresh(ctx)), r.store.Table.Pack(old.Number)
		if p == nil || s.halt != "" || !s.Beyond(p.Shape()) {
			return rpc.Errorf(rpc.Conflict, "pack %s may not be given up", old.ID)
		}
		remains, err := r.store.Stripes.ReadPack(ctx, nil, p)
		if !errors.Is(err, stripe.ErrLost) {
			return err
		}
		if err := r.store.Health.ConfirmLoss(ctx); err != nil {
			return err
		}
		return r.store.Salvager.Salvage(ctx, p, remains)
	})
}

// GiveUpCopies deletes the copies of the site's state that have changes which the site lacks, and returns how many those are.
func (r *Repair) GiveUpCopies(ctx context.Context) (int, error) {
	return r.store.Copies.AcceptLoss(ctx)
}

// AcceptLoss lets repair give up the packs that are beyond parity now, and returns how many those are.
func (r *Repair) AcceptLoss(ctx context.Context) (packs uint64, err error) {
	err = r.store.Group.Decide(ctx, func(ctx context.Context) error {
		if packs = r.assess(r.store.Roster.Refresh(ctx)).packsBeyond(); packs == 0 {
			return nil
		}
		_, err := packtable.AcceptLoss.Propose(ctx, r.store.Group, new(true))
		return err
	})
	return packs, err
}

func (s *assessment) packsBeyond() (packs uint64) {
	for _, g := range s.groups {
		if s.Beyond(g.Shape) {
			packs += g.Packs
		}
	}
	return packs
}

func (r *Repair) leads() bool {
	leader, ok := r.store.Group.Leader()
	return ok && leader.ID == r.store.Group.Self().ID
}

// endLoss does what is due once no pack waits for a disk: an operator's leave to give
// packs up lapses, and this node takes an empty folder for a new disk.
func (r *Repair) endLoss(ctx context.Context) {
	v := r.store.Roster.View()
	self := v.Node(v.Self)
	empty := self != nil && slices.ContainsFunc(self.Report.Disks, func(d shard.DiskStatus) bool { return d.State == shard.Empty })
	var accepted bool
	r.store.Group.Look(func(table kv.Reader) { accepted = packtable.LossAccepted(table) })
	if !empty && !accepted {
		r.whole = time.Time{}
		return
	}
	s := r.assess(v)
	if accepted && r.leads() && s.packsBeyond() == 0 {
		_, _ = packtable.AcceptLoss.Propose(ctx, r.store.Group, new(false)) // or next time
	}
	unreadable := slices.ContainsFunc(s.groups, func(g packtable.Group) bool { return s.ShapeSpares(g.Shape) < 0 })
	switch {
	case !self.Counts(0) || unreadable && !accepted:
		r.whole = time.Time{}
	case r.whole.IsZero():
		r.whole = time.Now()
	case time.Since(r.whole) >= blip || accepted: // Other nodes may be about to miss their disks too.
		if err := r.store.Keeper.Shards.Registry.Adopt(); err != nil {
			r.store.Log.Warn("can't use a new disk", "error", err)
		}
	}
}

// recoverForever has the leader take back each lost pack of which enough has returned.
func (r *Repair) recoverForever(ctx context.Context) {
	type attempt struct {
		id     pack.ID
		layout uint32
	}
	type failure struct {
		at    time.Time
		pause time.Duration
	}
	failed := map[attempt]failure{}
	for r.store.Group.Rest(ctx, recoverEvery) {
		if r.searchDue.Swap(false) {
			r.searchDropped(ctx)
		}
		if !r.leads() {
			continue
		}
		v, before := r.store.Roster.View(), failed
		var due []*packtable.Pack
		failed = map[attempt]failure{}
		r.store.Group.Look(func(table kv.Reader) {
			for p := range packtable.Remains(table) {
				if a := (attempt{p.ID, p.Layout}); time.Since(before[a].at) < before[a].pause {
					failed[a] = before[a]
				} else if mayBeWhole(v, p) && len(due) < passPacks {
					due = append(due, p)
				}
			}
		})
		// A patch's bases are in an older pack.
		slices.SortFunc(due, func(a, b *packtable.Pack) int { return int(int64(a.Number - b.Number)) })
		for _, p := range due {
			if err := r.store.Salvager.Recover(keeper.InBackground(ctx), p); err != nil {
				a := attempt{p.ID, p.Layout}
				failed[a] = failure{time.Now(), min(max(2*before[a].pause, recoverEvery), recoverAgain)}
			}
		}
	}
}

func mayBeWhole(v *roster.View, p *packtable.Pack) bool { return v.Spares(p) >= 0 }

// SearchDropped has this node look among the dropped packs, in the background, for
// chunks that a snapshot needs and no pack has.
func (r *Repair) SearchDropped() { r.searchDue.Store(true) }

func (r *Repair) searchDropped(ctx context.Context) {
	var explained bool
	r.store.Group.Look(func(table kv.Reader) { explained = packtable.HasRemains(table) })
	if explained {
		return
	}
	// The second round finds the bases of the patches that the first had to leave.
	for range 2 {
		packs, err := r.store.Salvager.RecoverDropped(ctx)
		r.store.Log.Warn("chunks are missing although no pack was damaged, so the packs that were dropped lately are stored again", "packs", packs, "error", err)
	}
}
