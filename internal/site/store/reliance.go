package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
)

// reliance is a node's memory of the packs in which it has found the chunks that running backups uploaded. It lets
// collection past a backup that lasts. The host can't keep it, since it must not learn what the site already had.
type reliance struct {
	mu      sync.Mutex
	backups map[record.Key]*relied
	tidied  time.Time
}

type relied struct {
	packs map[packtable.Number]bool
	noted time.Time
}

// LackingFor is Lacking for an upload of the backup with that pin, which relies on the site to keep the rest.
func (s *Store) LackingFor(ctx context.Context, key record.Key, blocks []block.Block) ([]block.Block, error) {
	presence, err := s.Have(ctx, block.Names(blocks), 0)
	if err != nil {
		return nil, err
	}
	s.rely(key, presence)
	return lacking(blocks, presence), nil
}

// rely notes the packs of the Durable chunks. One that has been condemned since it was judged
// may have been reported as not relied on, so its chunks become Weak.
func (s *Store) rely(key record.Key, presence []Presence) {
	s.reliance.mu.Lock()
	defer s.reliance.mu.Unlock()
	s.Group.Look(func(r kv.Reader) {
		b, sound := s.reliance.of(r, key), map[packtable.Number]bool{}
		for i, p := range presence {
			if _, judged := sound[p.Pack]; !judged && p.State == Durable {
				row := packtable.Get(r, p.Pack)
				sound[p.Pack], b.packs[p.Pack] = row != nil && row.Condemned == 0, true
			}
			if p.State == Durable && !sound[p.Pack] {
				presence[i].State = Weak
			}
		}
	})
}

// of returns a backup's entry, and now and then forgets those that have ended. The caller holds mu.
func (m *reliance) of(r kv.Reader, key record.Key) *relied {
	if time.Since(m.tidied) > pin.Lease {
		open := map[record.Key]*relied{}
		for k, b := range m.backups {
			if pin.IsOpen(r, k) || time.Since(b.noted) < 2*pin.Lease { // This node may have yet to hear of the pin.
				open[k] = b
			}
		}
		m.backups, m.tidied = open, time.Now()
	}
	if m.backups[key] == nil {
		m.backups[key] = &relied{packs: map[packtable.Number]bool{}}
	}
	m.backups[key].noted = time.Now()
	return m.backups[key]
}

type relianceQuery struct {
	// At is a position that the node must have applied.
	At   consensus.Position
	Keys []record.Key
}

type relianceReport struct {
	// Booted is a position from which this process has served all of the node's uploads, or zero.
	Booted consensus.Position
	Packs  []packtable.Number
}

var askReliance = rpc.Method[relianceQuery, relianceReport]{Path: "/store/reliance", Allow: rpc.SiteNodes}

func (s *Store) reportReliance(ctx context.Context, q *relianceQuery) (*relianceReport, error) {
	if err := s.Group.Wait(ctx, q.At); err != nil {
		return nil, err
	}
	packs := map[packtable.Number]bool{}
	s.reliance.mu.Lock()
	defer s.reliance.mu.Unlock()
	for _, key := range q.Keys {
		if b := s.reliance.backups[key]; b != nil {
			maps.Copy(packs, b.packs)
		}
	}
	return &relianceReport{Booted: s.Keeper.Booted(), Packs: slices.Collect(maps.Keys(packs))}, nil
}

// Reliance returns the packs, of those condemned up to a position, on which the holders of pins rely. It
// also returns the pins whose holders may rely on any: those that are not accounted for, or that began
// before some node last started, came or went. If a node does not answer, that is all of them.
func (s *Store) Reliance(ctx context.Context, condemned consensus.Position, pins []pin.Pin) (packs map[packtable.Number]bool, unknown []pin.Pin) {
	members, q := s.Group.Members(), &relianceQuery{At: condemned}
	for _, p := range pins {
		if p.Nodes == len(members) {
			q.Keys = append(q.Keys, p.Key)
		}
	}
	if len(q.Keys) == 0 {
		return nil, pins
	}
	reports := make([]*relianceReport, len(members))
	var calls errgroup.Group
	for i, m := range members {
		calls.Go(func() (err error) {
			reports[i], err = consensus.CallMember(ctx, s.Group, s.Client, m, askReliance, q)
			return err
		})
	}
	if calls.Wait() != nil {
		return nil, pins
	}
	packs = map[packtable.Number]bool{}
	for _, report := range reports {
		for _, n := range report.Packs {
			packs[n] = true
		}
	}
	return packs, slices.DeleteFunc(slices.Clone(pins), func(p pin.Pin) bool {
		return p.Nodes == len(members) && !slices.ContainsFunc(reports, func(r *relianceReport) bool { return r.Booted == 0 || r.Booted > p.Since })
	})
}
