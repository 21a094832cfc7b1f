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
	"github.com/meshvault/meshvault/internal/snapshots/verify"
)

// A snapshot whose manifest is damaged at every site can't be marked, and may yet return with the remains of its
// packs. So collection keeps the packs that may hold its chunks, and goes on. Those are its host's, or any if the pack
// table can't tell. From format 5 on, a packtable.Shield leaves out the packs of later backups.

// shield reports whether collection can go on beside a snapshot that lacks part of its manifest.
func (m *marker) shield(r kv.Reader, e catalog.Entry) bool {
	host := packtable.HostOf(e.Snapshot.Host)
	cannotCome := e.Lost() && verify.WasDamaged(r, e.ID) || m.Catalog.Snapshots.FencedOut(r, e.Snapshot.Host)
	ok := cannotCome && !mayBeSeeded(r, e) && (kv.Format(r) >= 5 || packtable.Traceable(r, host)) && !m.remainsReturn(r)
	if ok {
		m.shielded[e.ID] = host
	}
	return ok
}

// shieldUnsealed is shield for a lost list of Config.Unsealed. A write that awaits its seal was confirmed, and
// a survey of the packs' users leaves it out, so only the part of an upload lets any pack go.
func (m *marker) shieldUnsealed(r kv.Reader, ref unsealedRef) {
	host := packtable.HostOf(ref.holder.Uploader)
	if ref.holder.Uploader != "" {
		m.lostParts[record.ID(ref.Name)] = host
	}
	switch {
	case m.keepsAll:
	case ref.holder.Uploader == "":
		m.keepsAll, m.lostUnsealed = true, "nothing can be freed while part of "+ref.holder.Name+" is lost; delete the objects that `meshvault check` names"
	case m.remainsReturn(r) || kv.Format(r) < 5 && !packtable.Traceable(r, host):
		m.keepsAll, m.lostUnsealed = true, "nothing can be freed while part of "+ref.holder.Name+" is lost; abort that upload"
	default:
		m.lostUnsealed = "the older data that " + ref.holder.Name + " may need can't be freed while part of it is lost; abort that upload"
	}
}

// allShielded returns the snapshots and the parts.
func (m *marker) allShielded() map[record.ID]packtable.Host {
	all := maps.Clone(m.shielded)
	maps.Copy(all, m.lostParts)
	return all
}

// remainsReturn reports whether repair is storing a lost pack's chunks again, or relies on copies of them in any pack.
func (m *marker) remainsReturn(r kv.Reader) bool {
	return store.RemainsReturn(r, m.Store.Roster.View())
}

// recordShields makes the table's shields those of this mark. It must precede the verdicts, whose sweep moves the chunks of any other snapshot.
func (m *marker) recordShields(ctx context.Context) error {
	if m.Group.Format() < 5 {
		return nil
	}
	var needless map[record.ID]packtable.Number
	m.Group.Look(func(r kv.Reader) { needless = packtable.Shields(r) })
	var lacking []record.ID
	for _, id := range slices.SortedFunc(maps.Keys(m.allShielded()), record.ID.Compare) {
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
func (m *marker) partShielded(packs []candidate) (free, shielded []candidate) {
	if m.keepsAll {
		return nil, packs
	}
	all := m.allShielded()
	if len(all) == 0 {
		return packs, nil
	}
	m.Group.Look(func(r kv.Reader) {
		shields, last, anywhere := packtable.Shields(r), map[packtable.Host]packtable.Number{}, packtable.Number(0)
		named := m.lostNames.complete(r)
		for id, host := range all {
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
