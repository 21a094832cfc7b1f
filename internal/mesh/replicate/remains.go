package replicate

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// Remains that did not complete a snapshot are asked for again after remainsEvery, and then ever more seldom.
	remainsEvery, remainsAtLeast = 2 * time.Second, time.Hour
)

// remainsSearch is where the search for one snapshot's remains stands.
type remainsSearch struct {
	sites []string
	due   time.Time
	pause time.Duration
}

// followRemains mends the snapshots that are damaged here and that no site lists, from
// whichever of their chunks the others have. Plans and segments are of no use for that: they come whole or not at all.
func (d *director) followRemains() {
	var searches map[record.ID]remainsSearch
	for began := time.Now(); d.Group.Rest(d.ctx, remainsEvery+wait.Times(restFactor, began, 10*time.Second)); {
		began = time.Now()
		d.mu.Lock()
		parked := slices.Collect(d.queue.Parked())
		d.mu.Unlock()
		before := searches
		searches = map[record.ID]remainsSearch{}
		for _, t := range parked {
			e, sites := d.remainsOf(t.ID)
			if len(sites) == 0 {
				continue
			}
			g := before[t.ID]
			if !slices.Equal(g.sites, sites) {
				g = remainsSearch{sites: sites}
			}
			if !time.Now().Before(g.due) {
				whole, err := d.completeFromRemains(e.Snapshot.Root, sites, int(g.pause/remainsEvery))
				if whole {
					d.mu.Lock()
					d.queue.Wake(time.Now(), t)
					d.mu.Unlock()
					wait.Wake(d.wake)
				} else if err != nil && d.ctx.Err() == nil {
					d.Log.Warn("can't fetch what other sites have left of a damaged snapshot yet", "snapshot", t.ID.Short(), "error", err)
				}
				g.pause = min(g.pause*2+remainsEvery, remainsAtLeast)
				g.due = time.Now().Add(g.pause)
			}
			searches[t.ID] = g
		}
	}
}

// remainsOf returns the sites to ask, if this site keeps the remains of a snapshot that no site lists.
// Those are all in reach: one that has never had the snapshot may hold its chunks for another.
func (d *director) remainsOf(id record.ID) (e catalog.Entry, sites []string) {
	d.Group.Look(func(r kv.Reader) {
		if d.Catalog.Snapshots.KeepsRemains(r, id) {
			e, _ = d.Catalog.Snapshots.Lookup(r, id)
		}
	})
	if e.ID != id || !e.Lost() {
		return e, nil
	}
	return e, d.sitesInReach()
}

// completeFromRemains stores whatever some sites have of what this one lacks of a tree, and reports whether that is whole now.
func (d *director) completeFromRemains(root chunk.Name, sites []string, turn int) (whole bool, failure error) {
	for gained := true; gained; { // A manifest node that has come shows what lies under it.
		gained = false
		var lacking []chunk.Name
		ask := func() {
			for _, site := range sites {
				before := len(lacking)
				var err error
				lacking, err = d.fetchRemains(site, turn, lacking)
				gained, failure = gained || len(lacking) < before, cmp.Or(failure, err)
			}
			lacking = nil
		}
		proof, err := d.Gate.Check(d.ctx, gate.Check{Root: root, Found: func(item manifest.Item, held bool) error {
			if !held {
				if lacking = append(lacking, item.Name); len(lacking) == elsewhere.NamesAtOnce {
					ask()
				}
			}
			return nil
		}})
		if proof != nil || err != nil {
			return proof != nil, err
		}
		ask()
	}
	return false, failure
}

// fetchRemains stores those of the chunks that a site has and this one lacks, and returns the others.
func (d *director) fetchRemains(site string, turn int, names []chunk.Name) (rest []chunk.Name, err error) {
	encoded, _, err := d.fetchNamed(d.ctx, site, turn, names)
	if err != nil {
		return names, err
	}
	blocks, err := block.DecodeAll(slices.Concat(encoded...))
	if err == nil {
		blocks, err = d.Store.Locator.Lacking(d.ctx, blocks)
	}
	if err == nil {
		err = d.Store.Writer.Write(d.ctx, blocks)
	}
	if err != nil {
		return names, err
	}
	came := map[chunk.Name]bool{}
	for _, b := range blocks {
		for _, c := range b.Chunks {
			came[c.Name] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(names), func(name chunk.Name) bool { return came[name] }), nil
}
