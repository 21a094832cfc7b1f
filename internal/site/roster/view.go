package roster

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Report is what a node says of its storage.
type Report struct {
	// Node and Run identify the process, so a report never vouches for a successor.
	Node, Run uint64
	// Booted is the fence that this process raised, or zero until it has. It
	// wrote every shard of its own that is stamped since.
	Booted consensus.Position
	// Counted says that the node has checked its disk against the pack table.
	Counted bool
	// CountedAt is the position from which the table has what that check found.
	CountedAt consensus.Position
	// Recounting says that a disk has gone, and that the table may still name its shards.
	// From RecountedAt on, the table has what the last look after such a loss found.
	Recounting  bool
	RecountedAt consensus.Position
	// Readmitting says that it has found shards which the table has as bad, and is reading them.
	Readmitting bool
	// Listing says that a disk has come, and that the node has yet to compare it with the table.
	Listing bool
	// Strays says that it keeps shards which the table does not name, until the leader has looked at them.
	Strays bool
	// Shelved says that the leader has looked at them all, and can use none unless more turn up.
	Shelved bool
	Space   shard.Space
	Disks   []shard.DiskStatus
	// NoDisk says that it was given no disk, and so has all its shards in its data folder.
	NoDisk bool `cbor:",omitzero"`
	// LeftBehind is the bytes of shards that have yet to move from its data folder to the disks that it was given.
	LeftBehind int64 `cbor:",omitzero"`
	// Unlinked has the folders of shards that it has set aside, and can't use until they are added as disks.
	Unlinked []string `cbor:",omitzero"`
	// StuckOnFlash is the bytes of shards that it has failed to move from flash to its disks.
	StuckOnFlash int64 `cbor:",omitzero"`
	// RefusesForFlash says that it has just led a round, which settled nothing because of such shards at the site.
	RefusesForFlash bool `cbor:",omitzero"`
	// Held is the index partitions that the node maintains, and Whole those of
	// them that lack no pack up to Indexed.
	Held, Whole partition.Set
	Indexed     packtable.Number
	Scrub       Scrub
	// CopiesAhead are its copies of the site's state that have changes which the site lacks.
	CopiesAhead []string `cbor:",omitzero"`
	// RoomForDeletes is how many more bytes of deletes its copy of the state takes. It is nil if the node has no copy, or runs release 0.5.
	RoomForDeletes *int64 `cbor:",omitzero"`
	// Deleting is the bytes of the deletes for which it is claiming such room.
	Deleting int64 `cbor:",omitzero"`
	// HostsWait says that a host's commit at this node waits for the repair of packs.
	HostsWait bool `cbor:",omitzero"`
	// Unseen are the members that are not Up in its own view, in order of name.
	Unseen []uint64
}

// Scrub counts a node's checks of its own shards since it started.
type Scrub struct {
	Bytes, Bad uint64
	// Finished is when the last full pass ended, if one has.
	Finished time.Time
	// OldestUnchecked is the longest that a page can have gone unread. It counts running time, across restarts.
	OldestUnchecked time.Duration
}

// Node is a member of the site, as this node sees it.
type Node struct {
	consensus.Member
	// Report is the last one heard. It is current only if the node is Up.
	Report Report
	// Up says that the node is in the group and answers this node.
	Up bool
	// Since is when Up last changed.
	Since time.Time
	// Gone says that the node has been down, for most of the others too, for longer than a restart takes.
	Gone bool
	// Diskless says that none of its disks has worked for as long.
	Diskless bool

	// alive ends when the node is seen to be down.
	alive context.Context
}

// Counts reports whether a shard on this node can be relied on. A restart may
// have brought an old disk, so older shards count only after the inventory.
func (n *Node) Counts(stamp consensus.Position) bool {
	return n != nil && n.Up && (n.Report.Counted || n.Report.Booted != 0 && stamp >= n.Report.Booted)
}

// Stays reports whether data belongs on the node in the long run.
func (n *Node) Stays() bool { return n != nil && !n.Draining && !n.Gone }

// Expected reports whether the node takes no shards now, but probably will again soon.
func (n *Node) Expected() bool {
	return n.Stays() && (!n.Up || n.Report.Booted == 0 || n.Report.Space.Failure != "" && !n.Diskless)
}

// Takes reports whether a shard of the given size can be sent to the node now.
func (n *Node) Takes(size uint32, reserve bool) bool {
	return n.Up && !n.Draining && n.Report.Booted != 0 && n.Report.Space.Takes(size, reserve)
}

// ReportsRoom says whether the node's free space tells how full it is.
func (n *Node) ReportsRoom() bool {
	return n.Up && !n.Draining && n.Report.Booted != 0 && n.Report.Space.Failure == ""
}

// HasStrays reports whether the node can be asked for strays, and has some.
func (n *Node) HasStrays() bool { return n.Up && n.Report.Strays }

// HasSpindles reports whether some of the node's disks are slow to seek.
func (n *Node) HasSpindles() bool {
	return slices.ContainsFunc(n.Report.Disks, func(d shard.DiskStatus) bool { return d.Spindle })
}

// Bind returns the context for a call to the node. It ends when the node is
// seen to be down. A node that already is gets one second.
func (n *Node) Bind(ctx context.Context) (context.Context, context.CancelFunc) {
	const hungDisk = time.Minute
	return n.BindFor(ctx, hungDisk)
}

// BindFor is Bind for a call that may take as long as limit.
func (n *Node) BindFor(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if n.alive == nil || n.alive.Err() != nil {
		return context.WithTimeout(ctx, time.Second)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	stop := context.AfterFunc(n.alive, cancel)
	return ctx, func() { stop(); cancel() }
}

// View is an immutable picture of the site's nodes.
type View struct {
	// Nodes is in order of name.
	Nodes []*Node
	// Self is this node's ID.
	Self uint64
	// Layout says which nodes may fail together.
	Layout  domain.Layout
	byID    map[uint64]*Node
	members []consensus.Member
}

// NewView returns the picture that node self has of nodes.
func NewView(self uint64, nodes []*Node) *View {
	v := &View{Nodes: nodes, Self: self, byID: make(map[uint64]*Node, len(nodes))}
	members := make([]consensus.Member, len(nodes))
	for i, n := range nodes {
		v.byID[n.ID], members[i] = n, n.Member
	}
	v.Layout, v.members = consensus.LayoutOf(members), members
	return v
}

// Outlasts is consensus.Outlasts for the site's members.
func (v *View) Outlasts(nodes int) int { return consensus.Outlasts(nodes, v.members) }

// Node returns the member with the given ID, or nil if there is none any more.
func (v *View) Node(id uint64) *Node { return v.byID[id] }

// Spares returns how many more of its nodes a pack can lose. It is negative
// for a pack that cannot be relied on even now.
func (v *View) Spares(p *packtable.Pack) int {
	spares := -p.Code().Data
	for _, s := range p.Shards {
		if !s.Bad && v.Node(s.Node).Counts(s.Stamp) {
			spares++
		}
	}
	return spares
}

// ShapeSpares is Spares for every pack of a shape, however old.
func (v *View) ShapeSpares(shape packtable.Shape) int {
	spares := -shape.Data
	for _, id := range shape.Holders {
		if v.Node(id).Counts(0) {
			spares++
		}
	}
	return spares
}

// HasNewStrays reports whether some node has strays that are not shelved.
func (v *View) HasNewStrays() bool {
	return slices.ContainsFunc(v.Nodes, func(n *Node) bool { return n.HasStrays() && !n.Report.Shelved })
}

// HasStrays reports whether any node has.
func (v *View) HasStrays() bool { return slices.ContainsFunc(v.Nodes, (*Node).HasStrays) }

// Where returns the nodes that match, in order.
func (v *View) Where(match func(*Node) bool) (nodes []*Node) {
	for _, n := range v.Nodes {
		if match(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
