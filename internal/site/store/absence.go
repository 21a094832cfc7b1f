package store

import (
	"context"
	"fmt"
	"strings"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// A chunk is present, or absent with proof, or else nobody knows: its disks may only be unmounted.
// A caller that would just do without it, or store it again, need not tell the last two apart, and gets
// nil or Absent for both. One that concludes anything reads under a context that asks for proof.
type proof uint8

const (
	noProof proof = iota
	// nothingAway: no pack has the chunk, or it is beyond parity while nothing is away that could explain that.
	nothingAway
	// inNoPack: no pack has the chunk. So repair has given up any that had it, and the log says so.
	inNoPack
)

type proofKey struct{}

// Conclusive returns the context for reads that call a chunk lost. They fail if it may only be away.
func Conclusive(ctx context.Context) context.Context {
	return context.WithValue(ctx, proofKey{}, nothingAway)
}

func proofAsked(ctx context.Context) proof {
	asked, _ := ctx.Value(proofKey{}).(proof)
	return asked
}

// massBytes is more than rot takes beyond parity at once. Such a loss has a common cause.
const massBytes = 64 << 30

// whyAway counts the packs that are beyond parity, and lists the reasons why such packs may return.
func whyAway(v *roster.View, groups []packtable.Group) (packs uint64, causes []string) {
	var bytes uint64
	gone := map[uint64]bool{}
	for _, g := range groups {
		if !v.Beyond(g.Shape) {
			continue
		}
		packs, bytes = packs+g.Packs, bytes+g.Bytes
		for _, id := range g.Shape.Holders {
			if v.Node(id) == nil {
				gone[id] = true
			}
		}
	}
	if len(gone) > 1 { // One lost node on top of rot is a fault that the site must mend unasked, from other sites.
		causes = append(causes, "nodes have come back without their data")
	}
	for _, n := range v.Nodes {
		if n.Up && !n.Report.Counted {
			causes = append(causes, n.Name+" has yet to check its disks")
		}
	}
	causes = append(causes, disksMissed(v)...)
	if len(causes) == 0 && bytes >= massBytes {
		causes = append(causes, "far more is damaged than rot explains")
	}
	return packs, causes
}

func isAway(d shard.DiskStatus) bool { return d.State.Away() && !d.Flash }

// isMissed reports whether a disk is away, and may have a shard of some pack.
func isMissed(d shard.DiskStatus) bool { return isAway(d) && !d.Unneeded }

// disksMissed describes the disks that are missed.
func disksMissed(v *roster.View) (described []string) {
	for _, n := range v.Nodes {
		for _, d := range n.Report.Disks {
			if isMissed(d) {
				described = append(described, fmt.Sprintf("disk %s of %s is %s", d.Path, n.Name, d.State))
			}
		}
	}
	return described
}

// Halt says why the packs that are beyond parity may only be away, or returns "". Until they return, or
// an operator accepts their loss, no pack is given up, no snapshot is hidden for them, and nothing is freed.
func Halt(v *roster.View, groups []packtable.Group) string {
	packs, causes := whyAway(v, groups)
	if packs == 0 || len(causes) == 0 {
		return ""
	}
	return fmt.Sprintf("%d packs lack more shards than parity makes up for, and %s", packs, strings.Join(causes, ", and "))
}

// Halted is Halt as of the nodes' last reports.
func (s *Store) Halted() (why string) {
	v := s.Roster.View()
	s.Group.Look(func(r kv.Reader) {
		if !packtable.LossAccepted(r) {
			why = Halt(v, packtable.Groups(r))
		}
	})
	return why
}

// ConfirmLoss is for one who has just found bytes to be beyond parity. It has the
// nodes look at their disks afresh, and fails if those bytes may only be away.
func (s *Store) ConfirmLoss(ctx context.Context) error {
	if err := s.mayBeAway(s.Roster.View()); err != nil && s.Halted() != "" {
		return err
	}
	if err := s.Review(ctx); err != nil {
		return err
	}
	return s.mayBeAway(s.Roster.Refresh(ctx))
}

func (s *Store) mayBeAway(v *roster.View) (err error) {
	s.Group.Look(func(r kv.Reader) {
		if _, causes := whyAway(v, packtable.Groups(r)); len(causes) > 0 && !packtable.LossAccepted(r) {
			err = rpc.Errorf(rpc.DisksAway, "some data is out of reach: %s", strings.Join(causes, ", and "))
		}
	})
	return err
}
