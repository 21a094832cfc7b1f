package invariant

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/test/lab/checker"
)

const dropKind = "catalog.drop"

// edit is a change of the placement rules, with those that its site then had.
type edit struct {
	at            record.Dot
	before, after members.Placement
}

// judgePlacement judges a change to a site's catalog by an entry of some kind, in which it has written some records.
func (w *Watcher) judgePlacement(s *site, before *state, written []*record.Record, kind string) {
	if s.epoch != before.epoch || before.snapshots == nil {
		s.ruledAt = time.Now()
	}
	if i := slices.IndexFunc(written, func(r *record.Record) bool {
		return r.Body.Setting != nil && settings.Concerns(r, members.PlacementTopic)
	}); i >= 0 {
		w.edits = append(w.edits, edit{written[i].At, before.placement, s.placement})
	}
	for id, e := range s.snapshots {
		if e.Listed() {
			s.lostAt[id] = time.Time{}
		}
	}
	for id, old := range before.snapshots {
		switch e := s.snapshots[id]; {
		case !old.Listed() || e != nil && e.Listed():
		case kind == dropKind:
			w.judgeDrop(s, old)
		default:
			s.lostAt[id] = time.Now()
		}
	}
}

// judgeDrop demands that a drop leaves as many copies as the site's rule asks for, or one that it has yet to hear of.
// The site has asked under its present rules, so a copy that another has lost since those came counts too.
func (w *Watcher) judgeDrop(s *site, e *catalog.Entry) {
	host := e.Snapshot.Host
	least := s.placement.Of(host).Copies
	for _, newer := range w.edits {
		if was, share := newer.before.Of(host), newer.after.Of(host); s.vector.Has(newer.at) {
			continue
		} else if len(share.Rules) > 0 {
			least = min(least, share.Copies)
		} else if len(was.Rules) > 0 { // A removal may uncover any rule that it has not heard of.
			least = 1
		}
	}
	copies := 0
	for _, other := range w.sites {
		there := other.snapshots[e.ID]
		lostAt, had := other.lostAt[e.ID]
		lists := there != nil && there.Listed() && !w.machines.Replaced(other.index, other.lastAt)
		if other != s && (lists || had && (!lostAt.Before(s.ruledAt) || w.machines.Replaced(other.index, s.ruledAt))) {
			copies++
		}
	}
	if copies < least {
		w.Violate(checker.Enough, "%s has dropped snapshot %.16s of %s, which leaves %d of %d copies", s.name(), e.ID, host, copies, least)
	}
	if slices.ContainsFunc(s.pins, func(p pin.Pin) bool { return p.Snapshot == e.ID }) {
		w.Violate(checker.Kept, "%s has dropped snapshot %.16s, which a backup, restore or transfer has pinned", s.name(), e.ID)
	}
}

// placed reports whether a snapshot is elsewhere, and the site has heard that each keeper with room lists it.
func (w *Watcher) placed(s *site, e *catalog.Entry) bool {
	return e.State == catalog.StateElsewhere && !e.Lost() && !slices.ContainsFunc(s.placement.Keepers(e.Snapshot.Host), func(site string) bool {
		return !slices.Contains(e.Sites, site) && !slices.Contains(w.saidFull, site)
	})
}
