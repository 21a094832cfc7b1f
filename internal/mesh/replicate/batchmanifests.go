package replicate

import (
	"context"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
)

// manifestChain is a elsewhere.Run as far as the same sites can supply it.
type manifestChain struct {
	manifest.Chain
	ids []record.ID
	// came counts its manifests that are here.
	came *int
}

// FetchManifests is FetchManifest for up to schedule.BatchSize snapshots that differ little. It makes one try,
// and returns how many manifests at the beginning of each run are then here.
func (r *Replicator) FetchManifests(ctx context.Context, runs []elsewhere.Run) (came []int) {
	came = make([]int, len(runs))
	d := r.director.Load()
	if d == nil {
		return came
	}
	var sets [][]string
	byHolders := map[string][]manifestChain{}
	for i, run := range runs {
		if c, holders := d.manifestChainOf(run); len(c.ids) > 0 {
			key := strings.Join(holders, " ")
			if c.came = &came[i]; byHolders[key] == nil {
				sets = append(sets, holders)
			}
			byHolders[key] = append(byHolders[key], c)
		}
	}
	for _, holders := range sets {
		chains := byHolders[strings.Join(holders, " ")]
		if lacking := d.lackingManifests(ctx, chains); lacking != nil && d.runErrand(ctx, lacking[0].Snapshots[0], holders, schedule.Plan{Chains: lacking}) == nil {
			d.lackingManifests(ctx, chains)
		}
	}
	return came
}

// manifestChainOf also returns the sites in reach that list all of the chain.
func (d *director) manifestChainOf(run elsewhere.Run) (c manifestChain, holders []string) {
	v := d.look(run.IDs[0], 0)
	for _, p := range v.holders {
		holders = append(holders, p.site)
	}
	slices.Sort(holders)
	d.Group.Look(func(r kv.Reader) {
		lookup := d.Catalog.Snapshots.Lookups(r)
		for _, id := range run.IDs {
			e, _ := lookup(id)
			shared := slices.DeleteFunc(slices.Clone(holders), func(site string) bool { return !slices.Contains(e.Holders, site) })
			if len(shared) == 0 || e.Elsewhere() || !mayBatch(r) {
				break
			}
			c.ids, c.Trees, holders = append(c.ids, id), append(c.Trees, e.Snapshot.Root), shared
		}
		previous, _ := lookup(run.Previous)
		if slices.ContainsFunc(previous.Holders, func(site string) bool { return slices.Contains(holders, site) }) {
			c.Base = previous.Snapshot.Root
		}
	})
	if len(c.ids) > 0 && c.Base.IsZero() {
		d.chooseBases(&v)
		c.Base = v.base.Snapshot.Root
	}
	return c, holders
}

// lackingManifests counts the manifests that are in the site's packs, and returns the rest of each chain.
func (d *director) lackingManifests(ctx context.Context, chains []manifestChain) (lacking []schedule.Chain) {
	rest := make([]manifest.Chain, len(chains))
	for i, c := range chains {
		rest[i] = c.rest()
	}
	err := manifest.DiffChains(ctx, d.Store.Lenient.FreshNodes(), rest, manifest.ChainVisitor{
		Item: func(_ int, item manifest.Item) error {
			if item.Absent {
				return manifest.ErrEndChain
			}
			return nil
		},
		Compared: func(chain int) error { *chains[chain].came++; return nil },
	})
	for _, c := range chains {
		if *c.came < len(c.ids) && err == nil { // Otherwise each is tried alone, which says why it fails.
			lacking = append(lacking, schedule.Chain{Base: c.rest().Base, Snapshots: c.ids[*c.came:]})
		}
	}
	return lacking
}

func (c *manifestChain) rest() manifest.Chain {
	if *c.came == 0 {
		return c.Chain
	}
	return manifest.Chain{Base: c.Trees[*c.came-1], Trees: c.Trees[*c.came:]}
}
