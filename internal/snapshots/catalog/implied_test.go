package catalog_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// braid has three sites commit in no regular order. Each snapshot builds on the last that its site has heard of from each.
func braid(rng *rand.Rand, sites []locker, talk func(), length int) (ids []record.ID, parents map[record.ID][]record.ID) {
	parents = map[record.ID][]record.ID{}
	var last, heard [3]record.ID
	for len(ids) < length {
		i := rng.IntN(len(sites))
		known := heard
		known[i] = last[i]
		up := slices.DeleteFunc(known[:], record.ID.IsZero)
		sites[i].Listings.List(sites[i].Disk, up...)
		last[i] = sites[i].commit("db", up...)
		ids, parents[last[i]] = append(ids, last[i]), up
		if rng.IntN(3) == 0 {
			talk()
			heard = last
		}
	}
	talk()
	return ids, parents
}

func reachable(from record.ID, up func(record.ID) []record.ID) map[record.ID]bool {
	found := map[record.ID]bool{}
	for todo := slices.Clone(up(from)); len(todo) > 0; todo = todo[1:] {
		if !found[todo[0]] {
			found[todo[0]], todo = true, append(todo, up(todo[0])...)
		}
	}
	return found
}

// hasAncestry demands few links, which give so many snapshots the ancestors that parents does.
func (l locker) hasAncestry(parents map[record.ID][]record.ID, kept int) {
	l.t.Helper()
	links, count := map[record.ID][]record.ID{}, 0
	for e := range l.Snapshots.Dataset(l.Disk, "", "") {
		links[e.ID], count = e.Ancestors, count+len(e.Ancestors)
	}
	if err := l.Audit(l.Disk); err != nil || len(links) != kept || count > 8*kept {
		l.t.Fatalf("%d snapshots have %d links (%v)", len(links), count, err)
	}
	for id := range links {
		want, got := reachable(id, func(id record.ID) []record.ID { return parents[id] }), reachable(id, func(id record.ID) []record.ID { return links[id] })
		for other := range links {
			if got[other] != want[other] {
				l.t.Fatalf("%s descends from %s: %v", id.Short(), other.Short(), got[other])
			}
		}
	}
}

func TestABraidedHistoryThatIsFreedInAnyOrderKeepsItsAncestryAndFewLinks(t *testing.T) {
	const length, kept = 300, 60
	for name, thin := range map[string]func(rng *rand.Rand, a locker, ids []record.ID){
		"at random": func(rng *rand.Rand, _ locker, ids []record.ID) {
			rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		},
		"site by site": func(_ *rand.Rand, a locker, ids []record.ID) {
			slices.SortStableFunc(ids, func(x, y record.ID) int {
				return int(a.entry(x).Snapshot.Origin[0]) - int(a.entry(y).Snapshot.Origin[0])
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, c, talk := lockers(t)
			rng, sites := rand.New(rand.NewPCG(1, 1)), []locker{a, b, c}
			ids, parents := braid(rng, sites, talk, length)
			thin(rng, a, ids)
			for gone := range slices.Chunk(ids[:length-kept], 30) {
				if err := a.Lives.Forget(a.Disk, gone...); err != nil {
					t.Fatal(err)
				}
				talk()
				for _, site := range sites {
					site.Trash.Release(site.Disk, site.Trash.Due(site.Disk, 0), 0)
				}
				talk()
			}
			a.hasAncestry(parents, kept)

			// A rebuilt site frees nothing until it reads the checkpoint, whose pages end the lives log by log.
			a.Shrink(0)
			for a.SetBatch(1000); !catalog.Checkpointed(a.Disk); {
				a.Log.Tidy(a.Disk)
			}
			c.StartOn(kv.NewMemory())
			tx := &counting{Tx: c.Disk}
			if c.Hear(tx, a.Site); tx.reads > 80*length {
				t.Errorf("the rebuild took %d reads", tx.reads)
			}
			c.hasAncestry(parents, kept)
		})
	}
}
