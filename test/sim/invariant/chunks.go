package invariant

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// noticeWithin is how long a site may take to notice that a node is away.
const noticeWithin = 5 * time.Second

const blind = "the simulation was not told what is in %s %v: mend test/sim/overlay/hooks.toml"

// table is a site's pack table, and its inverse.
type table struct {
	packs   map[packtable.Number]*packtable.Pack
	holders map[chunk.Name][]packtable.Number
}

func newTable() table {
	return table{packs: map[packtable.Number]*packtable.Pack{}, holders: map[chunk.Name][]packtable.Number{}}
}

// readPacks returns all the packs of a state.
func readPacks(r kv.Reader) map[packtable.Number]*packtable.Pack {
	packs := map[packtable.Number]*packtable.Pack{}
	for p := range packtable.After(r, 0) {
		packs[p.Number] = p
	}
	return packs
}

// judgePacks demands that no pack is dropped with a chunk that a snapshot needs, and that has no other copy.
func (w *Watcher) judgePacks(s *site, packs map[packtable.Number]*packtable.Pack, kind string) {
	before := s.packs
	s.packs = packs
	for n, p := range packs {
		if holders := p.Shape().Holders; len(slices.Compact(holders)) < len(holders) {
			w.Violate(checker.Saved, "%s counts on two shards of pack %d that are on one node", s.name(), n)
		}
		if before[n] != nil {
			continue
		}
		if w.Contents.packs[p.ID] == nil {
			w.Violate(checker.Whole, blind, "pack", p.ID)
		}
		for _, name := range w.Contents.packs[p.ID] {
			s.holders[name] = append(s.holders[name], n)
		}
	}
	gone := map[chunk.Name]consensus.Position{}
	for n, p := range before {
		if packs[n] != nil {
			continue
		}
		for _, name := range w.Contents.packs[p.ID] {
			s.holders[name] = slices.DeleteFunc(s.holders[name], func(holder packtable.Number) bool { return holder == n })
			if len(s.holders[name]) == 0 {
				gone[name] = math.MaxUint64
			}
		}
		for _, other := range packs {
			if slices.ContainsFunc(other.Dependencies, func(l packtable.Dependency) bool { return l.Pack == n }) {
				w.Violate(checker.Kept, "%s has dropped pack %d, which holds bases of the patches in pack %d", s.name(), n, other.Number)
			}
		}
	}
	if len(gone) > 0 && kind != packtable.Declare.Kind {
		w.judgeLoss(s, gone, "has dropped")
		w.judgeBucketLoss(s, gone, "has dropped")
		w.judgeUploads(s, gone)
	}
}

// judgeLoss is given chunks that have no copy left, each with the position before which a snapshot must have become pending to count.
func (w *Watcher) judgeLoss(s *site, gone map[chunk.Name]consensus.Position, deed string) {
	for id, e := range s.snapshots {
		since, awaited := s.pending[id]
		for _, name := range w.tree(e.Snapshot.Root) {
			switch limit, lost := gone[name]; {
			case lost && e.Listed():
				w.Violate(checker.Kept, "%s %s its last copy of chunk %.16s of snapshot %.16s, which it lists", s.name(), deed, name, id)
			case lost && awaited && since < limit:
				w.Violate(checker.Kept, "%s %s its last copy of chunk %.16s of snapshot %.16s, which is pending", s.name(), deed, name, id)
			}
		}
	}
}

// judgeListings demands that a site lists a snapshot only with every chunk in a pack that can lose another node.
func (w *Watcher) judgeListings(s *site, before *state) {
	for id, e := range s.snapshots {
		if old := before.snapshots[id]; !e.Listed() || old != nil && old.Listed() || before.snapshots == nil {
			continue
		}
		names := w.tree(e.Snapshot.Root)
		if names == nil {
			w.Violate(checker.Whole, blind, "snapshot", id)
		}
		// A node that fails while the snapshot is being checked is the one that it must survive.
		began := s.begun[e.Snapshot.Key]
		spared := func(n packtable.Number) bool { return w.hasSpare(s, n, began.Add(-noticeWithin)) }
		for _, name := range names {
			if len(s.holders[name]) == 0 {
				w.Violate(checker.Whole, "%s lists snapshot %.16s without its chunk %.16s", s.name(), id, name)
			} else if !slices.ContainsFunc(s.holders[name], spared) {
				w.Violate(checker.Saved, "%s lists snapshot %.16s of %s while its chunk %.16s has no spare: %v", s.name(), id, e.Snapshot.Dataset, name, s.describe(name, began))
			}
		}
	}
}

// hasSpare reports whether a pack has a shard to spare, beyond those on nodes that have been away since before a time.
func (w *Watcher) hasSpare(s *site, n packtable.Number, before time.Time) bool {
	p := s.packs[n]
	if p == nil {
		return false
	}
	good := 0
	for _, shard := range p.Shards {
		away := s.left[shard.Node]
		if i := slices.IndexFunc(s.nodes, func(m consensus.Member) bool { return m.ID == shard.Node }); i >= 0 {
			away = w.machines.AwaySince(s.index, s.nodes[i].Addr)
		}
		if shard.Node != 0 && !shard.Bad && (away.IsZero() || away.After(before)) {
			good++
		}
	}
	return good > p.Code().Data && !slices.ContainsFunc(p.Dependencies, func(l packtable.Dependency) bool { return !w.hasSpare(s, l.Pack, before) })
}

// describe says where a chunk lies that a listing needs.
func (s *site) describe(name chunk.Name, began time.Time) string {
	text := fmt.Sprintf("%v after it began", time.Since(began).Round(time.Millisecond))
	for _, n := range s.holders[name] {
		text += fmt.Sprintf(", pack %d is on", n)
		for _, m := range s.nodes {
			if slices.Contains(s.packs[n].Shape().Holders, m.ID) {
				text += " " + m.Name
			}
		}
	}
	return text
}
