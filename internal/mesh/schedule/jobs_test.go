package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
)

func TestTonightDoesNotWaitForTheFileListsOfABacklog(t *testing.T) {
	t.Parallel()
	m := pair(t)
	for host := range 24 { // Their lists are shorter than tonight's snapshot, and their files are longer.
		m.publish(m.withList(m.save(0, fmt.Sprint(host), m.data(40*mib)), 10*mib))
	}
	m.runFor(3 * time.Second)
	tonight := m.backUp(0, "h", m.data(30*mib))
	within(t, "tonight's", m.finish(tonight), m.bound(tonight), 1.6)
	m.finish()
}

// slowBesideFast has site 2 fetch a snapshot from site 0 at 1.5 Mbit/s for a while, until site 1 lists it too.
func slowBesideFast(m *mesh, snap *snapshot) time.Duration {
	m.setRate(0, 2, 1.5)
	m.setRate(0, 1, 0)
	m.publish(snap)
	m.runFor(8 * time.Second)
	snap.listed[1] = m.since()
	m.refresh(m.sites[2], snap)
	return m.finish(snap)
}

func TestAFileListMovesToAFastLink(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	m.warm()
	within(t, "the list", slowBesideFast(m, m.withList(m.save(0, "h", nil), 15*mib)), time.Second, 10)
}

func TestALinkThatHasCarriedNothingIsTriedBesideAVerySlowOne(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	within(t, "over a fast link", slowBesideFast(m, m.save(0, "h", m.data(6*mib))), time.Second, 10)
	m = newMesh(t, 3)
	m.setRate(1, 2, 0.01)
	within(t, "beside a slower one", slowBesideFast(m, m.save(0, "h", m.data(6*mib))), TimeFor(6*mib, 1.5e6/8), 2) // That would take 800 s over one segment.
}

func TestEachJobsNewestGoesBeforeHistory(t *testing.T) {
	t.Parallel()
	m := pair(t)
	for host := range 12 {
		m.publish(m.save(0, fmt.Sprint(host), m.data(50*mib)), m.save(0, fmt.Sprint(host), nil))
	}
	m.runFor(3 * time.Second)
	database, settings := m.save(0, "shop", m.data(50*mib)), m.save(0, "shop", m.data(1000))
	settings.Job = record.Job{1}
	m.publish(database, settings)
	within(t, "the first job", m.finish(database, settings), m.bound(database), 1.5)
}

func TestOfManyJobsThatRanOnceOnlyTheLastGoBeforeHistory(t *testing.T) {
	t.Parallel()
	m := pair(t)
	for folder := range 100 {
		m.save(0, "h", m.data(5*mib+folder*mib/20)).Job = record.Job{byte(folder)}
	}
	m.publish(m.snapshots...)
	last := m.snapshots[100-maxLeading:]
	within(t, "the last", m.finish(last...), m.bound(last...), 1.3)
	m.finish()
}

func TestTheNewestInReachLeads(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	m.setRate(1, 2, 80)
	m.warm()
	m.setRate(0, 1, 0)
	m.setRate(0, 2, 0)
	for range 16 {
		m.save(1, "h", m.data(30*mib))
	}
	inReach := m.snapshots[15]
	m.save(0, "h", m.data(30*mib))
	m.save(0, "h", m.data(30*mib))
	m.publish(m.snapshots...)
	began := m.since()
	within(t, "the newest in reach", m.runUntil(func() bool { return inReach.listed[2] > 0 })-began, TimeFor(30*mib, 10e6), 1.6)
}

func TestTheNewestThatIsKeptLeadsOnceALaterOneIsForgotten(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*mesh, *snapshot){
		"on its way": func(m *mesh, mistake *snapshot) {
			m.runFor(5 * time.Second)
			m.sites[1].Drop(m.now, m.sites[1].byID.get(mistake.ID), false)
		},
		"after it has arrived": func(m *mesh, mistake *snapshot) {
			m.finish(mistake)
			m.sites[1].Promote(m.now, mistake.Parents[0])
		},
	} {
		m := newMesh(t, 2)
		m.setRate(0, 1, 80)
		m.warm()
		var kept *snapshot
		for range 16 {
			kept = m.save(0, "h", m.data(30*mib))
		}
		mistake := m.save(0, "h", m.data(300*mib))
		m.publish(m.snapshots...)
		forget(m, mistake)
		within(t, name, m.finish(kept), m.bound(kept), 1.6)
	}
}

func TestChargesKeepToTheCaps(t *testing.T) {
	s := New(1)
	s.Link("a").Tune(true, 0, 1000)
	s.Cap(2000)
	for _, c := range []struct {
		site  string
		bytes int
		wait  time.Duration
	}{{"a", 2250, 0}, {"a", -1000, 2 * time.Second}, {"a", 1250, time.Second}, {"b", 0, time.Second}} {
		if got := s.Charge(epoch, c.site, c.bytes); got != c.wait {
			t.Errorf("%+v waits %v", c, got)
		}
	}
}

func TestANewestThatHasItsOwnLinkDoesNotWaitForAnOlderOne(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3)
	m.setRate(0, 2, 4)
	m.warm()
	m.setRate(0, 1, 0)
	m.backUp(0, "h", m.data(60*mib))
	m.runFor(time.Minute)
	newest := m.backUp(1, "h", m.data(60*mib))
	began := m.since()
	within(t, "the newest", m.runUntil(func() bool { return newest.listed[2] > 0 })-began, time.Second, 3)
}

func TestARecheckDoesNotWaitForSegmentsAndCallsThemOff(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2)
	m.setRate(0, 1, 1)
	snap, s := m.backUp(0, "h", m.data(20*mib)), m.sites[1]
	m.runFor(10 * time.Second)
	for _, p := range snap.parts {
		s.held[p.ID] = struct{}{}
	}
	s.Recheck(m.now)
	within(t, "the listing", m.finish(), time.Second, 1)
	m.runFor(time.Second)
	if len(s.flying) > 0 {
		t.Errorf("%d segments are still asked for", len(s.flying))
	}
}

func TestARecheckReachesASnapshotThatHasMadeWay(t *testing.T) {
	s, now := New(1), epoch
	s.Link("far").Tune(true, time.Millisecond, 0)
	s.Pending(now, Snapshot{ID: record.ID{1}, Backup: record.Key{1}, Order: 1, Ahead: true})
	old := s.NextCheck()
	s.Checked(now, old, Result{Outcome: Lacking, Wants: []Want{{ID: segment.ID{1}, Size: mib}, {ID: segment.ID{2}, Size: 99 * mib, Part: 1}}, Holders: []string{"far"}})
	if _, ok := s.NextFetch(now); !ok {
		t.Fatal("nothing is fetched")
	}
	s.Pending(now, Snapshot{ID: record.ID{2}, Backup: record.Key{2}, Order: 2, Ahead: true})
	now = now.Add(formingTime)
	s.Tick(now)
	if old.stage != queued {
		t.Fatalf("it has not made way: stage %d", old.stage)
	}
	s.Recheck(now)
	for next := s.NextCheck(); next != nil; next = s.NextCheck() {
		s.Checked(now, next, Result{Outcome: Over})
	}
	if late := s.Recall(now); s.Has(old.ID) || len(late) != 1 {
		t.Errorf("it is pending: %t, and %d segments are called off", s.Has(old.ID), len(late))
	}
}

func TestASegmentThatIsRecalledForAnUntriedLinkGoesToThat(t *testing.T) {
	s, now := New(1), epoch
	s.Link("near").Tune(true, time.Millisecond, 0)
	s.Link("far").Tune(true, 100*time.Millisecond, 0)
	s.Pending(now, Snapshot{ID: record.ID{1}, Ahead: true})
	s.Checked(now, s.NextCheck(), Result{Outcome: Lacking, Plan: &Plan{}, Holders: []string{"near", "far"}})
	hanging, _ := s.NextFetch(now)
	now = now.Add(probeTime + time.Second)
	if late := s.Recall(now); hanging.From.Site != "near" || len(late) != 1 {
		t.Fatalf("it went to %q, and %d were recalled", hanging.From.Site, len(late))
	}
	s.Retry(now, hanging.Segment)
	if f, _ := s.NextFetch(now); f.From.Site != "far" {
		t.Errorf("it went to %q next", f.From.Site)
	}
	if late := s.Recall(now.Add(time.Minute)); len(late) > 0 {
		t.Error("it is passed back, although that link has shown nothing either")
	}
}

func TestANewestDoesNotWaitForAnOlderOneWhosePlanHasFailed(t *testing.T) {
	s := New(1)
	s.Link("a").Tune(true, time.Millisecond, 0)
	s.Pending(epoch, Snapshot{ID: record.ID{1}, Backup: record.Key{1}, Order: 1, Ahead: true})
	s.Checked(epoch, s.NextCheck(), Result{Outcome: Lacking, Plan: &Plan{}, Holders: []string{"a"}})
	plan, _ := s.NextFetch(epoch)
	s.Pending(epoch, Snapshot{ID: record.ID{2}, Backup: record.Key{2}, Order: 2, Ahead: true})
	s.Retry(epoch.Add(time.Second), plan.Segment)
	if next := s.NextCheck(); next == nil || next.Order != 2 {
		t.Error("the newest has not started")
	}
}
