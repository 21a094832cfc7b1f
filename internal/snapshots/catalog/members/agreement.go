package members

import (
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Ack is the last Seen record of a log that is not closed. A site has one such
// log, except briefly after it was rolled back past the opening of another.
type Ack struct {
	_    struct{} `cbor:",toarray"`
	Site string
	At   record.Dot
	// From format 6 on, Seen has no vector, and a row of table.AckVectors has it.
	Seen   record.Seen
	vector table.Packed
}

// Has reports whether the log's site held a record when it last said so.
func (a *Ack) Has(d record.Dot) bool {
	return a.At.Log == d.Log || a.Seen.Vector.Has(d) || a.vector.Has(d)
}

// AckOf returns the acknowledgement of a log, unless that is closed.
func AckOf(r kv.Reader, log record.Log) (Ack, bool) {
	a, open := kv.Load[Ack](r, table.Acks.Key().Log(log))
	return a.withVector(r), open
}

func (a Ack) withVector(r kv.Reader) Ack {
	a.vector, _ = r.Get(table.AckVectors.Key().Log(a.At.Log))
	return a
}

// UnsyncedAcks returns the acknowledgements of the logs that are not synced. Of
// the others, which are nearly always all, it doesn't read the vectors.
func UnsyncedAcks(r kv.Reader) (acks []Ack) {
	type outline struct {
		_        struct{} `cbor:",toarray"`
		Site, At cbor.RawMessage
		Seen     struct {
			_      struct{} `cbor:",toarray"`
			Vector cbor.RawMessage
			Synced bool
		}
	}
	for _, v := range table.Acks.Key().All(r) {
		if !kv.Decode[outline](v).Seen.Synced {
			acks = append(acks, kv.Decode[Ack](v).withVector(r))
		}
	}
	return acks
}

// Agreement reads what the sites have acknowledged.
type Agreement struct {
	mesh  Mesh
	Sites []Standing // by name
	Acks  []Ack
	// present, while the site is Replaying, are the sites as its summaries have them.
	present []Standing
	lone    bool
}

// Agreement reads what the sites have acknowledged.
func (mesh Mesh) Agreement(r kv.Reader) *Agreement {
	a := &Agreement{mesh: mesh, Sites: AllRecorded(r)}
	if b := table.LoadRebuild(r); b.Replaying() {
		a.present, a.lone = AllHeard(r), b.Lone
	}
	for _, v := range table.Acks.Key().All(r) {
		a.Acks = append(a.Acks, kv.Decode[Ack](v).withVector(r))
	}
	return a
}

// Members returns the sites that no one has retired.
func (a *Agreement) Members() []string { return Unretired(a.Sites) }

// Lacking returns the members that have not acknowledged a record.
func (a *Agreement) Lacking(d record.Dot) []string { return a.LackingAmong(a.Members(), d) }

// LackingAmong returns those of the sites that have not acknowledged a record. It reuses the slice.
func (a *Agreement) LackingAmong(sites []string, d record.Dot) []string {
	return slices.DeleteFunc(sites, func(site string) bool {
		heard := false
		for _, ack := range a.Acks {
			if ack.Site == site {
				heard = true
				if !ack.Has(d) {
					return false
				}
			}
		}
		return heard
	})
}

// Unaware returns the members that have not acknowledged a site's log, other
// than that site and those about to be retired. Half a history may lack a member,
// or call it retired, so those that the summaries name count too.
func (a *Agreement) Unaware(site string, log record.Log, retiring []string) []string {
	members := slices.Concat(a.Members(), Unretired(a.present))
	slices.Sort(members)
	return slices.DeleteFunc(a.LackingAmong(slices.Compact(members), record.Dot{Log: log, Seq: 1}), func(other string) bool {
		return other == site || slices.Contains(retiring, other)
	})
}

// Admits reports whether a site's log is synced. Records arrive in causal
// order, so with a member's acknowledgement comes all that the member held of
// the site's older logs.
func (a *Agreement) Admits(site string, log record.Log, retiring []string) bool {
	return len(a.Sites) > 0 && !a.lone && len(a.Unaware(site, log, retiring)) == 0
}

// Unsynced returns the members that this site must still hear from before it
// may release, undelete, hold or change membership.
func (mesh Mesh) Unsynced(r kv.Reader) []string {
	if s := table.LoadState(r); !s.Synced {
		return mesh.Agreement(r).Unaware(mesh.Site, s.Log, nil)
	}
	return nil
}

// MayPromise refuses an undelete, hold or change of membership that this site could not stand by, since
// it may have forgotten a release. Unless its log is synced, all members but the excused must have acknowledged that.
func (a *Agreement) MayPromise(r kv.Reader, log record.Log, synced bool, excused []string) error {
	if err := a.mesh.MaySpeak(r); err != nil {
		return err
	}
	if members := a.Members(); len(members) > 0 && !slices.Contains(members, a.mesh.Site) {
		return rpc.Errorf(rpc.Retired, "site %s is not a member of the mesh: use another site, or add this one there with `meshvault site add`", a.mesh.Site)
	}
	if synced || a.Admits(a.mesh.Site, log, excused) {
		return nil
	}
	if len(a.Sites) == 0 || a.lone {
		return rpc.Errorf(rpc.Unavailable, "site %s is still starting", a.mesh.Site)
	}
	return rpc.Errorf(rpc.Conflict, "site %s has not heard from %s since it last started, so it may be out of date: "+
		"wait for that, use another site, or `meshvault site retire` a site that is gone for good",
		a.mesh.Site, strings.Join(a.Unaware(a.mesh.Site, log, excused), ", "))
}

// ApplySeen makes the tables reflect a Seen record.
func ApplySeen(tx kv.Tx, r *record.Record) {
	seen := *r.Body.Seen
	if kv.Format(tx) < 6 {
		acknowledge(tx, r, seen.Vector, Ack{Seen: seen})
	} else {
		acknowledge(tx, r, seen.Vector, Ack{Seen: record.Seen{Synced: seen.Synced}, vector: table.Pack(seen.Vector)})
	}
}

// ApplySeenMore makes the tables reflect a SeenMore record. Without the record that it builds on it has no effect,
// as if a checkpoint had dropped it too. The site that wrote it answers each checkpoint and each rollback with a whole Seen.
func ApplySeenMore(tx kv.Tx, r *record.Record) {
	more := r.Body.SeenMore
	if base, open := AckOf(tx, more.Since.Log); open && base.At == more.Since && base.Site == r.Site {
		acknowledge(tx, r, more.Grown, Ack{Seen: record.Seen{Synced: true}, vector: base.vector.Raised(base.Seen.Vector).Raised(more.Grown)})
	}
}

// acknowledge stores a record's Ack, and closes its site's other logs that it names.
func acknowledge(tx kv.Tx, r *record.Record, named record.Vector, ack Ack) {
	apart := kv.Format(tx) >= 6
	for _, log := range ledger.Close(tx, r, named) {
		if tx.Delete(table.Acks.Key().Log(log)); apart {
			tx.Delete(table.AckVectors.Key().Log(log))
		}
	}
	if ledger.HeadOf(tx, r.At.Log).Closed {
		return
	}
	ack.Site, ack.At = r.Site, r.At
	if kv.Store(tx, table.Acks.Key().Log(r.At.Log), &ack); apart {
		tx.Set(table.AckVectors.Key().Log(r.At.Log), ack.vector)
	}
}

// IsLastAck reports whether a Seen record is the last of a log that is not closed.
func IsLastAck(r kv.Reader, rec *record.Record) bool {
	last, _ := kv.Load[Ack](r, table.Acks.Key().Log(rec.At.Log))
	return last.At == rec.At
}
