package store

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Health judges the packs by the nodes and disks that are there now: which have a spare, which can be read, and which are lost.
type Health struct {
	group  *consensus.Group
	client *rpc.Client
	roster *roster.Roster
	table  *Table

	shapes  atomic.Pointer[shapeList]
	reviews reviews
}

// View returns the nodes as of their last reports.
func (h *Health) View() *roster.View { return h.roster.View() }

// Steady returns a picture of the nodes once those that are about to count have done so, or one that is enough.
func (h *Health) Steady(ctx context.Context, enough func(*roster.View) bool) *roster.View {
	return h.roster.Steady(ctx, h.table.Summary().Packs, enough)
}

// HasSpares reports whether every pack has a spare on the nodes that count in v.
func (h *Health) HasSpares(v *roster.View) (has bool) {
	h.group.Look(func(r kv.Reader) { has = len(h.weakGroups(r, v)) == 0 })
	return has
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
func (h *Health) Halted() (why string) {
	v := h.roster.View()
	h.group.Look(func(r kv.Reader) {
		if !packtable.LossAccepted(r) {
			why = Halt(v, packtable.Groups(r))
		}
	})
	return why
}

// ConfirmLoss is for one who has just found bytes to be beyond parity. It has the
// nodes look at their disks afresh, and fails if those bytes may only be away.
func (h *Health) ConfirmLoss(ctx context.Context) error {
	if err := h.mayBeAway(h.roster.View()); err != nil && h.Halted() != "" {
		return err
	}
	if err := h.Review(ctx); err != nil {
		return err
	}
	return h.mayBeAway(h.roster.Refresh(ctx))
}

func (h *Health) mayBeAway(v *roster.View) (err error) {
	h.group.Look(func(r kv.Reader) {
		if _, causes := whyAway(v, packtable.Groups(r)); len(causes) > 0 && !packtable.LossAccepted(r) {
			err = rpc.Errorf(rpc.DisksAway, "some data is out of reach: %s", strings.Join(causes, ", and "))
		}
	})
	return err
}

// TooManyDown reports whether more nodes are down than parity covers.
func (h *Health) TooManyDown() bool {
	return len(h.roster.View().Where(func(n *roster.Node) bool { return !n.Up })) > pack.Spares
}
