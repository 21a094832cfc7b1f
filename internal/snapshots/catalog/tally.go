package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Tallies counts the snapshots that are pending or in the trash, without a scan.
type Tallies struct {
	*rules
	snapshots *Snapshots
	log       *Log
}

// Who has a snapshot, and who keeps it from being freed, can change for all snapshots with one retirement or acknowledgement.
// So the catalog does not count the answers. It counts the pending and trashed snapshots by their shape, of which
// there are few, and a reader puts its question to one snapshot of each shape.

// shape is what those answers depend on. Each of its dots is the first of its log.
type shape struct {
	_               struct{} `cbor:",toarray"`
	Trashed, Listed bool
	// Claims and Damaged, the sites that keep what is left, are empty if the snapshot is Listed.
	Claims  []claim
	Damaged []string
	// Lives is empty unless it is Trashed. They have only their Releases and Abandoned.
	Lives []life
}

// total is a row of table.Tallies.
type total struct {
	_         struct{} `cbor:",toarray"`
	Snapshots int64
	Bytes     uint64
}

func firstOf(d record.Dot) record.Dot { return record.Dot{Log: d.Log, Seq: 1} }

// shapeKey returns the row of table.Tallies that counts a snapshot, or nil if it is neither Unlisted nor in the trash.
func shapeKey(r kv.Reader, s *stored) table.Key {
	if len(s.Lives) == 0 || !s.lacking() && !s.trashed() {
		return nil
	}
	sh := shape{Trashed: s.trashed(), Listed: s.Listed}
	if !sh.Listed {
		for _, c := range s.Claims {
			sh.Claims = append(sh.Claims, claim{Site: c.Site, Listed: c.Listed, Stamp: ledger.Stamp{At: firstOf(c.Stamp.At)}})
		}
		sh.Damaged = keepingRemains(r, s)
	}
	if sh.Trashed {
		for _, l := range s.Lives {
			var releases []release
			for _, made := range l.Releases {
				releases = append(releases, release{Site: made.Site, At: firstOf(made.At)})
			}
			slices.SortStableFunc(releases, func(a, b release) int { return cmp.Compare(a.Site, b.Site) })
			sh.Lives = append(sh.Lives, life{Releases: releases, Abandoned: l.Abandoned})
		}
	}
	if s.elsewhere() {
		return append(elsewhereShapes(), kv.Encode(&sh)...)
	}
	return append(table.Tallies.Key(), kv.Encode(&sh)...)
}

// elsewhereShapes begins the keys of the shapes that are elsewhere. No encoded shape begins with its last byte.
func elsewhereShapes() table.Key { return append(table.Tallies.Key(), 0xff) }

// example returns a snapshot of this shape.
func (sh shape) example(elsewhere bool) *stored {
	s := &stored{Listed: sh.Listed, Claims: sh.Claims, Lives: slices.Clone(sh.Lives)}
	s.setElsewhere(elsewhere)
	for i := range s.Lives {
		s.Lives[i].Successors = []record.ID{{}}
	}
	if !sh.Trashed {
		s.Lives = []life{{}}
	}
	return s
}

// tallyKey is shapeKey for the snapshots that Tallies.Extend has reached, and nil for the others.
func (u *update) tallyKey(s *stored) table.Key {
	if bytes.Compare(table.Snapshots.Key().ID(s.id), u.TalliedBelow) >= 0 {
		return nil
	}
	return shapeKey(u.tx, s)
}

// tally moves an edited snapshot to the row of its present shape.
func (u *update) tally(s *stored) {
	if now := u.tallyKey(s); !bytes.Equal(now, s.tallied) {
		u.addToTally(s.tallied, -1, s)
		u.addToTally(now, 1, s)
		s.tallied = now
	}
}

func (t *total) add(n int64, s *stored) {
	t.Snapshots, t.Bytes = t.Snapshots+n, t.Bytes+uint64(n)*s.snapshot.Bytes
}

func (u *update) addToTally(k table.Key, n int64, s *stored) {
	if k == nil {
		return
	}
	t, _ := kv.Load[total](u.tx, k)
	if t.add(n, s); t.Snapshots == 0 {
		u.tx.Delete(k)
	} else {
		kv.Store(u.tx, k, &t)
	}
}

// Tallied reports whether the tallies count every snapshot. Until then readers go through the snapshots themselves.
func (ts *Tallies) Tallied(r kv.Reader) bool {
	return bytes.Equal(table.LoadState(r).TalliedBelow, kv.PrefixEnd(table.Snapshots.Key()))
}

// Extend counts a batch of the snapshots that an earlier release stored. Before its first
// call nothing is counted, so the commands which that release logged have the same effect when they are replayed.
func (ts *Tallies) Extend(tx kv.Tx) {
	u, end := ts.log.begin(tx), kv.PrefixEnd(table.Snapshots.Key())
	if u.TalliedBelow == nil {
		u.TalliedBelow = table.Snapshots.Key()
	}
	rows := table.Take(tx.Scan(u.TalliedBelow, end), ts.limits.batch)
	if u.TalliedBelow = end; len(rows) == ts.limits.batch {
		u.TalliedBelow = table.After(rows[len(rows)-1].Key)
	}
	for _, row := range rows {
		u.tally(decodeStored(table.LastID(row.Key), row.Value))
	}
	u.State.Store(tx)
}

// Tally counts snapshots that are alike. Its other fields are those of Entry and Trashed.
type Tally struct {
	Snapshots int64
	Bytes     uint64
	// State is StatePending, StateElsewhere, or one of the trash.
	State
	Undeletable bool
	// Sites, Holders and Damaged are empty if they are Listed.
	Sites, Holders, Damaged []string
	WaitingFor              []string
}

func tallyOf(e *Entry, waitingFor []string, sum total) Tally {
	t := Tally{
		Snapshots: sum.Snapshots, Bytes: sum.Bytes, State: e.State, Undeletable: e.Undeletable, WaitingFor: waitingFor,
	}
	if !e.Listed() {
		t.Sites, t.Holders, t.Damaged = e.Sites, e.Holders, e.Damaged
	}
	return t
}

// Tallies counts what Trash yields.
func (tr *Trash) Tallies(r kv.Reader) iter.Seq[Tally] {
	if tallies, exact := tr.tallies.tallies(r, true); exact {
		return slices.Values(tallies)
	}
	return func(yield func(Tally) bool) {
		for t := range tr.All(r, 0) {
			if !yield(tallyOf(&t.Entry, t.WaitingFor, total{Snapshots: 1, Bytes: t.Snapshot.Bytes})) {
				return
			}
		}
	}
}

// Unlisted counts what Unlisted yields.
func (ts *Tallies) Unlisted(r kv.Reader) iter.Seq[Tally] {
	if tallies, exact := ts.tallies(r, false); exact && !rebuild.Halfway(r) {
		return slices.Values(tallies)
	}
	return func(yield func(Tally) bool) {
		for e := range ts.snapshots.Unlisted(r, 0) {
			if !yield(tallyOf(&e, nil, total{Snapshots: 1, Bytes: e.Snapshot.Bytes})) {
				return
			}
		}
	}
}

// mayHave reports false if the tallies show that none of the trashed snapshots, or none of the unlisted ones, matches.
func (ts *Tallies) mayHave(r kv.Reader, trashed bool, match func(Tally) bool) bool {
	tallies, exact := ts.tallies(r, trashed)
	return !exact || slices.ContainsFunc(tallies, match)
}

// tallies counts the trashed snapshots, or the unlisted ones, unless their shapes don't tell enough.
func (ts *Tallies) tallies(r kv.Reader, trashed bool) (tallies []Tally, exact bool) {
	if !ts.Tallied(r) {
		return nil, false
	}
	rows := table.Take(table.Tallies.Key().All(r), -1)
	if len(rows) == 0 {
		return nil, true
	}
	view, agreed, offered := ts.viewer(r), ts.Mesh.Agreement(r), offeredByShape(r)
	add := func(s *stored, keeping []string, sum total) {
		e := view.entry(s)
		if e.Lost() {
			e.Damaged = view.damaged(s, keeping)
		}
		var waiting []string
		if trashed {
			waiting = ts.waitingForAll(agreed, new(table.LoadState(r)), s)
		}
		tallies = append(tallies, tallyOf(&e, waiting, sum))
	}
	for _, row := range rows {
		encoded, elsewhere := bytes.CutPrefix(row.Key, elsewhereShapes())
		if !elsewhere {
			encoded = row.Key[len(table.Tallies.Key()):]
		}
		sh, sum := kv.Decode[shape](encoded), kv.Decode[total](row.Value)
		if sh.Trashed != trashed {
			continue
		}
		if ts.divides(r, agreed, sh) {
			return nil, false
		}
		for _, s := range offered[string(row.Key)] {
			add(s, sh.Damaged, total{Snapshots: 1, Bytes: s.snapshot.Bytes})
			sum.add(-1, s)
		}
		if sum.Snapshots > 0 {
			add(sh.example(elsewhere), sh.Damaged, sum)
		}
	}
	return tallies, true
}

// offeredByShape returns the snapshots that superseded machines offer, and which so differ from others of their shape.
func offeredByShape(r kv.Reader) map[string][]*stored {
	var ids []record.ID
	for _, f := range machines.Formers(r) {
		ids = slices.AppendSeq(ids, machines.Offered(r, f))
	}
	offered := map[string][]*stored{}
	for _, id := range with(ids) {
		if s := load(r, id); s != nil {
			k := string(shapeKey(r, s))
			offered[k] = append(offered[k], s)
		}
	}
	return offered
}

// divides reports whether a site has acknowledged only part of one of its own logs that a shape names. It then stands by its word
// on only some snapshots of that shape. That lasts from a rollback or a rebuild until the site has got the log back.
func (ts *Tallies) divides(r kv.Reader, agreed *members.Agreement, sh shape) bool {
	partly := func(site string, first record.Dot, synced bool) bool {
		return slices.ContainsFunc(agreed.Acks, func(a members.Ack) bool {
			return a.Site == site && (a.Seen.Synced == synced || !ts.obeys(ruleSyncFirst)) && a.Has(first) && !a.Has(record.Dot{Log: first.Log, Seq: ledger.HeadOf(r, first.Log).Seq})
		})
	}
	return slices.ContainsFunc(sh.Claims, func(said claim) bool { return said.Site != ts.Site && partly(said.Site, said.Stamp.At, false) }) ||
		slices.ContainsFunc(sh.Lives, func(l life) bool {
			return slices.ContainsFunc(l.Releases, func(made release) bool { return partly(made.Site, made.At, true) })
		})
}
