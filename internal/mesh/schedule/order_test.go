package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// pair returns two sites on a link of 10 MB/s.
func pair(t *testing.T) *mesh {
	m := newMesh(t, 2)
	m.setRate(0, 1, 80)
	m.warm()
	return m
}

func TestAReturningSiteTakesEachNewestFirstAndTheSmallestNeedFirst(t *testing.T) {
	t.Parallel()
	m := pair(t)
	var newest []*snapshot
	for night := range 12 {
		newest = nil
		for host := range 11 {
			newest = append(newest, m.save(0, fmt.Sprint("host", host), m.data((11-host)*(11-host)*mib/2)))
		}
		m.publish(newest...) // The catalog arrives over a second or so.
		m.runFor(time.Duration(night%2) * 150 * time.Millisecond)
	}
	took := m.finish(newest...) + time.Second
	within(t, "each newest", took, m.bound(newest...), 1.2)
	if !slices.IsSortedFunc(newest, func(a, b *snapshot) int { return int(b.listed[1] - a.listed[1]) }) {
		t.Error("a larger need came before a smaller")
	}
	within(t, "all", took+m.finish(), m.bound(m.snapshots...), 1.02)
}

func TestNoCopyGrowsOldWhenHostsWriteTwiceWhatTheLinkCarries(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{
		"equal": {25, 25, 25, 25, 25, 25, 25, 25}, "uneven": {100, 50, 20, 10, 5, 5, 4, 3, 2, 1}, "one giant": {170, 10, 10, 5, 5},
	} {
		m := pair(t)
		round := TimeFor(200*mib, 10e6)
		for host, size := range sizes {
			m.after(time.Duration(host)*round/23, func() { m.every(round/2, func() { m.backUp(0, fmt.Sprint(host), m.data(size*mib)) }) })
		}
		m.every(time.Second, func() { m.backUp(0, "tiny", m.data(50_000)) })
		var oldest, oldestTiny time.Duration
		began := m.since()
		m.every(time.Second, func() {
			newest := map[string]time.Duration{}
			for _, snap := range m.snapshots {
				newest[snap.Dataset.Host] = max(newest[snap.Dataset.Host], began)
				if snap.listed[1] > 0 {
					newest[snap.Dataset.Host] = snap.listed[0]
				}
			}
			for _, made := range newest {
				oldest = max(oldest, m.since()-made)
			}
			oldestTiny = max(oldestTiny, m.since()-newest["tiny"])
		})
		m.runFor(30 * round)
		within(t, name+": the oldest copy", oldest, round, 3)
		within(t, name+": the tiny host's", oldestTiny, time.Second, 4)
	}
}

func TestTonightDoesNotWaitForARoundThatTakesDays(t *testing.T) {
	t.Parallel()
	m := pair(t)
	m.publish(m.save(0, "giant", m.data(10_000*mib)))
	for range 5 {
		m.runFor(time.Minute)
		var tonight []*snapshot
		for host := range 10 {
			tonight = append(tonight, m.backUp(0, fmt.Sprint("host", host), m.data(20*mib)))
		}
		within(t, "a night", m.finish(tonight...), m.bound(tonight...), 1.1)
	}
}

func TestALongHistoryOfSmallSnapshotsTakesFewSteps(t *testing.T) {
	t.Parallel()
	m := pair(t)
	for range 5000 {
		m.save(0, "h", m.data(8000))
	}
	m.publish(m.snapshots...)
	within(t, "all", m.finish(), time.Second, 12)
	if checks := m.sites[1].checks; checks > 2*5000+10 {
		t.Errorf("they took %d checks", checks)
	}
}

func TestHistoryMovesBehindAnEndlessNight(t *testing.T) {
	t.Parallel()
	m := pair(t)
	old := m.save(0, "h", m.data(10*mib))
	m.publish(old, m.save(0, "h", m.data(mib)))
	hosts := 0
	m.every(time.Second, func() { hosts++; m.backUp(0, fmt.Sprint(hosts), m.data(20*mib)) })
	within(t, "the old snapshot", m.finish(old), TimeFor(old.Bytes, historyShare*10e6), 1.3)
}

func TestHistoryKeepsToItsShareWhenItsSizesAreGuessedTooLow(t *testing.T) {
	t.Parallel()
	m := pair(t)
	for host := range 200 {
		m.publish(m.save(0, fmt.Sprint(host), guessed(m.data(mib/4), 8)), m.save(0, fmt.Sprint(host), nil))
	}
	newest := m.save(0, "h", m.data(500*mib))
	m.publish(newest)
	within(t, "the newest", m.finish(newest), m.bound(newest), 1.12)
}

func TestHurryPassesAllElse(t *testing.T) {
	t.Parallel()
	m := pair(t)
	old := m.save(0, "h", m.data(50*mib))
	m.publish(old, m.save(0, "h", m.data(500*mib)), m.save(0, "other", m.data(40*mib)))
	m.runFor(time.Second)
	m.sites[1].Hurry(old.ID)
	within(t, "the hurried snapshot", m.finish(old), m.bound(old), 1.2)
}

func TestTheQueueStaysWithinItsMemoryAndTheOrderHolds(t *testing.T) {
	t.Parallel()
	m := pair(t)
	for host := range 300 { // They have 45 million names.
		m.save(0, fmt.Sprint("host", host), named(m.data((host*7%300/10+4)*mib), 8192))
	}
	m.publish(m.snapshots...)
	within(t, "all", m.finish(), m.bound(m.snapshots...), 1.02)
	if s := m.sites[1]; s.mostNames > newestNames+PageNames*2 || s.checks > 300*6 {
		t.Errorf("the queue held %d names, and there were %d checks", s.mostNames, s.checks)
	}
	for _, a := range m.snapshots {
		for _, b := range m.snapshots {
			if a.Bytes*2 < b.Bytes && a.listed[1] > b.listed[1]+2*time.Second {
				t.Fatalf("a snapshot of %d bytes came at %v, and one of %d at %v", a.Bytes, a.listed[1], b.Bytes, b.listed[1])
			}
		}
	}
}

func TestAGiantSnapshotIsCheckedOnceAPageAndFillsTheLink(t *testing.T) {
	t.Parallel()
	m := pair(t)
	snap := m.save(0, "h", named(m.data(1280*mib), 8192))
	m.publish(snap)
	within(t, "ten million chunks", m.finish(), m.bound(snap), 1.02)
	if s, pages := m.sites[1], 1280*8192/PageNames; s.checks > pages+5 || s.mostNames > 3*PageNames {
		t.Errorf("%d pages took %d checks, and the queue held %d names", pages, s.checks, s.mostNames)
	}
}

// Until the newest is there they have no newer neighbour, and would bring most of its bytes a second time.
func TestSnapshotsThatAnEarlyLeadPrecedesWaitForTheNewest(t *testing.T) {
	t.Parallel()
	m := pair(t)
	m.publish(m.save(0, "h", m.data(mib)))
	m.runFor(200 * time.Millisecond)
	between, newest := m.save(0, "h", m.data(1000)), m.save(0, "h", m.data(50*mib))
	m.publish(between, newest)
	m.finish()
	if between.listed[1] < newest.listed[1] {
		t.Error("an older snapshot came before the newest")
	}
}

func TestASnapshotThatNeverArrivesHoldsUpNoOtherOfItsDataset(t *testing.T) {
	t.Parallel()
	for stuck := range 4 {
		m := pair(t)
		var all []*snapshot
		for range 4 {
			all = append(all, m.save(0, "h", m.data(1000)))
		}
		m.hung = all[stuck].ID
		m.publish(all...)
		within(t, fmt.Sprint("all but number ", stuck), m.finish(slices.Concat(all[:stuck], all[stuck+1:])...), stuckTime, 2.2)
	}
}
