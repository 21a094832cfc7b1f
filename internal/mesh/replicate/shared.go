package replicate

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// A snapshot that goes frees only what no other uses. So a full site takes a sample of the chunks that a replacement
// is to free, and looks for them in the snapshots that will stay. The pack table says whose those can be.

const (
	// mostTraced is the size of that sample.
	mostTraced = 1024
	// mostSearched bounds the chunks of other snapshots that are looked at. What has not been found by then counts as freed.
	mostSearched = 1 << 22
)

// outlook is what would change at the site if it made all its replacements. Hosts that have the same data free it together.
type outlook struct {
	goes map[record.ID]bool
	// comes has, for each successor, what goes for it.
	comes map[record.ID][]record.ID
}

func outlookOf(all []catalog.Replacement) *outlook {
	o := &outlook{map[record.ID]bool{}, map[record.ID][]record.ID{}}
	for _, r := range all {
		o.comes[r.Successor] = r.Goes
		for _, id := range r.Goes {
			o.goes[id] = true
		}
	}
	return o
}

func (o *outlook) stays(e *catalog.Entry) bool {
	return !e.Expired() && (e.Listed() && !o.goes[e.ID] || o.comes[e.ID] != nil)
}

var (
	errSearched = errors.New("the search has gone far enough")
	errAway     = errors.New("part of the snapshot that it replaces is out of reach")
)

// usedByOthers reports whether snapshots that stay use so much of what a replacement is to free that it would not pay.
func (d *director) usedByOthers(ctx context.Context, a applicant) (bool, error) {
	r := a.replaces
	if len(r.Goes) == 0 {
		return false, nil
	}
	successor := d.look(r.Successor, 0)
	base, baseHolders := successor.Snapshot.Root, successor.Holders
	sample, err := d.sampleGoing(ctx, &allNodes{d.nodesWith(baseHolders)}, base, r.Goes)
	if err != nil {
		return false, err
	}
	var left float64
	for _, item := range sample.items {
		left += sample.weight(item)
	}
	least := min(left, float64(max(r.Alone, r.Brings))) * 7 / 8 // The rest allows for the sample's error.
	hosts, err := d.usersOf(ctx, slices.Collect(maps.Keys(sample.items)))
	if err != nil {
		return false, err
	}
	searched := 0
	search := func(item manifest.Item) error {
		if found, ok := sample.items[item.Name]; ok {
			left -= sample.weight(found)
			delete(sample.items, item.Name)
		}
		if searched++; left < least || searched == mostSearched {
			return errSearched
		}
		return nil
	}
	for _, host := range hosts {
		for next := d.staying(host, a.outlook); len(next) > 0; next = next[1:] {
			e := next[0]
			sites := slices.Compact(slices.Sorted(slices.Values(slices.Concat(baseHolders, e.Holders))))
			// What it shares with the one before has been looked at.
			switch err := manifest.Diff(ctx, &allNodes{d.nodesWith(sites)}, base, e.Snapshot.Root, search); {
			case err == nil:
				base, baseHolders = e.Snapshot.Root, e.Holders
			case errors.Is(err, errSearched):
				return left < least, nil
			case e.Listed() || ctx.Err() != nil:
				return false, err
			default: // A successor that can't be read replaces nothing.
				for _, id := range a.outlook.comes[e.ID] {
					if old := d.look(id, 0); old.Listed() && !slices.Contains(r.Goes, id) {
						next = append(next, old.Entry)
					}
				}
			}
		}
	}
	return false, nil
}

// sampleGoing returns the files' chunks by which those snapshots differ from base.
func (d *director) sampleGoing(ctx context.Context, nodes chunk.Source, base chunk.Name, ids []record.ID) (*chunkSample, error) {
	sample := &chunkSample{items: map[chunk.Name]manifest.Item{}}
	for _, id := range ids {
		old := d.look(id, 0)
		if !old.Listed() {
			continue
		}
		err := manifest.Diff(ctx, nodes, base, old.Snapshot.Root, func(item manifest.Item) error {
			if !item.Node {
				sample.add(manifest.Item{Ref: item.Ref})
				sample.thin(mostTraced)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return sample, nil
}

// usersOf returns the hosts whose snapshots may refer to some of the chunks.
func (d *director) usersOf(ctx context.Context, names []chunk.Name) (hosts []string, err error) {
	presence, err := d.Store.Locator.Have(ctx, names, d.Group.Applied())
	if err != nil {
		return nil, err
	}
	packs := map[packtable.Number]bool{}
	for _, p := range presence {
		if p.State == store.Absent {
			return nil, errAway
		}
		packs[p.Pack] = true
	}
	d.Group.Look(func(r kv.Reader) {
		uses := packtable.UsersOf(r, maps.Keys(packs))
		for name := range d.Catalog.Snapshots.Datasets(r, catalog.DatasetName{}) {
			if uses(packtable.HostOf(name.Host)) {
				hosts = append(hosts, name.Host)
			}
		}
	})
	return slices.Compact(hosts), nil
}

// staying returns the snapshots of a host that the site would have after its replacements.
func (d *director) staying(host string, o *outlook) (all []catalog.Entry) {
	d.Group.Look(func(r kv.Reader) {
		for e := range d.Catalog.Snapshots.Dataset(r, host, "") {
			if o.stays(&e) {
				all = append(all, e)
			}
		}
	})
	return all
}
