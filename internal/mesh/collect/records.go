package collect

import (
	"slices"

	"meshvault/internal/api"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
)

// Keys are "x", the version of this layout and a kind.
const (
	lastRunKey   = "x1r" //             -> api.Collection
	damagePrefix = "x1d" // snapshot ID -> casualties, from its unlisting until it is listed or freed

	// mostShown bounds the snapshots that a report names.
	mostShown = 100
)

// Commands returns what the site's Raft group must know to apply.
func Commands(cat *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{recordRun, unlist(cat), forgetDamage(cat)}
}

var recordRun = consensus.Change("collect.ran", func(tx kv.Tx, report *api.Collection) error {
	kv.Store(tx, []byte(lastRunKey), report)
	return nil
})

func lastRun(r kv.Reader) *api.Collection {
	report, _ := kv.Load[*api.Collection](r, []byte(lastRunKey))
	return report
}

// loss is a snapshot that is no longer whole.
type loss struct {
	ID    record.ID
	Files casualties
}

func damageKey(id record.ID) []byte { return slices.Concat([]byte(damagePrefix), id[:]) }

func wasDamaged(r kv.Reader, id record.ID) bool {
	_, ok := r.Get(damageKey(id))
	return ok
}

// unlist hides snapshots, which makes replication fetch what they lack, and records why.
func unlist(cat *catalog.Catalog) consensus.Command[[]loss, rpc.Empty] {
	return consensus.Change("collect.unlist", func(tx kv.Tx, losses *[]loss) error {
		var ids []record.ID
		for _, l := range *losses {
			ids = append(ids, l.ID)
			kv.Store(tx, damageKey(l.ID), l.Files)
		}
		cat.Unlist(tx, ids...)
		return nil
	})
}

// healed reports whether the record of a snapshot's damage is out of date.
func healed(cat *catalog.Catalog, r kv.Reader, id record.ID) bool {
	e, known := cat.Lookup(r, id)
	return !known || e.Listed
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

// describeLosses reports the unexpired snapshots that are damaged, or are among those just found to be.
func (c *Collector) describeLosses(r kv.Reader, found map[record.ID]casualties) (damage api.Damage) {
	all := slices.DeleteFunc(losses(r), func(l loss) bool {
		_, again := found[l.ID]
		return again || healed(c.Catalog, r, l.ID)
	})
	for id, files := range found {
		all = append(all, loss{id, files})
	}
	slices.SortFunc(all, func(a, b loss) int { return a.ID.Compare(b.ID) })
	for _, l := range all {
		e, known := c.Catalog.Lookup(r, l.ID)
		if !known || e.Expired {
			continue
		}
		if damage.DamagedSnapshots++; len(damage.Damaged) < mostShown {
			damage.Damaged = append(damage.Damaged, api.Damaged{
				Brief: api.BriefOf(l.ID, &e.Snapshot), Files: append([]string{}, l.Files.Paths...), MoreFiles: l.Files.More,
				Sites: append([]string{}, e.Sites...),
			})
		}
	}
	return damage
}

// Status returns the site's last collection, or nil, and its damaged snapshots. It works at any node.
func (c *Collector) Status() (last *api.Collection, damage api.Damage) {
	c.Group.Look(func(r kv.Reader) { last, damage = lastRun(r), c.describeLosses(r, nil) })
	return last, damage
}
