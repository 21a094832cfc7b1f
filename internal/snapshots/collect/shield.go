package collect

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
)

// A snapshot whose manifest is damaged at every site can't be marked, and may yet return with the remains of its
// packs. If the pack table still knows where its host's chunks are, collection keeps those packs and goes on.

// shield reports whether it could do that for a snapshot that lacks part of its manifest.
func (m *marker) shield(r kv.Reader, e catalog.Entry) bool {
	ok := e.Lost() && verify.WasDamaged(r, e.ID) && !mayBeSeeded(r, e) && m.shieldHost(r, e.Snapshot.Host)
	if ok {
		m.shielded[e.ID] = true
	}
	return ok
}

// shieldUpload is shield for an unfinished upload that lacks the list of a part's chunks.
func (m *marker) shieldUpload(h gate.Holder) (ok bool) {
	m.Group.Look(func(r kv.Reader) { ok = h.Uploader != "" && m.shieldHost(r, h.Uploader) })
	if ok {
		m.shieldedUpload = h.Name
	}
	return ok
}

func (m *marker) shieldHost(r kv.Reader, name string) bool {
	host := packtable.HostOf(name)
	if !packtable.Traceable(r, host) {
		return false
	}
	if store.RemainsReturn(r, m.Store.Roster.View()) { // Repair is storing them again, or relies on copies in any pack.
		return false
	}
	m.shieldedHosts[host] = true
	return true
}

// partShielded separates the packs that a shielded host may need, by itself or as a patch's base.
func (m *marker) partShielded(packs []weight) (free, shielded []weight) {
	hosts := m.shieldedHosts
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
