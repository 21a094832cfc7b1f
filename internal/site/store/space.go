package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// ample is free space that can't run out between two of the nodes' reports.
const ample = 1 << 30

// Space is a site's room, in bytes of data before coding.
type Space struct {
	// Stored is in packs, Free can be added, and Size is what the disks would hold in all.
	Stored, Free, Size uint64
}

// Kept is the last of the room, which copies from other sites may not take.
func (s Space) Kept() uint64 { return shard.Kept(s.Size) }

// Low is the room below which the site is running out.
func (s Space) Low() uint64 { return max(s.Size/5, s.Kept()) }

// Space returns the site's room. Nodes that are away count as they last reported.
func (s *Store) Space(ctx context.Context) Space {
	v := s.Roster.View()
	if space := s.spaceIn(v); space.Free >= ample {
		return space
	}
	return s.spaceIn(s.Roster.Refresh(ctx))
}

func (s *Store) spaceIn(v *roster.View) Space {
	var used, free uint64
	nodes := v.Where(func(n *roster.Node) bool { return !n.Draining })
	for _, n := range nodes {
		used, free = used+uint64(max(n.Report.Space.Used, 0)), free+uint64(max(n.Report.Space.Free, 0))
	}
	data := stripe.DataShards(len(nodes))
	width := uint64(pack.Width(data, stripe.Room{Soon: len(nodes)}.Third()))
	return Space{Stored: s.Summary().Bytes, Free: free / width * uint64(data), Size: (used + free) / width * uint64(data)}
}

// RoomForCopies refuses if the site is full, or keeps the rest of its room for its own hosts.
func (s *Store) RoomForCopies(ctx context.Context) error {
	if err := s.Room(ctx); rpc.CodeOf(err) == rpc.Full {
		return err
	}
	return s.Space(ctx).TakesCopies(PackSize)
}

// DownToKept reports whether the site had no room for copies as of its nodes' last reports.
// One whose nodes are all starting, or have no working disk, is not full.
func (s *Store) DownToKept() bool {
	v := s.Roster.View()
	return s.spaceIn(v).TakesCopies(PackSize) != nil && len(v.Where((*roster.Node).ReportsRoom)) > 0
}

// TakesCopies refuses so many bytes of copies if they would cut into the room that is Kept.
func (s Space) TakesCopies(bytes uint64) error {
	if s.Size > 0 && s.Free < s.Kept()+bytes {
		return rpc.Errorf(rpc.Full, "the site keeps the last of its room for its own hosts, and takes no copies from other sites")
	}
	return nil
}

// admitCopies refuses blocks from another site for which there is no room.
func (s *Store) admitCopies(ctx context.Context, run Run, blocks []block.Block) error {
	var size int64
	for _, b := range blocks {
		size += int64(len(b.Encoded))
	}
	if size == 0 || run.Admitted && run.Leave == 0 {
		return nil
	}
	// The other nodes have about as much on its way as this one.
	coming, space := uint64(s.copying.Load()*int64(len(s.Roster.View().Nodes))+size), s.Space(ctx)
	if run.Admitted && space.Free >= run.Leave+coming {
		return nil
	}
	return space.TakesCopies(coming)
}
