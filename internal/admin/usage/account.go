package usage

import (
	"bytes"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// attemptID names a backup at one site. A commit that fails over keeps its key.
type attemptID struct {
	Site string
	Key  record.Key
}

// attempt is one of a host's backups of the last night. Sites tell each other of the exported fields.
type attempt struct {
	ID attemptID
	// Added is what its own uploads have added, and Took what it uses of other attempts' uploads.
	Added uint64
	Took  []taking
	Last  time.Time
	// Settled means that it was let through to the gate, and Saved that the catalog has had it.
	Settled, Saved bool
	// Tries are those of its commit that were let through and have not failed, until it is saved. Withdrawn means that one has failed.
	Tries     []record.Key `cbor:",omitempty"`
	Withdrawn bool         `cbor:",omitempty"`
	// Objects means that it is an hour's writes to buckets, which the catalog never has.
	Objects bool `cbor:",omitempty"`
	// Refused means that it has met the quota.
	Refused   bool
	Resending resending

	sent, plain, wire uint64
	uploads           uploads
	// presumed is what it has brought that other sites were taken to have, since none could be asked.
	presumed uint64
	// claims counts the calls that are about to settle it.
	claims int
	// told is how much of its total the other sites know of.
	told uint64
	// watched has, for other sites' attempts, how they have grown while this one ran.
	watched map[attemptID]growth
}

type taking struct {
	From  attemptID
	Bytes uint64
}

type growth struct {
	added uint64
	times int
}

func (a *attempt) total() uint64 {
	total := a.Added
	for _, t := range a.Took {
		total += t.Bytes
	}
	return total
}

// watch notes which attempts at other sites are still growing.
func (a *attempt) watch(others []*attempt) {
	for _, other := range others {
		if other.ID.Site == a.ID.Site {
			continue
		}
		if a.watched == nil {
			a.watched = map[attemptID]growth{}
		}
		if was := a.watched[other.ID]; other.Added > was.added {
			a.watched[other.ID] = growth{other.Added, was.times + 1}
		}
	}
}

// yieldsTo reports whether other runs beside a at another site, and is the one of the two to be saved if only one can be.
// One that has grown just once since it was first seen may be the try that a repeats, of which the news came late.
func (a *attempt) yieldsTo(other *attempt) bool {
	return a.watched[other.ID].times > 2 && bytes.Compare(other.ID.Key[:], a.ID.Key[:]) < 0
}

// inherits reports whether a is charged for what it may reuse of another attempt. One that merely broke
// off at another site may have passed on nothing, so that a has sent all of that again and paid for it.
func (a *attempt) inherits(other *attempt) bool {
	return other != a && (other.ID.Key == a.ID.Key || !other.Settled && (other.ID.Site == a.ID.Site || other.Refused))
}

// account is all that is known of a host's attempts, at any site.
type account []*attempt

// left returns what of an attempt's total no other has taken over.
func (all account) left(a *attempt) uint64 {
	left := a.total()
	for _, other := range all {
		for _, t := range other.Took {
			if t.From == a.ID {
				left -= min(left, t.Bytes)
			}
		}
	}
	return left
}

func (all account) sum(match func(*attempt) bool) (total uint64) {
	for _, a := range all {
		if match(a) {
			total += all.left(a)
		}
	}
	return total
}

// presumed returns what all the attempts have brought on the presumption that other sites have it.
func (all account) presumed() (total uint64) {
	for _, a := range all {
		total += a.presumed
	}
	return total
}

// inherit charges a backup also for what it may have taken over from earlier attempts, at any site. Otherwise a
// host could get past its quota by trying again. changed is the plain size of what differs from its base.
func (all account) inherit(own *attempt, changed uint64) {
	if own.Settled {
		return
	}
	reused := own.sent - min(own.sent, own.Added) + changed - min(changed, own.plain)
	reused -= min(reused, own.total()-own.Added) // A commit that was refused may be repeated.
	for _, other := range all {
		if own.inherits(other) {
			reused -= all.takeOver(own, other, reused)
		}
	}
}

// takeOver moves up to so many bytes from another attempt to own, and returns how many.
func (all account) takeOver(own, other *attempt, most uint64) uint64 {
	taken := min(most, all.left(other))
	if taken > 0 {
		wire := min(taken, other.wire)
		own.wire, other.wire = own.wire+wire, other.wire-wire
		if i := slices.IndexFunc(own.Took, func(t taking) bool { return t.From == other.ID }); i >= 0 {
			own.Took[i].Bytes += taken
		} else {
			own.Took = append(own.Took, taking{other.ID, taken})
		}
	}
	return taken
}

// spent returns what a host's night has cost apart from own: by the catalog, and by the matching attempts that are not in that.
func (all account) spent(l *book, r kv.Reader, host string, own *attempt, match func(*attempt) bool) uint64 {
	now, clocks, byBackup := clock.Now(), l.clocks(), map[record.Key]uint64{}
	for _, a := range all {
		if match(a) {
			byBackup[a.ID.Key] += all.left(a)
		}
	}
	told := slices.DeleteFunc(clocks.toldCosts(r, host), func(cost catalog.FreedCost) bool { return isOver(cost.Time) })
	for _, cost := range slices.AppendSeq(told, catalog.FreedCostsOf(r, host, now.Add(-api.Night), now.Add(api.Night))) {
		byBackup[cost.Key] = max(byBackup[cost.Key], cost.Bytes)
	}
	total := clocks.addedTonight(l.Catalog, r, host)
	for key, bytes := range byBackup {
		if _, listed := l.Catalog.Snapshots.ByKey(r, key); !listed && key != own.ID.Key {
			total += bytes
		}
	}
	return total
}

// shorten drops one of a site's attempts if they are too many: the oldest that is saved, and so
// is in the catalog unless it has been freed, or else the oldest of all, which the next takes over.
func (all account) shorten() account {
	if len(all) <= maxAttempts {
		return all
	}
	backups := slices.DeleteFunc(slices.Clone(all), func(a *attempt) bool { return a.Objects }) // A night has too few hours to fill the book.
	i := slices.IndexFunc(backups, func(a *attempt) bool { return a.Saved })
	if i < 0 {
		i, backups[1].Added, backups[1].wire = 0, backups[1].Added+all.left(backups[0]), backups[1].wire+backups[0].wire
	}
	backups[(i+1)%len(backups)].presumed += backups[i].presumed
	return slices.DeleteFunc(all, func(a *attempt) bool { return a == backups[i] })
}
