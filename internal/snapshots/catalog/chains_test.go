package catalog_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// counting counts the rows that are looked up.
type counting struct {
	kv.Tx
	reads int
}

func (c *counting) Get(key []byte) ([]byte, bool) {
	c.reads++
	return c.Tx.Get(key)
}

// history is one dataset, whose jobs take turns. A policy expires each snapshot for its job's next.
type history struct {
	locker
	jobs     int
	shrunken bool
	ids      []record.ID
}

func (h *history) grow(count int) {
	for range count {
		n := len(h.ids)
		id, err := h.Listings.Commit(h.Disk, record.Snapshot{
			Host: "db", Dataset: "d", Key: record.NewKey(), Time: atHour(0), Parents: h.ids[max(n-1, 0):], MadeBy: record.Job{byte(1 + n%h.jobs)}, Files: uint64(9000 + n),
		})
		if err != nil {
			h.t.Fatal(err)
		}
		if h.ids = append(h.ids, id); h.shrunken {
			h.Listings.Judge(h.Disk, record.Judgement{ID: id, Verdict: record.Verdict{Judged: true, Flaws: record.Shrunken}})
		}
		if n >= h.jobs {
			h.Lives.Displace(h.Disk, []catalog.Displacement{{ID: h.ids[n-h.jobs], Successor: id}})
		}
	}
}

func (h *history) newest() []record.ID { return h.ids[len(h.ids)-h.jobs:] }

func (h *history) forgetNewest() {
	if err := h.Lives.Forget(h.Disk, h.newest()...); err != nil {
		h.t.Fatal(err)
	}
}

func (h *history) loseNewest() { h.Listings.Withdraw(h.Disk, h.newest()...) }

func TestTheWorkOnAHistoryGrowsNoFasterThanItsLength(t *testing.T) {
	for name, c := range map[string]struct {
		jobs           int
		shrunken, kept bool
		end            func(*history)
	}{
		"one job":                  {jobs: 1},
		"three jobs":               {jobs: 3},
		"siblings":                 {jobs: 1, end: func(h *history) { h.commit("db", h.ids[len(h.ids)-2]) }},
		"a forgotten job":          {jobs: 1, end: (*history).forgetNewest},
		"lost successors":          {jobs: 3, kept: true, end: (*history).loseNewest},
		"shrunken snapshots":       {jobs: 1, kept: true, shrunken: true, end: (*history).loseNewest},
		"another job builds on it": {jobs: 1, kept: true, end: func(h *history) { h.commit("db", h.newest()...); h.loseNewest() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			work := func(length int) map[string]int {
				a, b, third, talk := lockers(t)
				h := &history{locker: a, jobs: c.jobs, shrunken: c.shrunken}
				if h.grow(length); c.end != nil {
					c.end(h)
				}
				talk()
				reads := map[string]int{}
				count := func(step string, do func(kv.Tx)) {
					tx := &counting{Tx: a.Disk}
					do(tx)
					reads[step] = tx.reads
				}
				release := func(site locker, tx kv.Tx) {
					for due := site.Trash.Due(tx, 0); len(due) > 0; due = site.Trash.Due(tx, 0) {
						site.Trash.Release(tx, due, 0)
					}
				}
				count("listing the trash", func(tx kv.Tx) { _ = slices.Collect(a.Trash.All(tx, 0)) })
				count("looking for stranded snapshots", func(tx kv.Tx) { a.Retrials.Stranded(tx) })
				count("releasing", func(tx kv.Tx) { release(a, tx) })
				for _, other := range []locker{b, third} {
					if !c.kept {
						other.Listings.List(other.Disk, h.newest()...)
						release(other, other.Disk)
					}
				}
				a.StartOn(a.Disk) // It frees nothing until the others have acknowledged its new log.
				talk()
				count("freeing", func(tx kv.Tx) {
					for a.Log.Untidy(tx) {
						a.Log.Tidy(tx)
					}
				})
				if left := a.Snapshots.Counts(a.Disk).Trashed; c.kept && left != int64(length-c.jobs) || !c.kept && left > 0 {
					t.Errorf("%d of %d snapshots are left in the trash", left, length)
				}
				return reads
			}
			short := work(90)
			for step, reads := range work(900) {
				if reads > 11*short[step] {
					t.Errorf("%s reads %d rows, and %d for a tenth of the history", step, reads, short[step])
				}
			}
		})
	}
}

func TestASteadyReleaseDoesNotWalkTheTrash(t *testing.T) {
	a, _, _, _ := lockers(t)
	h := &history{locker: a, jobs: 3}
	h.grow(600)
	for i := range 30 {
		h.grow(1)
		tx := &counting{Tx: a.Disk}
		a.Trash.Release(tx, a.Lives.Of(a.Disk, h.ids[i:i+1]), 0)
		if !a.entry(h.ids[i]).Released || i >= h.jobs && tx.reads > 100 {
			t.Errorf("release %d has read %d rows, and has released its snapshot: %t", i, tx.reads, a.entry(h.ids[i]).Released)
		}
	}
}

func TestAChainEndsAtASnapshotThatHasComeBack(t *testing.T) {
	a, _, _, _ := lockers(t)
	h := &history{locker: a, jobs: 1}
	h.grow(5)
	if h.forgetNewest(); !a.empties(h.ids[0]) {
		t.Fatal("a forgotten job's first snapshot was not released")
	}
	if err := a.Lives.Undelete(a.Disk, h.ids[3]); err != nil {
		t.Fatal(err)
	}
	if a.Listings.Withdraw(a.Disk, h.ids[3]); a.empties(h.ids[1]) {
		t.Error("a snapshot was released, though its chain ends at one that the site lacks")
	}
}
