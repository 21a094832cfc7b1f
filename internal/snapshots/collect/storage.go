package collect

import (
	"log/slog"

	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// storage is all that collection has of the store. It leaves out the ordinary reads, which call a chunk
// absent when its disks may only be away: a mark that believed one would free what lies below that chunk.
type storage struct {
	*store.Reclaimer
	Table       *store.Table
	Health      *store.Health
	Capacity    *store.Capacity
	DataFolders *store.DataFolders
	Roster      *roster.Roster
	Index       *index.Index
	// nodes reads manifest nodes with proof of their absence, and then at some other sites.
	nodes    func(sites []string) (*elsewhere.Nodes, treewalk.Layout)
	newPacer func() *pace.Pacer
	busy     func() bool
}

func storageOf(s *store.Store, log *slog.Logger) storage {
	return storage{
		Reclaimer: s.Reclaimer, Table: s.Table, Health: s.Health, Capacity: s.Capacity, DataFolders: s.DataFolders, Roster: s.Roster, Index: s.Index,
		nodes: func(sites []string) (*elsewhere.Nodes, treewalk.Layout) {
			here := s.Reclaimer.ProvenNodes()
			return elsewhere.NodesWith(here, s.Group, s.Client, sites, log), here
		},
		newPacer: func() *pace.Pacer { return pace.NewComputePacer(s.Activity.Busy) },
		busy:     s.Activity.Busy,
	}
}
