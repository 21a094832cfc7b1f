package catalog

import (
	"math"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// A lock comes with a life: the commit, or a new one, which wins over any expiry that was made apart.
// No record ends a lock. Each site times it by itself, as package lockclock says, and until
// then neither expires the snapshot nor releases another site's expiry of it.

// lock is what remains at this site of all the locks of one snapshot.
type lock struct {
	// Unstarted is a length that has yet to be counted, and Arrived was State.Arrived when it came.
	Unstarted time.Duration
	Arrived   uint64
	// Ends is the running time that the site has yet to reach, or zero.
	Ends        time.Duration
	UntilMillis int64
	// Latest is the running time at which the lock ends whatever its date, or zero.
	Latest time.Duration `cbor:",omitzero" format:"6"`
	// CoveredMillis is the latest date of the snapshot's covers, or zero. They are not timed, and bind until they are settled.
	CoveredMillis int64 `cbor:",omitzero" format:"6"`
}

// A lock passes through these stages, which are the first number of its keys in table.LockIndex.
// It is in the last two at once, and ends with the first of them to be due.
const (
	unstarted = iota
	awaitsRunningTime
	awaitsDate
	awaitsLatest
)

func (l *lock) indexKeys(id record.ID) []table.Key {
	key := func(stage, due uint64) table.Key { return table.LockIndex.Key().Number(stage).Number(due).ID(id) }
	date := key(awaitsDate, uint64(max(l.UntilMillis, 0)))
	switch {
	case !l.recorded():
		return nil
	case l.Unstarted > 0:
		return []table.Key{key(unstarted, l.Arrived)}
	case l.Ends > 0:
		return []table.Key{key(awaitsRunningTime, nanos(l.Ends))}
	case l.Latest > 0:
		return []table.Key{date, key(awaitsLatest, nanos(l.Latest))}
	}
	return []table.Key{date}
}

// recorded reports whether any of the lock comes from a record, and not from a cover.
func (l *lock) recorded() bool { return l.Arrived != 0 }

func loadLock(r kv.Reader, id record.ID) (l lock, inForce bool) {
	return kv.Load[lock](r, table.Locks.Key().ID(id))
}

// takeLock removes a snapshot's lock from the tables, and returns it. It is zero if there was none.
func takeLock(tx kv.Tx, id record.ID) lock {
	l, inForce := loadLock(tx, id)
	if inForce {
		tx.Delete(table.Locks.Key().ID(id))
		for _, key := range l.indexKeys(id) {
			tx.Delete(key)
		}
	}
	return l
}

func (l *lock) store(tx kv.Tx, id record.ID) {
	kv.Store(tx, table.Locks.Key().ID(id), l)
	for _, key := range l.indexKeys(id) {
		tx.Set(key, nil)
	}
}

// lockedUntil returns the date of a snapshot's lock, or zero if none is in force here.
func lockedUntil(r kv.Reader, id record.ID) time.Time {
	if l, inForce := loadLock(r, id); inForce {
		return time.UnixMilli(max(l.UntilMillis, l.CoveredMillis)).UTC()
	}
	return time.Time{}
}

func locked(r kv.Reader, s *stored) bool { return !lockedUntil(r, s.id).IsZero() }

// CheckUnlocked refuses a snapshot that its lock keeps from being forgotten. That includes
// one that no member has whole, since an administrator can bring that about by retiring sites or giving up disks.
func (e *Entry) CheckUnlocked() error {
	if e.LockedUntil.IsZero() {
		return nil
	}
	return rpc.Errorf(rpc.Conflict, "snapshot %s is locked until %s UTC, and until this site has run for the lock's whole length",
		e.ID.Short(), e.LockedUntil.Format(time.DateTime))
}

// Lock locks snapshots at every site, and undeletes them if need be. It shortens no lock that they have.
func (lv *Lives) Lock(tx kv.Tx, l record.Lock, ids ...record.ID) error {
	if err := CheckLockLength(tx, l.Length); err != nil {
		return err
	}
	return lv.revive(tx, ids, true, func(u *update, s *stored) { u.giveLock(s, &l) })
}

func (u *update) giveLock(s *stored, l *record.Lock) {
	u.append(record.Body{Revive: &record.Revive{Snapshot: s.Encoded}, Lock: l})
}

// applyLock adds a lock, which may be nil, to those of a snapshot.
func (u *update) applyLock(s *stored, added *record.Lock) {
	if added != nil {
		l := takeLock(u.tx, s.id)
		l.Unstarted, l.Arrived = max(l.Unstarted, added.Length), u.Arrived
		l.UntilMillis = max(l.UntilMillis, added.UntilMillis)
		l.store(u.tx, s.id)
	}
}

// lacksLock reports whether no record that is in force here locks a snapshot for so long from its commit.
func (u *update) lacksLock(s *stored, length time.Duration) bool {
	l, _ := loadLock(u.tx, s.id)
	return length > 0 && (!l.recorded() || time.UnixMilli(l.UntilMillis).Before(s.snapshot.LockFrom().Add(length)))
}

// LockTime is a reading of the leader's clocks.
type LockTime struct {
	// Version is the catalog's from before the clocks were read. Later locks must not count from that reading.
	Version uint64
	Running time.Duration
	Clock   time.Time
}

// reached returns how far each stage is due.
func (t LockTime) reached() [4]uint64 {
	return [...]uint64{
		unstarted: t.Version, awaitsRunningTime: nanos(t.Running), awaitsDate: uint64(max(t.Clock.UnixMilli(), 0)), awaitsLatest: nanos(t.Running),
	}
}

// UntilLocksAreDue returns how long it is until AdvanceLocks has work.
func (lv *Lives) UntilLocksAreDue(r kv.Reader, now LockTime) time.Duration {
	wait := time.Duration(math.MaxInt64)
	for stage := range now.reached() {
		for _, first := range table.Take(table.LockIndex.Key().Number(uint64(stage)).All(r), 1) {
			l, _ := loadLock(r, table.LastID(first.Key))
			wait = min(wait, [...]time.Duration{
				awaitsRunningTime: l.Ends - now.Running, awaitsDate: time.UnixMilli(l.UntilMillis).Sub(now.Clock), awaitsLatest: l.Latest - now.Running,
			}[stage])
		}
	}
	return max(wait, 0)
}

// AdvanceLocks moves a batch of the locks that are due to their next stage, or ends them.
//
// A clock that is far ahead gives a lock a far date. So a lock also ends once the site has run for the longest
// lock. It keeps the longest lock of its start, so that the recovery kit can't shorten it by lowering that.
func (lv *Lives) AdvanceLocks(tx kv.Tx, now LockTime) {
	var longest time.Duration
	if kv.Format(tx) >= 6 {
		longest = max(LongestLock(tx), 1)
	}
	for stage, reached := range now.reached() {
		rows := tx.Scan(table.LockIndex.Key().Number(uint64(stage)), table.LockIndex.Key().Number(uint64(stage)).Number(reached+1))
		for _, due := range table.Take(rows, lv.limits.batch) {
			id := table.LastID(due.Key)
			switch l := takeLock(tx, id); stage {
			case unstarted:
				if longest > 0 {
					l.Latest = max(l.Latest, now.Running+max(l.Unstarted, longest))
				}
				l.Unstarted, l.Ends = 0, max(l.Ends, now.Running+l.Unstarted)
				l.store(tx, id)
			case awaitsRunningTime:
				l.Ends = 0
				l.store(tx, id)
			default:
				if l.CoveredMillis != 0 {
					(&lock{CoveredMillis: l.CoveredMillis}).store(tx, id)
				}
			}
		}
	}
}
