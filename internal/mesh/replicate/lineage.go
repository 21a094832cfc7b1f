package replicate

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// A delta can build only on what is stored, but a diff of a chain gives each version of a chunk the one before as its base.
// So a version is sent against the nearest stored ones before and after it. Their common compression saves what several share beyond those.

// lineage has, for each chunk or node that is about to be fetched, the stored ones from which it derives.
type lineage map[chunk.Name][]chunk.Name

// add returns those of the items that are new to it, with stored bases in place of those that are coming.
func (l lineage) add(items []manifest.Item) (added []manifest.Item) {
	for _, item := range items {
		if _, known := l[item.Name]; known {
			continue
		}
		var stored []chunk.Name
		for _, like := range item.Like {
			stored = withBases(stored, l.storedFor(like))
		}
		item.Like, l[item.Name] = stored, stored
		added = append(added, item)
	}
	return added
}

func (l lineage) storedFor(name chunk.Name) []chunk.Name {
	if bases, coming := l[name]; coming {
		return bases
	}
	return []chunk.Name{name}
}

// withBases adds those that are new, up to the limit.
func withBases(bases, more []chunk.Name) []chunk.Name {
	for _, base := range more {
		if len(bases) < manifest.MaxLike && !slices.Contains(bases, base) {
			bases = append(bases, base)
		}
	}
	return bases
}

// heirs returns, for the chunks that a chain's differences replace, the stored ones that derive from them.
// What the older neighbour lacks of a version is often still in the newer.
func heirs(trees []gate.Difference) map[chunk.Name][]chunk.Name {
	found := map[chunk.Name][]chunk.Name{}
	for _, tree := range slices.Backward(trees) {
		for _, item := range tree.Held {
			for _, like := range item.Like {
				found[like] = withBases(found[like], []chunk.Name{item.Name})
			}
		}
		for _, item := range tree.Missing {
			for _, like := range item.Like {
				found[like] = withBases(found[like], found[item.Name])
			}
		}
	}
	return found
}
