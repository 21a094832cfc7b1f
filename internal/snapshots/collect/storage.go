package collect

import (
	"context"
	"log/slog"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// storage is all that collection has of the store. It leaves out the ordinary reads, which call a chunk
// absent when its disks may only be away: a mark that believed one would free what lies below that chunk.
type storage struct {
	packStore
	Roster *roster.Roster
	Index  *index.Index
	// nodes reads manifest nodes with proof of their absence, and then at some other sites.
	nodes    func(sites []string) (chunk.Source, treewalk.Layout)
	newPacer func() *pace.Pacer
	busy     func() bool
}

// packStore has the methods of store.Store that collection may call.
type packStore interface {
	Summary() packtable.Summary
	Pack(n packtable.Number) *packtable.Pack
	Contents(ctx context.Context, packs []packtable.Number) ([]store.Contents, error)
	Halted() string
	Room(ctx context.Context) error
	DownToKept() bool
	ReportMiss(ctx context.Context, root chunk.Name) error

	Condemn(ctx context.Context, packs []packtable.Number) (consensus.Position, error)
	Pardon(ctx context.Context, packs []packtable.Number, condemned consensus.Position) error
	Rewrite(ctx context.Context, packs []store.Contents, keep func(chunk.Name) bool, pace func(bytes int)) (uint64, error)
	ProveEmptied(ctx context.Context, packs []packtable.Number, live func([]chunk.Name) ([]bool, error)) ([]store.Emptied, error)
	DropBy(ctx context.Context, proofs []store.Emptied, condemned consensus.Position, propose store.Dropper) (uint64, error)
	AbandonRemains(ctx context.Context, needless func(kv.Reader) bool) error
	SweepUnless(ctx context.Context, all bool, lags func(id uint64) bool)
}

func storageOf(s *store.Store, log *slog.Logger) storage {
	return storage{
		packStore: s, Roster: s.Roster, Index: s.Index,
		nodes: func(sites []string) (chunk.Source, treewalk.Layout) {
			here := s.ProvenNodes()
			return elsewhere.ProvenNodesWith(s, here, sites, log), here
		},
		newPacer: func() *pace.Pacer { return pace.NewComputePacer(s) },
		busy:     func() bool { return pace.Busy(s) },
	}
}
