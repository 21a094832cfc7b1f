package collect

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
)

// A snapshot whose manifest is damaged at every site can't be marked, and may yet return with the remains of its
// packs. So collection keeps the packs that may hold its chunks, and goes on. Those are its host's, or any if the pack
// table can't tell. From format 5 on, a packtable.Shield leaves out the packs of later backups.

// shield reports whether collection can go on beside a snapshot that lacks part of its manifest.
func (m *marker) shield(r kv.Reader, e catalog.Entry) bool {
	host := packtable.HostOf(e.Snapshot.Host)
	ok := e.Lost() && verify.WasDamaged(r, e.ID) && !mayBeSeeded(r, e) && (kv.Format(r) >= 5 || packtable.Traceable(r, host)) && !m.remainsReturn(r)
	if ok {
		m.shielded[e.ID] = host
	}
	return ok
}

// shieldUpload is shield for an unfinished upload that lacks the list of a part's chunks. All its host's packs stay.
func (m *marker) shieldUpload(h gate.Holder) (ok bool) {
	host := packtable.HostOf(h.Uploader)
	m.Group.Look(func(r kv.Reader) { ok = h.Uploader != "" && packtable.Traceable(r, host) && !m.remainsReturn(r) })
	if ok {
		m.shieldedUpload, m.uploaders[host] = h.Name, true
	}
	return ok
}

// remainsReturn reports whether repair is storing a lost pack's chunks again, or relies on copies of them in any pack.
func (m *marker) remainsReturn(r kv.Reader) bool {
	return store.RemainsReturn(r, m.Store.Roster.View())
}

// recordShields makes the table's shields those of this mark. It must precede the verdicts, whose sweep moves the chunks of any other snapshot.
func (m *marker) recordShields(ctx context.Context) error {
	var needless map[record.ID]packtable.Number
	m.Group.Look(func(r kv.Reader) { needless = packtable.Shields(r) })
	var lacking []record.ID
	for _, id := range slices.SortedFunc(maps.Keys(m.shielded), record.ID.Compare) {
		if _, has := needless[id]; !has {
			lacking = append(lacking, id)
		}
		delete(needless, id)
	}
	var changes []packtable.Shielding
	for ids := range slices.Chunk(slices.SortedFunc(maps.Keys(needless), record.ID.Compare), orderPacks) {
		changes = append(changes, packtable.Shielding{End: ids})
	}
	for ids := range slices.Chunk(lacking, orderPacks) {
		changes = append(changes, packtable.Shielding{Raise: ids})
	}
	for _, change := range changes {
		if _, err := packtable.Shield.Propose(ctx, m.Group, &change); err != nil {
			return err
		}
	}
	return nil
}

// partShielded separates the packs that a shielded snapshot or upload may need, by itself or as a patch's base.
func (m *marker) partShielded(packs []weight) (free, shielded []weight) {
	if len(m.shielded)+len(m.uploaders) == 0 {
		return packs, nil
	}
	m.Group.Look(func(r kv.Reader) {
		shields, last, anywhere := packtable.Shields(r), map[packtable.Host]packtable.Number{}, packtable.Number(0)
		for host := range m.uploaders {
			last[host] = math.MaxUint64
		}
		named := m.lostNames.complete(r)
		for id, host := range m.shielded {
			bound, has := shields[id]
			if !has {
				bound = math.MaxUint64
			}
			if !packtable.Traceable(r, host) {
				anywhere = max(anywhere, bound)
			}
			if last[host] = max(last[host], bound); !named { // Any of its packs may have a lost chunk that it has sent again.
				last[host] = math.MaxUint64
			}
		}
		needed := func(n packtable.Number) bool { return packtable.MayHoldChunksOf(r, last, anywhere, n) }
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
