package front

import (
	"cmp"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// spare is an earlier snapshot whose place a new one may have to leave to it.
type spare struct {
	*catalog.Entry
	// doubted is as in record.Spared.
	doubted uint32
	// stake is the share of its content that would be lost with it.
	stake float64
}

func (k spare) record() record.Spared { return record.SparedOf(k.ID, &k.Snapshot, k.doubted) }

// spares has each snapshot once.
type spares []spare

func (all *spares) add(k spare) {
	if i := slices.IndexFunc(*all, func(other spare) bool { return other.ID == k.ID }); i >= 0 {
		(*all)[i].doubted = max((*all)[i].doubted, k.doubted)
	} else {
		*all = append(*all, k)
	}
}

func (all *spares) newestFirst() {
	slices.SortStableFunc(*all, func(a, b spare) int { return b.Snapshot.Compare(&a.Snapshot) })
}

// records returns at most so many of those that have something at stake: the newest, and those that have most.
func (all *spares) records(most int) (chosen []record.Spared) {
	left := slices.DeleteFunc(slices.Clone(*all), func(k spare) bool { return k.stake <= 0 })
	left.newestFirst()
	if len(left) > most {
		slices.SortStableFunc(left[1:], func(a, b spare) int { return cmp.Compare(b.stake, a.stake) })
		left = left[:most]
	}
	for _, k := range left {
		chosen = append(chosen, k.record())
	}
	return chosen
}

// inheritSpares adds to p the snapshots that its recent ones spare.
func (f *front) inheritSpares(r kv.Reader, s *record.Snapshot, p *past) {
	type reason struct {
		id               record.ID
		unread, returned bool
	}
	seen := map[reason]bool{}
	for _, heir := range p.recent {
		for _, k := range heir.Snapshot.Spares {
			why := reason{k.ID, k.Unread(), k.Returned}
			if seen[why] {
				continue
			}
			seen[why] = true
			switch e := f.standIn(r, s, k); {
			case e == nil:
			case k.Unread():
				p.fuller.add(spare{Entry: e})
			case k.Returned:
				p.returned.add(spare{Entry: e, doubted: k.Doubted + 1})
			default:
				p.awaited.add(spare{Entry: e, doubted: k.Doubted + 1})
			}
		}
	}
}

// standIn returns the snapshot that k names or, if that is gone, the next best, or nil.
func (f *front) standIn(r kv.Reader, s *record.Snapshot, k record.Spared) *catalog.Entry {
	if e, known := f.Catalog.Lookup(r, k.ID); known && !e.Expired && !e.Lost() {
		return &e
	}
	return f.newestOfJob(r, s, func(e *catalog.Entry) bool {
		was := &e.Snapshot
		return mayPrecede(e, s) && !was.IsSparing(k) && (k.Unread() || isSound(was) && !isSpoiling(was) && !isUnusual(was))
	})
}
