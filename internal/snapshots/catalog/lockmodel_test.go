package catalog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// lockModel judges real catalogs by the rule for locking policies, from the whole vector that each event knew.
type lockModel struct {
	*rand.Rand
	t       *testing.T
	sites   []locker
	changes []*modelChange
	backups []*modelBackup
	reached map[string]int
	events  int
}

// modelEvent is the last record of a command, what its site held before it, and the hour by that site's clock.
type modelEvent struct {
	at   record.Dot
	knew record.Vector
	hour int
	// turn is its place in the true order of events.
	turn int
}

type modelChange struct {
	modelEvent
	name  string
	hours int
	// start is the record of the new version. Those up to at replace the old ones.
	start record.Dot
}

type modelBackup struct {
	modelEvent
	id        record.ID
	forgotten bool
}

func (m *lockModel) event(l locker, hour int, do func()) modelEvent {
	m.events++
	e := modelEvent{knew: ledger.Vector(l.Disk), hour: hour, turn: m.events}
	do()
	log := ledger.Now(l.Disk).Log
	e.at = record.Dot{Log: log, Seq: ledger.HeadOf(l.Disk, log).Seq}
	return e
}

func (m *lockModel) step() {
	l, hour := m.sites[m.IntN(3)], m.IntN(10)-5 // The clocks say anything.
	switch roll := m.IntN(20); {
	case roll < 5:
		b := &modelBackup{}
		b.modelEvent = m.event(l, hour, func() {
			b.id, _ = l.Listings.Commit(l.Disk, record.Snapshot{Host: "web", Dataset: "d", Key: record.NewKey(), Time: atHour(hour).Add(-time.Second)})
		})
		m.backups = append(m.backups, b)
	case roll < 7:
		c := &modelChange{name: fmt.Sprint(m.IntN(2)), hours: []int{removal, removal, 0, 0, 10, 20}[m.IntN(6)]}
		log := ledger.Now(l.Disk).Log
		c.start = record.Dot{Log: log, Seq: ledger.HeadOf(l.Disk, log).Seq + 1}
		c.modelEvent = m.event(l, hour, func() { l.assigns(c.name, c.hours, hour) })
		m.changes = append(m.changes, c)
	case roll < 10 && len(m.backups) > 0:
		b := m.backups[len(m.backups)-1-m.IntN(min(4, len(m.backups)))]
		if e, known := l.Snapshots.Lookup(l.Disk, b.id); known && !e.Expired() && l.Lives.Forget(l.Disk, b.id) == nil {
			b.forgotten = true
		}
	case roll < 11:
		l.Log.Continue(l.Disk, m.Uint64())
	case roll < 12 && l.Log.Untidy(l.Disk):
		l.Log.Tidy(l.Disk)
	case roll < 13 && l.answersAges(m.older):
	default: // Part of a batch arrives.
		have := ledger.Vector(l.Disk)
		batch, _ := ledger.Missing(m.sites[m.IntN(3)].Disk, ledger.Peer{Log: ledger.Now(l.Disk).Log, Confirmed: have, Expected: have})
		batch.Steps = batch.Steps[:min(len(batch.Steps), 1<<m.IntN(8))]
		if err := l.Log.Receive(l.Disk, batch); err != nil {
			m.t.Fatal(err)
		}
	}
	m.judgeMeanwhile(l)
}

// older is what the sites' running times show.
func (m *lockModel) older(id record.ID, start record.Dot) bool {
	b := m.backups[slices.IndexFunc(m.backups, func(b *modelBackup) bool { return b.id == id })]
	return b.turn < m.changes[slices.IndexFunc(m.changes, func(c *modelChange) bool { return c.start == start })].turn
}

// lock returns the longest lock of the changes that a site holds and that cover a backup, and of those that bring it back.
// Those are the changes that came before it, either truly or by the clocks.
// A change is replaced in several records, so a backup that knew only some of them has at least the first result and at most the last.
func (m *lockModel) lock(b *modelBackup, held record.Vector) (least, bringsBack, most int) {
	for _, c := range m.changes {
		if !held.Has(c.start) || c.knew.Has(b.at) {
			continue
		}
		endedAt := func(known func(end *modelChange) record.Dot) bool {
			return slices.ContainsFunc(m.changes, func(end *modelChange) bool {
				return end.name == c.name && end.knew.Has(c.start) && b.knew.Has(known(end))
			})
		}
		if !endedAt(func(end *modelChange) record.Dot { return end.at }) {
			most = max(most, c.hours)
		}
		if !endedAt(func(end *modelChange) record.Dot { return end.start }) {
			if least = max(least, c.hours); b.hour > c.hour || b.turn > c.turn {
				bringsBack = max(bringsBack, c.hours)
			}
		}
	}
	return least, bringsBack, most
}

func hoursLocked(b *modelBackup, e catalog.Entry) int {
	if e.LockedUntil.IsZero() {
		return 0
	}
	return int(e.LockedUntil.Sub(atHour(b.hour)) / time.Hour)
}

// judgeMeanwhile demands that a site enforces a lock from the moment at which it has both the backup and the policy.
func (m *lockModel) judgeMeanwhile(l locker) {
	held := ledger.Vector(l.Disk)
	for i, b := range m.backups {
		if least, _, most := m.lock(b, held); held.Has(b.at) {
			if got := hoursLocked(b, l.entry(b.id)); got > most || got < least && !b.forgotten {
				m.t.Fatalf("%s locks backup %d for %d hours, not %d to %d", l.Catalog.Site, i, got, least, most)
			}
		}
	}
}

func (m *lockModel) judgeAtRest(when string) {
	for _, l := range m.sites {
		held := ledger.Vector(l.Disk)
		for i, b := range m.backups {
			least, bringsBack, most := m.lock(b, held)
			e := l.entry(b.id)
			if b.forgotten {
				least, most = bringsBack, min(most, 99*bringsBack)
			}
			if got := hoursLocked(b, e); got < least || got > most || e.Expired() != (b.forgotten && bringsBack == 0) {
				m.t.Fatalf("%s, %s locks backup %d for %d hours, not %d to %d. Forgotten: %t, expired: %t", when, l.Catalog.Site, i, got, least, most, b.forgotten, e.Expired())
			}
			m.reached[fmt.Sprintf("forgotten %t, locked later %t", b.forgotten, e.LockedUntil.After(e.Snapshot.LockedUntil))]++
		}
	}
}

func TestLockingPoliciesAgainstAModel(t *testing.T) {
	reached := map[string]int{}
	// The first seeds have locked backups from after a policy's end, when a rolled-back site read a history with gaps.
	seeds := []uint64{93, 252, 260}
	for n := range *runs {
		seeds = append(seeds, *firstSeed+n)
	}
	for i, seed := range slices.Concat(seeds, seeds) {
		tells := i >= len(seeds) // The sites then write Covered records.
		t.Run(fmt.Sprint(seed, "-", tells), func(t *testing.T) {
			a, b, c, _ := lockers(t)
			if tells {
				useFormat6(a, b, c)
			}
			m := &lockModel{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, sites: []locker{a, b, c}, reached: reached}
			for _, l := range m.sites {
				l.Shrink(0)
			}
			old := b.Disk.Clone()
			for n := range 120 {
				if m.step(); n == int(seed*7%120) {
					old = b.Disk.Clone()
				}
			}
			convergeKnowing(m.older, a, b, c)
			m.judgeAtRest("at rest")
			b.StartOn(old)
			convergeKnowing(m.older, a, b, c)
			m.judgeAtRest("after a rollback")
			c.StartOn(kv.NewMemory())
			convergeKnowing(m.older, a, b, c)
			m.judgeAtRest("after a rebuild")
			a.assigns("0", removal, 0)
			a.assigns("1", removal, 0)
			convergeKnowing(m.older, a, b, c)
			for _, l := range m.sites {
				if rows := catalog.LockRows(l.Disk); rows > 0 {
					t.Errorf("%s keeps %d rows of policies that have gone", l.Catalog.Site, rows)
				}
			}
		})
	}
	if t.Log(reached); len(reached) < 4 && *runs >= 24 {
		t.Error("the runs have not reached every outcome")
	}
}
