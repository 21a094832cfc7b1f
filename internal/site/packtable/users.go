package packtable

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// The table knows which hosts may use each pack, so that trouble with one pack
// costs work only for those. It errs only by naming too many:
//
//	Each chunk of a listed snapshot has a copy in a pack that its host Uses.
//
// The gate adds the packs in which it found a snapshot's new chunks, and a pack
// that is dropped hands its users on to those that now hold its live chunks. Where
// that is not known, or would cost too much, a pack counts as used by every host,
// or a host as using every pack.

// mostInherited bounds the rows that the drop of one pack writes.
const mostInherited = 4096

// Host stands for a host's name. Two that collide only share their trouble.
type Host = uint64

// everyHost and everyPack are the wildcards in the rows of kindUser.
const everyHost, everyPack = 0, 0

// HostOf returns what stands for a host's name.
func HostOf(name string) Host {
	sum := chunk.Sum([]byte(name))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// Use says that a host's snapshot refers to chunks in Packs.
type Use struct {
	_     struct{} `cbor:",toarray"`
	Host  Host
	Packs []Number
	// Anywhere says that it also refers to chunks that nobody looked up, and that may be another host's.
	Anywhere bool
}

// AddUse records a Use ahead of its snapshot's listing.
var AddUse = command("pack.use", func(e *edit, u *Use) (*rpc.Empty, error) {
	present := *u
	present.Packs = slices.DeleteFunc(slices.Clone(u.Packs), func(n Number) bool { return Get(e.tx, n) == nil })
	RecordUse(e.tx, &present)
	return &rpc.Empty{}, nil
})

// Tracking reports whether StartTracking has been called.
func Tracking(r kv.Reader) bool { return has(r, key(kindUntracked)) }

// StartTracking must precede the first listing that records its Use. If the site
// lists snapshots already, all present packs count as used by every host.
func StartTracking(tx kv.Tx, listsAny bool) {
	var untracked Number
	if listsAny {
		untracked = Summarize(tx).Last
	}
	kv.Store(tx, key(kindUntracked), untracked)
}

// RecordUse notes a Use, all of whose packs are in the table.
func RecordUse(tx kv.Tx, u *Use) {
	if u.Anywhere {
		tx.Set(key(kindUser, everyPack, u.Host), nil)
	}
	sorting := has(tx, key(kindSorted))
	for _, n := range u.Packs {
		if tx.Set(key(kindUser, n, u.Host), nil); sorting {
			tx.Set(key(kindUsed, u.Host, n), nil)
		}
	}
}

func has(r kv.Reader, k []byte) bool {
	_, ok := r.Get(k)
	return ok
}

// UsesAny reports whether a host counts as using every pack. That includes the
// users of each pack that has been declared damaged with Damage.Tracked set.
func UsesAny(r kv.Reader, host Host) bool { return has(r, key(kindUser, everyPack, host)) }

// Uses reports whether a host's snapshots may refer to a chunk in pack n.
func Uses(r kv.Reader, host Host, n Number) bool {
	return usedByAll(r, n) || has(r, key(kindUser, n, host)) || UsesAny(r, host)
}

// UsersOf returns the test for whether a host Uses any of the packs. It is valid as long as r.
func UsersOf(r kv.Reader, packs iter.Seq[Number]) func(Host) bool {
	users := map[Host]bool{}
	for n := range packs {
		users[everyHost] = users[everyHost] || usedByAll(r, n)
		for k := range kv.Prefix(r, key(kindUser, n)) {
			users[lastNumber(k)] = true
		}
	}
	return func(host Host) bool { return users[everyHost] || users[host] || UsesAny(r, host) }
}

// InUse reports whether the gate has let anything refer to a chunk in pack n, or to a patch whose base is in it.
func InUse(r kv.Reader, n Number) bool {
	if usedByAll(r, n) || FirstUser(r, n) != 0 {
		return true
	}
	for dependent := range Dependents(r, n) {
		if InUse(r, dependent) {
			return true
		}
	}
	return false
}

// FirstUser returns the lowest of the hosts that use pack n, or zero.
func FirstUser(r kv.Reader, n Number) Host {
	for k := range kv.Prefix(r, key(kindUser, n)) {
		return lastNumber(k)
	}
	return 0
}

func usedByAll(r kv.Reader, n Number) bool {
	untracked, tracking := kv.Load[Number](r, key(kindUntracked))
	return !tracking || n <= untracked || has(r, key(kindUser, n, everyHost))
}

// takeUsers deletes the rows of a pack's users, and returns them or everyHost.
func (e *edit) takeUsers(n Number) (users []Host) {
	all := usedByAll(e.tx, n)
	for k := range kv.Prefix(e.tx, key(kindUser, n)) {
		users = append(users, lastNumber(k))
		e.tx.Delete(k)
		e.tx.Delete(key(kindUsed, lastNumber(k), n))
	}
	if all {
		return []Host{everyHost}
	}
	return users
}

// moveUsers hands the users of a pack that is being dropped on to its replacements.
func (e *edit) moveUsers(n Number, replacements []Number) {
	e.passOnUsers(e.takeUsers(n), replacements)
}

func (e *edit) passOnUsers(users []Host, replacements []Number) {
	if len(users)*len(replacements) > mostInherited {
		users = []Host{everyHost}
	}
	for _, host := range users {
		RecordUse(e.tx, &Use{Host: host, Packs: replacements})
	}
}

// disinherit is for a pack that is lost. Nobody knows where else its users' chunks
// are. It reports whether it could name those users.
func (e *edit) disinherit(loss *Loss) (tracked bool) {
	users := e.takeUsers(loss.Number)
	if slices.Contains(users, everyHost) {
		if Tracking(e.tx) {
			StartTracking(e.tx, true)
		}
		e.tx.Delete(key(kindRetraced))
		return false
	}
	if loss.SalvagedAfter != 0 {
		var replacements []Number
		for p := range After(e.tx, loss.SalvagedAfter) {
			replacements = append(replacements, p.Number)
		}
		e.passOnUsers(users, replacements)
	}
	for _, host := range users {
		if loss.SalvagedAfter != 0 && Traceable(e.tx, host) {
			e.tx.Set(key(kindUser, everyPack, host), traceable)
		} else {
			RecordUse(e.tx, &Use{Host: host, Anywhere: true})
		}
	}
	return true
}

// traceable marks a host that UsesAny only because packs were lost whose remains are all still kept.
var traceable = []byte{1}

// Traceable reports whether each chunk that a host's snapshots had when they were listed is still in
// a pack for which MayHoldChunksOf holds, or else in the remains of a pack. That outlasts their listing.
func Traceable(r kv.Reader, host Host) bool {
	value, anywhere := r.Get(key(kindUser, everyPack, host))
	return !Untraced(r) && (!anywhere || len(value) > 0)
}

// Untraced reports whether the site may have lost a pack whose users it did not know.
// A chunk that was in that may since have been stored again, in any host's pack.
func Untraced(r kv.Reader) bool {
	untracked, _ := kv.Load[Number](r, key(kindUntracked))
	return untracked != 0 && !has(r, key(kindRetraced))
}

// Retrace makes a fresh start, at which all present packs count as used by
// every host. No snapshot may be hidden for damage, or awaiting an audit.
func Retrace(tx kv.Tx) {
	StartTracking(tx, true)
	tx.Set(key(kindRetraced), nil)
}

// loseTraces is for when remains are abandoned. Their chunks may then be in any pack.
func (e *edit) loseTraces() {
	for k, value := range kv.Prefix(e.tx, key(kindUser, everyPack)) {
		if len(value) > 0 {
			e.tx.Set(k, nil)
		}
	}
}
