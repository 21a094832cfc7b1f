package expiry

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

// recount is the result of a pass over many snapshots. That of a large pass is
// reused, so that counting takes a small share of the time however often it is asked for.
type recount[T any] struct {
	mu    sync.Mutex
	value T
	until time.Time
}

func (c *recount[T]) get(snapshots int64, count func() T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	if began := time.Now(); began.After(c.until) || snapshots < page {
		c.value = count()
		c.until = time.Now().Add(wait.Times(30, began, 5*time.Minute))
	}
	return c.value
}

// Holdbacks returns which sites keep how much from being freed, by site. This
// site is among them while its own period runs.
func (e *Expiry) Holdbacks(r kv.Reader) []api.Holdback {
	return slices.Clone(e.holdbacks.get(e.config.Catalog.Counts(r).Trashed, func() []api.Holdback { return e.countHoldbacks(r) }))
}

func (e *Expiry) countHoldbacks(r kv.Reader) []api.Holdback {
	held := map[string]api.Holdback{}
	for t := range e.config.Catalog.Trash(r, e.config.Trash, nil) {
		for _, site := range t.WaitingFor {
			held[site] = api.Holdback{Site: site, Snapshots: held[site].Snapshots + 1, Bytes: held[site].Bytes + t.Snapshot.Bytes}
		}
	}
	return slices.SortedFunc(maps.Values(held), func(a, b api.Holdback) int { return cmp.Compare(a.Site, b.Site) })
}

// Shortfall counts the snapshots that this site lacks.
type Shortfall struct {
	// Lost are the pending ones that no member has the whole of. Damaged counts, by site, those of them that may come back there.
	Lost    int64
	Damaged map[string]int64
	// Elsewhere are those that other sites have.
	Elsewhere Holdings
	// TrashLost and TrashElsewhere are the same for those that can still be undeleted.
	TrashLost      int64
	TrashElsewhere Holdings
}

// Holdings counts snapshots by the set of sites that have them.
type Holdings []holding

type holding struct {
	sites, holders []string // as in catalog.Entry
	snapshots      int64
}

func (h *Holdings) add(e *catalog.Entry) {
	if i := slices.IndexFunc(*h, func(known holding) bool {
		return slices.Equal(known.sites, e.Sites) && slices.Equal(known.holders, e.Holders)
	}); i >= 0 {
		(*h)[i].snapshots++
	} else {
		*h = append(*h, holding{e.Sites, e.Holders, 1})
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

// Shortfall returns counts that the caller must not change.
func (e *Expiry) Shortfall(r kv.Reader) Shortfall {
	all := e.config.Catalog.Counts(r)
	counts := e.shortfall.get(all.Pending+all.Trashed, func() Shortfall {
		counts := Shortfall{Damaged: map[string]int64{}}
		for entry := range e.config.Catalog.Pending(r, 0) {
			if len(entry.Sites) == 0 {
				counts.Lost++
			}
			counts.Elsewhere.add(&entry)
			for _, site := range entry.Damaged {
				counts.Damaged[site]++
			}
		}
		for entry := range e.config.Catalog.TrashElsewhere(r) {
			if len(entry.Sites) == 0 {
				counts.TrashLost++
			}
			counts.TrashElsewhere.add(&entry)
		}
		return counts
	})
	counts.Lost, counts.TrashLost = min(counts.Lost, all.Pending), min(counts.TrashLost, all.Trashed)
	return counts
}

// Refetched counts the snapshots in the trash that the site has lost, and has yet to fetch again from a member.
func (e *Expiry) Refetched(r kv.Reader) int {
	return e.refetched.get(e.config.Catalog.Counts(r).Trashed, func() (n int) {
		for entry := range e.config.Catalog.LostFromTrash(r) {
			if !entry.Salvaged {
				n++
			}
		}
		return n
	})
}
