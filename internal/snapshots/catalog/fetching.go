package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	// leastExtensions come before a rebuild may end while backups keep coming. The first covers those made during the bulk of it.
	leastExtensions = 2
	// It then ends if it lacks at most one byte for so many that it has. Each further extension allows
	// one more, so that it also ends where the usual lag is a large part of all that is kept.
	bytesPerLacking = 20
)

// noteSync begins Fetching once the site has every member's catalog.
func (u *update) noteSync() {
	if !rebuild.BeginFetching(u.Mesh, u.tx, &u.State) {
		return
	}
	u.policies = nil
	for _, revocation := range settings.Settle(u.tx) {
		u.append(record.Body{Setting: &revocation})
	}
	u.notePlacement(false)
	u.reconsider()
	if u.Placement.Next == nil {
		u.endRebuild()
	}
}

// Fetched reports whether the site is Fetching, and lacks only snapshots that
// came later, that it does not keep, or that no member has or may get back.
func (sn *Snapshots) Fetched(r kv.Reader) bool {
	b := table.LoadRebuild(r)
	if b == nil || b.Stage != table.Fetching || Sorting(r) {
		return false
	}
	view := sn.viewer(r)
	for e := range sn.Pending(r, 0) {
		if e.Seq > b.Through {
			break
		}
		if (!e.Lost() || mayReturn(r, &e)) && view.keeps(e.Snapshot.Host) {
			return false
		}
	}
	return true
}

// mayReturn reports whether the rest of a lost snapshot may only be away at some site. Two sites that have given
// it up may still mend it from what each has left. It stays pending for that, but nothing says when they have failed.
func mayReturn(r kv.Reader, e *Entry) bool {
	if len(e.Damaged) > 1 && kv.Format(r) < 7 {
		return true
	}
	return slices.ContainsFunc(e.Damaged, func(site string) bool {
		forGood, _ := r.Get(damageKey(e.ID, site))
		return len(forGood) == 0
	})
}

// lacksLittle reports whether the snapshots that came since the last extension are small beside those that the site has.
func (u *update) lacksLittle(b *table.Rebuild) bool {
	var lacking, held uint64
	for e := range u.log.snapshots.Pending(u.tx, b.Through) {
		if !e.Lost() {
			lacking += e.Snapshot.Bytes
		}
	}
	wanted := lacking / uint64(b.Extensions-leastExtensions+1) * bytesPerLacking
	for e := range u.log.snapshots.Visible(u.tx, "", "", nil) {
		if held += e.Snapshot.Bytes; held >= wanted {
			break
		}
	}
	return held >= wanted
}

// FetchesThrough returns the Seq of the last pending snapshot that the site's rebuild waits for, or zero.
func FetchesThrough(r kv.Reader) uint64 {
	if b := table.LoadRebuild(r); b != nil {
		return b.Through
	}
	return 0
}

func rebuiltKey() table.Key { return table.RebuildRow.Key().Name("ended") }

// RebuiltThrough returns an Order that no snapshot exceeds which the site got back in its last rebuild. It is zero if the site has never lost any.
func RebuiltThrough(r kv.Reader) uint64 {
	order, _ := kv.Load[uint64](r, rebuiltKey())
	return order
}

// EndRebuild ends the rebuild of a site that has Fetched, or extends it to the snapshots that came meanwhile.
func (lg *Log) EndRebuild(tx kv.Tx) { lg.begin(tx).endRebuild() }

func (u *update) endRebuild() {
	for u.log.snapshots.Fetched(u.tx) {
		b := table.LoadRebuild(u.tx)
		if b.Through == u.PendingSeq || b.Extensions >= leastExtensions && (u.old.EndRebuildEarly || u.lacksLittle(b)) {
			u.tx.Delete(table.RebuildRow.Key())
			if b.Returned && kv.Format(u.tx) >= 5 {
				kv.Store(u.tx, rebuiltKey(), u.Clock)
			}
			return
		}
		b.Through = u.PendingSeq
		b.Extensions++
		kv.Store(u.tx, table.RebuildRow.Key(), b)
	}
}
