package status

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

// Room is the Section on whether the site takes backups and copies. It must follow Storage and Catalog.
func Room(capacity *store.Capacity) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		st := &s.Storage
		st.Full = rpc.CodeOf(capacity.Room(ctx)) == rpc.Full
		if !st.Full && capacity.NeedsEveryNode() {
			s.StopRisk("with one node fewer, too few would have a working disk with room for backups")
		}
		if st.Full && capacity.LacksDisks() {
			s.StopRisk("too few nodes have a working disk")
			st.Full = false
			s.Warn("the site refuses backups and copies, since too few of its nodes have a working disk")
			return nil
		}
		st.RefusesCopies = len(s.Peers) > 0 && capacity.RoomForCopies(ctx) != nil
		switch {
		case st.Full && capacity.FolderFull():
			s.Warn("the site refuses backups and copies, since its nodes' data folders are full")
		case st.Full:
			s.Warn("the site is full, and refuses backups; `meshvault usage` shows who filled it")
		case st.RefusesCopies:
			s.Warn("the site keeps its last room for its own hosts, and takes no copies from other sites; `meshvault usage` shows who filled it")
		}
		return nil
	}
}
