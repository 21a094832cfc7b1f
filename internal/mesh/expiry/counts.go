package expiry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Holdbacks returns which sites keep how much from being freed, by site. This
// site is among them while its own period runs.
func (e *Expiry) Holdbacks(r kv.Reader) []api.Holdback {
	held := map[string]api.Holdback{}
	for t := range e.config.Catalog.Trash.Tallies(r) {
		for _, site := range t.WaitingFor {
			held[site] = api.Holdback{Site: site, Snapshots: held[site].Snapshots + int(t.Snapshots), Bytes: held[site].Bytes + t.Bytes}
		}
	}
	return slices.SortedFunc(maps.Values(held), func(a, b api.Holdback) int { return cmp.Compare(a.Site, b.Site) })
}

// Shortfall counts the snapshots that this site lacks.
type Shortfall struct {
	// Unknown means that the site is half way through a rebuild, and can count nothing.
	Unknown bool
	// LostHere are those of the Lost that are pending, and so not elsewhere.
	LostHere int64
	// Lost are the unexpired ones that no member has the whole of. Damaged counts, by site, those of them that may come back there.
	Lost    int64
	Damaged map[string]int64
	// Elsewhere are those that other sites have.
	Elsewhere Holdings
	// TrashLost and TrashElsewhere are the same for those that can still be undeleted.
	TrashLost      int64
	TrashElsewhere Holdings
	// Refetched are those in the trash that the site has lost, and has yet to fetch again from a member.
	Refetched int64
}

// Holdings counts snapshots by the set of sites that have them.
type Holdings []holding

type holding struct {
	sites, holders []string // as in catalog.Entry
	snapshots      int64
}

func (h *Holdings) add(t catalog.Tally) {
	if i := slices.IndexFunc(*h, func(known holding) bool {
		return slices.Equal(known.sites, t.Sites) && slices.Equal(known.holders, t.Holders)
	}); i >= 0 {
		(*h)[i].snapshots += t.Snapshots
	} else {
		*h = append(*h, holding{t.Sites, t.Holders, t.Snapshots})
	}
}

// OnlyAt counts the snapshots that a site has, retired or not, and no member that counts.
func (h Holdings) OnlyAt(site string, counted catalog.Counted) (n int64) {
	for _, held := range h {
		if slices.Contains(held.holders, site) && !counted.AnyBesides(site, held.sites) {
			n += held.snapshots
		}
	}
	return n
}

// Shortfall counts by the catalog's tallies.
func (e *Expiry) Shortfall(r kv.Reader) Shortfall {
	counts := Shortfall{Damaged: map[string]int64{}, Unknown: rebuild.Halfway(r)}
	if counts.Unknown { // Any snapshot may have been freed since.
		return counts
	}
	for t := range e.config.Catalog.Tallies.Unlisted(r) {
		if len(t.Sites) == 0 {
			counts.Lost += t.Snapshots
		}
		if len(t.Sites) == 0 && t.Pending() {
			counts.LostHere += t.Snapshots
		}
		counts.Elsewhere.add(t)
		for _, site := range t.Damaged {
			counts.Damaged[site] += t.Snapshots
		}
	}
	for t := range e.config.Catalog.Trash.Tallies(r) {
		if t.State == catalog.StateRefetched {
			counts.Refetched += t.Snapshots
		}
		if t.Listed() || !t.Undeletable {
			continue
		}
		if len(t.Sites) == 0 {
			counts.TrashLost += t.Snapshots
		}
		counts.TrashElsewhere.add(t)
	}
	return counts
}
