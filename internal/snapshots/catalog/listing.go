package catalog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Listings commits snapshots, and records which of them this site has whole, and their verdicts.
type Listings struct {
	*rules
	snapshots *Snapshots
	log       *Log
}

// maxSnapshotSize bounds the description of a snapshot, which is mostly its paths and tags.
const maxSnapshotSize = record.MaxSize / 2

// Commit records a snapshot that the gate has found whole, and lists it here.
// It fills in Origin, Order and a policy's lock. If the backup was committed before under the
// same Key, here or with the same tree at another site, it returns that snapshot.
func (ls *Listings) Commit(tx kv.Tx, snapshot record.Snapshot) (record.ID, error) {
	return ls.CommitAdding(tx, snapshot, record.Added{})
}

// CommitAdding is Commit for a backup that is known to have added so much to the site.
func (ls *Listings) CommitAdding(tx kv.Tx, snapshot record.Snapshot, added record.Added) (record.ID, error) {
	for _, first := range byKey(tx, snapshot.Key) {
		if first.snapshot.Host != snapshot.Host || first.snapshot.Dataset != snapshot.Dataset {
			continue
		}
		if first.Listed || first.snapshot.Root == snapshot.Root {
			ls.List(tx, first.id)
			return first.id, nil
		}
	}

	u := ls.log.begin(tx)
	if u.Log == 0 {
		return record.ID{}, rpc.Errorf(rpc.Unavailable, "site %s has not formed yet", ls.Site)
	}
	if b := table.LoadRebuild(tx); b != nil {
		u.Clock = max(u.Clock, b.LeastOrder)
	}
	snapshot.Origin, snapshot.Order = ls.Site, u.Clock+1
	if snapshot.Imported {
		snapshot.Order, snapshot.Parents = 0, nil
	}
	if length := policyLock(tx, &snapshot); length > 0 {
		snapshot.LockedUntil = snapshot.LockFrom().Add(length)
	}
	encoded := snapshot.Reencode()
	snapshot, err := checkSnapshot(encoded)
	if err != nil {
		return record.ID{}, err
	}
	body := record.Body{Commit: encoded}
	if added.Stored > 0 {
		if body.Added = &added; formats.BetweenSites(tx) >= 6 {
			body.Ran = uint32(duration(u.State.Elapsed) / time.Second)
		}
	}
	u.append(body)
	u.finish()
	return snapshot.ID(), nil
}

// Overtake makes this site's next commits later in Order than those of which it
// has not heard, as after a partition or a rollback. It raises the Lamport clock
// to the time. If that is wrong, siblings are only as arbitrary in order as without it.
func (ls *Listings) Overtake(tx kv.Tx, now time.Time) { ls.Follow(tx, ledger.OrderAt(now)) }

// Follow makes this site's next commits later than one of the given Order.
func (ls *Listings) Follow(tx kv.Tx, order uint64) {
	u := ls.log.begin(tx)
	u.Clock = max(u.Clock, order)
	u.finish()
}

// maxLead is how far a host's word can take the Lamport clock beyond itself and the time, so that none can exhaust it.
const maxLead = 1 << 32

// Credible returns as much of an Order that a host names as the site may follow, or zero if it is past that already.
func (sn *Snapshots) Credible(r kv.Reader, order uint64, now time.Time) uint64 {
	own := table.LoadState(r).Clock
	if order <= own {
		return 0
	}
	return min(order, max(own, ledger.OrderAt(now))+maxLead)
}

// NextOrder returns the Order that a snapshot would get if it were committed now.
func (sn *Snapshots) NextOrder(r kv.Reader) uint64 { return table.LoadState(r).Clock + 1 }

// checkSnapshot decodes a snapshot that the tables can hold.
func checkSnapshot(encoded []byte) (record.Snapshot, error) {
	if len(encoded) > maxSnapshotSize {
		return record.Snapshot{}, rpc.Errorf(rpc.Invalid,
			"the snapshot's paths and tags take %d bytes, and the limit is %d: name their folders instead", len(encoded), maxSnapshotSize)
	}
	s, err := record.DecodeSnapshot(encoded)
	if err != nil {
		return s, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	if s.Host == "" || s.Dataset == "" || strings.ContainsRune(s.Host+s.Dataset, 0) {
		return s, rpc.Errorf(rpc.Invalid, "a snapshot needs a host and a dataset, without NUL bytes")
	}
	return s, nil
}

// beginLife adds the life that r begins, and returns its snapshot, unsaved. It
// returns nil if the snapshot is not valid.
func (u *update) beginLife(r *record.Record, encoded []byte, held bool) *stored {
	snapshot, err := checkSnapshot(encoded)
	if err != nil {
		return nil
	}
	id := snapshot.ID()
	s := u.edit(load(u.tx, id))
	if s == nil {
		s = &stored{Encoded: snapshot.Encode(), Arrived: u.State.Elapsed, id: id, snapshot: snapshot}
		u.link(s, snapshot.Parents)
	} else if s.expired() {
		u.dropShortCutsPast(s)
	}
	s.Lives = append(s.Lives, life{Born: r.At, Held: held})
	u.History.Lives++
	return s
}

func (u *update) applyCommit(r *record.Record) {
	if s := u.beginLife(r, r.Body.Commit, false); s != nil {
		if !s.snapshot.Imported { // A host that has moved on to another site must not be passed by its try at this one.
			changes.Note(u.tx, changes.SlotsOf(api.DatasetObject(s.snapshot.Host, s.snapshot.Dataset)))
		}
		u.noteClaim(s, r, true)
		u.applyLock(s, s.snapshot.Lock())
		if r.At.Log != u.Log {
			u.noteNewcomer(s)
			u.coverNewcomer(s, r)
		}
		if added := r.Body.Added; added != nil {
			first := len(s.snapshot.Parents) == 0 && !s.snapshot.Imported
			kv.Store(u.tx, costKey(s), &Cost{Bytes: added.Stored, WireBytes: added.Wire, First: first})
			u.pruneFreedCosts(s.snapshot.Time)
		}
		u.save(s)
		u.adopt(s)
	}
}

// List notes that the gate has found these snapshots whole, and tells the
// other sites. It passes over any that are unknown or already listed.
func (ls *Listings) List(tx kv.Tx, ids ...record.ID) { ls.setListed(tx, ids, true) }

// Unlist notes that these snapshots are no longer whole here, which makes them
// pending again, and tells the other sites.
func (ls *Listings) Unlist(tx kv.Tx, ids ...record.ID) { ls.setListed(tx, ids, false) }

// Withdraw is Unlist for snapshots of which the site keeps what is left, since the rest may only be away.
func (ls *Listings) Withdraw(tx kv.Tx, ids ...record.ID) { ls.withdraw(tx, ids, false) }

// GiveUp is Withdraw at a site of which nothing is away, so that no rebuild waits for the rest.
func (ls *Listings) GiveUp(tx kv.Tx, ids ...record.ID) { ls.withdraw(tx, ids, true) }

func (ls *Listings) withdraw(tx kv.Tx, ids []record.ID, forGood bool) {
	u := ls.log.begin(tx)
	appendBatches(u, changing(tx, ids, false), func(batch []record.ID) record.Body {
		return record.Body{Unlisted: batch, Damaged: true, ForGood: forGood}
	})
	u.finish()
}

func (ls *Listings) setListed(tx kv.Tx, ids []record.ID, listed bool) {
	u := ls.log.begin(tx)
	u.announce(changing(tx, ids, listed), listed)
	u.finish()
}

// changing returns the known snapshots among ids whose Listed is not yet as given.
func changing(r kv.Reader, ids []record.ID, listed bool) []record.ID {
	return slices.DeleteFunc(with(ids), func(id record.ID) bool {
		s := load(r, id)
		return s == nil || s.Listed == listed
	})
}

func (u *update) announce(ids []record.ID, listed bool) {
	appendBatches(u, ids, func(batch []record.ID) record.Body {
		if listed {
			return record.Body{Listed: batch}
		}
		return record.Body{Unlisted: batch}
	})
}

func (u *update) applyClaims(r *record.Record, ids []record.ID, listed bool) {
	for _, id := range ids {
		u.change(id, func(s *stored) { u.noteClaim(s, r, listed) })
		if r.Site == u.Site && r.At.Log != u.Log {
			u.oweNoLock(id)
			u.uncover(id)
		}
	}
}

// noteClaim notes what r says about whether its site lists s. Only the current
// log speaks for this site's disks. An older log of this site may tell of
// chunks that a rollback has taken away, and is then corrected.
func (u *update) noteClaim(s *stored, r *record.Record, listed bool) {
	if r.Site == u.Site && r.At.Log != u.Log && !u.keeps(s.snapshot.Host) { // The old logs tell whether the site has dropped its copy, or lost it.
		s.setElsewhere(!listed && !r.Body.Damaged)
	}
	old := s.claim(r.Site)
	if !ledger.StampOf(r).Beats(old.Stamp) {
		return
	}
	if r.Body.Damaged {
		var forGood []byte
		if r.Body.ForGood {
			forGood = []byte{1}
		}
		u.tx.Set(damageKey(s.id, r.Site), forGood)
	} else if old.withdrawn() {
		u.tx.Delete(damageKey(s.id, r.Site))
	}
	s.Claims = slices.DeleteFunc(s.Claims, func(c claim) bool { return c.Site == r.Site })
	s.Claims = append(s.Claims, claim{Site: r.Site, Listed: listed, Stamp: ledger.StampOf(r)})
	slices.SortFunc(s.Claims, func(a, b claim) int { return cmp.Compare(a.Site, b.Site) })
	switch {
	case r.At.Log == u.Log:
		s.Listed = listed
	case r.Site == u.Site && (listed != s.Listed || r.Body.Damaged) && u.obeys(ruleRestate):
		u.restate = append(u.restate, s.id)
	}
}

func (u *update) restateListings() {
	if len(u.restate) == 0 || ledger.Superseded(u.tx) {
		return
	}
	var listed, unlisted []record.ID
	for _, id := range with(u.restate) {
		if s := load(u.tx, id); s != nil && s.Listed {
			listed = append(listed, id)
		} else if s != nil {
			unlisted = append(unlisted, id)
		}
	}
	u.restate = nil
	u.announce(listed, true)
	u.announce(unlisted, false)
}
