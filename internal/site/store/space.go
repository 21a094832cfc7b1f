package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
	"github.com/meshvault/meshvault/internal/wait"
)

// ample is free space that can't run out between two of the nodes' reports.
const ample = 1 << 30

// Capacity says how much room the site has, and for whom.
type Capacity struct {
	roster    *roster.Roster
	own       *shard.Store
	stripes   *stripe.Stripes
	table     *Table
	reclaimer *Reclaimer

	measured atomic.Pointer[measure]
}

// measure is the usable room in one view. Every upload asks for it.
type measure struct {
	view       *roster.View
	used, free stripe.Amount
}

// Room returns the error that a write of a whole pack would meet now, if any.
func (c *Capacity) Room(ctx context.Context) error {
	v := c.roster.View()
	if slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return n.Up && n.Report.Space.Free < ample }) {
		v = c.roster.Refresh(ctx) // It may have run out since its last report.
	}
	_, _, err := c.stripes.Place(v, PackSize, false, nil)
	return err
}

// manyDeletes is the size of a change that takes a good part of the least reserve for deletes.
const manyDeletes = 64 << 10

// NoticeFilling brings the picture of the nodes up to date before deletes of so many bytes, if other files may have filled the disks since
// the last reports. Few deletes can't pay for asking each node, but this node's own disks most likely fill with the others'.
func (c *Capacity) NoticeFilling(ctx context.Context, bytes int64) {
	if v := c.roster.View(); !slices.ContainsFunc(v.Nodes, Crowded) && (bytes >= manyDeletes || !c.own.Space().Takes(PackSize, false)) {
		c.roster.Refresh(ctx)
	}
}

// LendsReserve reports whether no node would have used more than a share of its reserve once it has stored so many bytes.
func (c *Capacity) LendsReserve(ctx context.Context, bytes int, share float64) bool {
	return !slices.ContainsFunc(c.roster.Refresh(ctx).Where((*roster.Node).ReportsRoom), func(n *roster.Node) bool {
		s := n.Report.Space
		return s.WholeReserve == 0 || float64(s.WholeReserve-s.Reserve+int64(bytes)) > share*float64(s.WholeReserve)
	})
}

// AwaitReserve is LendsReserve once collection has given back what it has taken for its copies, or once ctx ends.
func (c *Capacity) AwaitReserve(ctx context.Context, bytes int, share float64) bool {
	for collecting := true; !c.LendsReserve(ctx, bytes, share); {
		if !collecting || !wait.Sleep(ctx, time.Second/10) {
			return false
		}
		_ = c.reclaimer.group.Read(ctx, func(r kv.Reader) error { // After an error, it may still be collecting.
			collecting = len(packtable.Page(packtable.Condemned(r, 0), 1)) > 0
			return nil
		})
		if !collecting {
			c.reclaimer.FreeDropped(ctx)
		}
	}
	return true
}

// LacksDisks reports whether too few nodes have a working disk for the site to store a pack.
func (c *Capacity) LacksDisks() bool { return stripe.LacksDisks(c.roster.View()) }

// FolderFull reports whether some node takes no new data because its data folder is full.
func (c *Capacity) FolderFull() bool {
	return slices.ContainsFunc(c.roster.View().Nodes, func(n *roster.Node) bool { return n.Up && n.Report.Space.Folder.Full() })
}

// NeedsEveryNode reports whether the site could store no pack with one node fewer, since a pack needs a spare at once.
func (c *Capacity) NeedsEveryNode() bool {
	return len(stripe.RoomFor(c.roster.View(), PackSize, false).Now) <= 2
}

// Crowded reports whether a node may have to refuse the next pack for lack of room. Its free space seldom
// reaches zero, since a shard must fit whole. One that is starting, drains or has no working disk is not full.
func Crowded(n *roster.Node) bool {
	return n.ReportsRoom() && !n.Takes(PackSize, false)
}

// Space is a site's room, in bytes of data before coding.
type Space struct {
	// Stored is in packs, Free can be added, and Size is what the disks would hold in all.
	Stored, Free, Size uint64
}

// Kept is the last of the room, which copies from other sites may not take.
func (s Space) Kept() uint64 { return shard.Kept(s.Size) }

// Low is the room below which the site is running out.
func (s Space) Low() uint64 { return max(s.Size/5, s.Kept()) }

// Space returns the room in which the site can place packs.
func (c *Capacity) Space(ctx context.Context) Space {
	v := c.roster.View()
	if space := c.spaceIn(v); space.Free >= ample {
		return space
	}
	return c.spaceIn(c.roster.Refresh(ctx))
}

func (c *Capacity) spaceIn(v *roster.View) Space {
	m := c.measured.Load()
	if m == nil || m.view != v {
		m = &measure{view: v}
		m.used, m.free = stripe.Usable(v)
		c.measured.Store(m)
	}
	return Space{Stored: c.table.Summary().Bytes, Free: m.free.Data, Size: m.used.Data + m.free.Data}
}

// RoomForCopies refuses if the site is full, or keeps the rest of its room for its own hosts.
func (c *Capacity) RoomForCopies(ctx context.Context) error {
	if err := c.Room(ctx); rpc.CodeOf(err) == rpc.Full {
		return err
	}
	return c.Space(ctx).TakesCopies(PackSize)
}

// DownToKept reports whether the site had no room for copies as of its nodes' last reports.
// One whose nodes are all starting, or have no working disk, is not full.
func (c *Capacity) DownToKept() bool {
	v := c.roster.View()
	return c.spaceIn(v).TakesCopies(PackSize) != nil && len(v.Where((*roster.Node).ReportsRoom)) > 0
}

// TakesCopies refuses so many bytes of copies if they would cut into the room that is Kept.
func (s Space) TakesCopies(bytes uint64) error {
	if s.Size > 0 && s.Free < s.Kept()+bytes {
		return rpc.Errorf(rpc.Full, "the site keeps the last of its room for its own hosts, and takes no copies from other sites")
	}
	return nil
}
