package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

const (
	// A step of a Scout looks at scoutRows rows of the pack table, and reads at most scoutPacks packs.
	scoutRows, scoutPacks = 16384, 2
	// scoutAgain is the least time between two of its rounds over the same packs. It doubles up to scoutRarely.
	scoutAgain, scoutRarely = 10 * time.Second, 10 * time.Minute
)

// Scout reads the packs that rot has left short of shards, so that their lost chunks become Wanted. It has one user at a time.
type Scout struct {
	reader *Reader
	rounds map[string]*scoutRound // by shape
}

// scoutRound is where the work on the packs of one shape stands.
type scoutRound struct {
	// packs is how many there were when the round began.
	packs  uint64
	cursor packtable.Number
	ended  time.Time
	rest   time.Duration
}

// NewScout returns a Scout that has read nothing yet.
func (rd *Reader) NewScout() *Scout { return &Scout{reader: rd, rounds: map[string]*scoutRound{}} }

// Step does a bounded amount of the work. It reads nothing while every pack has enough shards.
func (s *Scout) Step(ctx context.Context) {
	var packs []packtable.Number
	s.reader.group.Look(func(r kv.Reader) { packs = s.next(r) })
	for _, n := range packs {
		s.read(keeper.InBackground(ctx), n)
	}
}

// next returns the packs whose turn has come.
func (s *Scout) next(r kv.Reader) (packs []packtable.Number) {
	v, before, rows := s.reader.roster.View(), maps.Clone(s.rounds), 0
	clear(s.rounds)
groups:
	for _, g := range s.reader.health.unreadableGroups(r, v) {
		if len(g.Shape.Holders) == g.Shape.Width() { // No shard is bad.
			continue
		}
		round := before[g.Shape.String()]
		if round == nil || round.cursor == 0 && round.packs != g.Packs {
			round = &scoutRound{packs: g.Packs}
		}
		if s.rounds[g.Shape.String()] = round; time.Since(round.ended) < round.rest {
			continue
		}
		for n := range packtable.WithShape(r, g.Shape, round.cursor) {
			if rows++; rows > scoutRows || len(packs) == scoutPacks {
				continue groups
			}
			if round.cursor = n; shortForDamage(v, packtable.Get(r, n)) {
				packs = append(packs, n)
			}
		}
		round.cursor, round.ended, round.rest = 0, time.Now(), min(max(2*round.rest, scoutAgain), scoutRarely)
	}
	return packs
}

// read tries each chunk of a pack. It leaves failures to the next round.
func (s *Scout) read(ctx context.Context, n packtable.Number) {
	entries, _ := s.reader.table.Entries(ctx, n)
	names := make([]chunk.Name, len(entries))
	for i, e := range entries {
		names[i] = e.Name
	}
	names, _ = distinct(names)
	for batch := range slices.Chunk(names, MaxRead/chunk.MaxSize) {
		_ = s.reader.fetch(ctx, batch, reading{}, func([]*frame) error { return nil })
	}
}
