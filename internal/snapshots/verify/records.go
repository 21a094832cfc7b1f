package verify

import (
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// damagePrefix and a snapshot's ID lead to its casualties, from its unlisting until it is listed or freed.
	damagePrefix = "x1d"
	// mostShown bounds the snapshots that a report names.
	mostShown = 100
)

// Commands returns what the site's Raft group must know to apply.
func Commands(cat *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{unlist(cat), giveUp(cat), stopAwaiting(cat), forgetDamage(cat), retrace(cat), endSurvey(cat), unlistAsFirstRelease(cat)}
}

// loss is a snapshot that is no longer whole.
type loss struct {
	ID    record.ID
	Files casualties
}

func damageKey(id record.ID) []byte { return slices.Concat([]byte(damagePrefix), id[:]) }

// WasDamaged reports whether a snapshot that is not listed has been whole here.
func WasDamaged(r kv.Reader, id record.ID) bool {
	_, ok := r.Get(damageKey(id))
	return ok
}

// unlist hides snapshots, which makes replication fetch what they lack, and records why.
func unlist(cat *catalog.Catalog) consensus.Command[[]loss, rpc.Empty] {
	return hide("verify.withdraw", cat.Listings.Withdraw)
}

// giveUp is unlist for a site whose nodes and disks are all present. It tells the other sites not to wait for the missing data.
func giveUp(cat *catalog.Catalog) consensus.Command[[]loss, rpc.Empty] {
	return hide("verify.give-up", cat.Listings.GiveUp)
}

func hide(kind string, unlist func(kv.Tx, ...record.ID)) consensus.Command[[]loss, rpc.Empty] {
	return consensus.Command[[]loss, rpc.Empty]{Kind: kind, Apply: func(tx kv.Tx, at consensus.Position, losses *[]loss) (*rpc.Empty, error) {
		var ids []record.ID
		for _, l := range *losses {
			ids = append(ids, l.ID)
			kv.Store(tx, damageKey(l.ID), l.Files)
		}
		unlist(tx, ids...)
		if kv.Format(tx) >= 5 { // The next collection ends the shields of those that it can mark.
			packtable.RaiseShields(tx, at, ids)
		}
		return &rpc.Empty{}, nil
	}}
}

// healed reports whether the record of a snapshot's damage is out of date.
func healed(cat *catalog.Catalog, r kv.Reader, id record.ID) bool {
	e, known := cat.Snapshots.Lookup(r, id)
	return !known || e.Listed() || e.Elsewhere()
}

// AllHealed reports whether each snapshot that was hidden for damage is listed again, or has been freed or dropped.
func AllHealed(cat *catalog.Catalog, r kv.Reader) bool {
	return !slices.ContainsFunc(losses(r), func(l loss) bool { return !healed(cat, r, l.ID) })
}

func forgetDamage(cat *catalog.Catalog) consensus.Command[[]record.ID, rpc.Empty] {
	return consensus.Change("collect.healed", func(tx kv.Tx, ids *[]record.ID) error {
		for _, id := range *ids {
			if healed(cat, tx, id) {
				tx.Delete(damageKey(id))
			}
		}
		return nil
	})
}

// losses returns the recorded damage.
func losses(r kv.Reader) (all []loss) {
	for key, value := range kv.Prefix(r, []byte(damagePrefix)) {
		all = append(all, loss{record.ID(key[len(damagePrefix):]), kv.Decode[casualties](value)})
	}
	return all
}

// describeLosses reports the snapshots that are damaged, or are among those just found to be. It leaves out those that don't count.
func (v *Verifier) describeLosses(r kv.Reader, found map[record.ID]casualties, counts func(*catalog.Entry) bool) (damage api.Damage) {
	all := slices.DeleteFunc(losses(r), func(l loss) bool {
		_, again := found[l.ID]
		return again || healed(v.Catalog, r, l.ID)
	})
	for id, files := range found {
		all = append(all, loss{id, files})
	}
	slices.SortFunc(all, func(a, b loss) int { return a.ID.Compare(b.ID) })
	if v.Unsealable != nil {
		damage.Damaged = v.Unsealable(r)
		damage.DamagedSnapshots, damage.Damaged = len(damage.Damaged), damage.Damaged[:min(len(damage.Damaged), mostShown)]
	}
	for _, l := range all {
		e, known := v.Catalog.Snapshots.Lookup(r, l.ID)
		if !known || e.Elsewhere() || !counts(&e) {
			continue
		}
		damage.DamagedSnapshots++
		if len(damage.Damaged) < mostShown {
			files := l.Files.open(v.Sealer)
			damage.Damaged = append(damage.Damaged, api.Damaged{
				Brief: api.BriefOf(l.ID, &e.Snapshot), Files: append([]string{}, files.Paths...), MoreFiles: files.More,
				Sites: append([]string{}, e.Sites...), InTrash: e.Expired(),
			})
		}
	}
	return damage
}

// Damage returns the site's damaged snapshots that have not expired, with or without the names of their files. It works at any node.
func (v *Verifier) Damage(withNames bool) (damage api.Damage) {
	unexpired := func(e *catalog.Entry) bool { return !e.Expired() }
	v.Group.Look(func(r kv.Reader) { damage = v.describeLosses(r, nil, unexpired) })
	for i := range damage.Damaged {
		if d := &damage.Damaged[i]; !withNames {
			d.Files, d.MoreFiles = []string{}, true
		}
	}
	return damage
}
