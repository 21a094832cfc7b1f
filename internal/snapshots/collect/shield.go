package collect

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
)

// A snapshot whose manifest is damaged at every site can't be marked, and may yet return with the remains of its
// packs. If the pack table still knows where its host's chunks are, collection keeps those packs and goes on.

// shield reports whether it could do that for a snapshot that lacks part of its manifest.
func (m *marker) shield(r kv.Reader, e catalog.Entry) bool {
	host := packtable.HostOf(e.Snapshot.Host)
	if !e.Lost() || !verify.WasDamaged(r, e.ID) || mayBeSeeded(r, e) || !packtable.Traceable(r, host) {
		return false
	}
	if store.RemainsReturn(r, m.Store.Roster.View()) { // Repair is storing them again, or relies on copies in any pack.
		return false
	}
	m.shielded[e.ID] = host
	return true
}

// partShielded separates the packs that a shielded snapshot may need, by itself or as a patch's base.
func (m *marker) partShielded(packs []weight) (free, shielded []weight) {
	hosts := map[packtable.Host]bool{}
	for _, host := range m.shielded {
		hosts[host] = true
	}
	if len(hosts) == 0 {
		return packs, nil
	}
	m.Group.Look(func(r kv.Reader) {
		needed := func(n packtable.Number) bool { return packtable.MayHoldChunksOf(r, hosts, n) }
		for _, w := range packs {
			if needed(w.Pack) || slices.ContainsFunc(slices.Collect(packtable.Dependents(r, w.Pack)), needed) {
				shielded = append(shielded, w)
			} else {
				free = append(free, w)
			}
		}
	})
	return free, shielded
}
