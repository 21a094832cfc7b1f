package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
)

func TestNoForgetLowersTheFloor(t *testing.T) {
	for name, end := range map[string]func(s *catalogtest.Site, pass func(time.Duration), ids []record.ID){
		"a year": func(_ *catalogtest.Site, pass func(time.Duration), _ []record.ID) { pass(4 * week) },
		"the floor is turned off": func(s *catalogtest.Site, pass func(time.Duration), _ []record.ID) {
			s.Set(floorTopic, "*", string(kv.Encode(floorSwitch{Hosts: "*", Off: true})))
			pass(week)
		},
		"the trash is emptied": func(s *catalogtest.Site, _ func(time.Duration), ids []record.ID) {
			s.Trash.Release(s.Disk, s.Lives.Of(s.Disk, ids), 0)
		},
	} {
		s, _, _ := catalogtest.Found(t)
		pass := func(d time.Duration) {
			s.Trash.Tick(s.Disk, s.Trash.Elapsed(s.Disk)+d)
			s.Trash.Prolong(s.Disk, FloorNeeds(s.Catalog, s.Disk, s.Trash.Due(s.Disk, week), week))
			s.Trash.Release(s.Disk, s.Trash.Due(s.Disk, week), week)
		}
		var ids []record.ID
		for n := range 70 {
			id, err := s.Listings.Commit(s.Disk, record.Snapshot{Host: "web", Dataset: "d", Time: monday.AddDate(0, 0, n), Parents: ids[max(n-1, 0):]})
			if ids = append(ids, id); err != nil {
				t.Fatal(err)
			}
			pass(day)
		}
		left := func() (nights []int) {
			for e := range s.Trash.All(s.Disk, week) {
				if e.Obstacle == catalog.Floor {
					nights = append(nights, slices.Index(ids, e.ID))
				}
			}
			return nights
		}
		if err := s.Lives.Forget(s.Disk, ids...); err != nil {
			t.Fatal(err)
		}
		for range 51 {
			pass(week)
		}
		for night := range ids {
			gap := 84
			if night >= 35 {
				gap = 7
			}
			if !slices.ContainsFunc(left(), func(n int) bool { return night-gap <= n && n <= night }) || len(left()) > 8 {
				t.Fatalf("for night %d, the trash has %v", night, left())
			}
		}
		if end(s, pass, ids); len(left()) > 0 {
			t.Errorf("after %s, the trash has %v", name, left())
		}
	}
}

// If a forgotten snapshot could stand in for the last one, it would then be the last, and so on back to the first.
func TestAForgottenJobDoesNotUnravelFromItsEnd(t *testing.T) {
	for _, interval := range []time.Duration{2 * day, 5 * day, week} {
		s, _, _ := catalogtest.Found(t)
		pass := func(d time.Duration) {
			s.Trash.Tick(s.Disk, s.Trash.Elapsed(s.Disk)+d)
			s.Trash.Prolong(s.Disk, FloorNeeds(s.Catalog, s.Disk, s.Trash.Due(s.Disk, week), week))
			s.Trash.Release(s.Disk, s.Trash.Due(s.Disk, week), week)
		}
		var ids []record.ID
		for n := range 6 {
			id, err := s.Listings.Commit(s.Disk, record.Snapshot{Host: "web", Dataset: "d", Time: monday.Add(time.Duration(n) * interval), Parents: ids[max(n-1, 0):]})
			if ids = append(ids, id); err != nil {
				t.Fatal(err)
			}
			pass(interval)
		}
		if err := s.Lives.Forget(s.Disk, ids...); err != nil {
			t.Fatal(err)
		}
		for range 20 {
			pass(week)
		}
		newest := 0
		for e := range s.Trash.All(s.Disk, week) {
			if e.Obstacle == catalog.Floor {
				newest = max(newest, slices.Index(ids, e.ID))
			}
		}
		if time.Duration(len(ids)-1-newest)*interval > week {
			t.Errorf("with a backup every %v, the newest that is left is number %d", interval, newest)
		}
	}
}

// Each is the last of a branch of its own, since no backup builds on a forgotten one.
func TestBackupsThatAreEachForgottenLeaveOneAWeek(t *testing.T) {
	s, _, _ := catalogtest.Found(t)
	const nights = 50
	var ids []record.ID
	for n := range nights + 20 {
		if n < nights {
			id, err := s.Listings.Commit(s.Disk, record.Snapshot{Host: "web", Dataset: "d", Time: monday.AddDate(0, 0, n)})
			if ids = append(ids, id); err != nil || s.Lives.Forget(s.Disk, id) != nil {
				t.Fatal("no snapshot was made and forgotten", err)
			}
		}
		s.Trash.Tick(s.Disk, s.Trash.Elapsed(s.Disk)+day)
		s.Trash.Prolong(s.Disk, FloorNeeds(s.Catalog, s.Disk, s.Trash.Due(s.Disk, week), week))
		s.Trash.Release(s.Disk, s.Trash.Due(s.Disk, week), week)
	}
	var left []int
	for e := range s.Trash.All(s.Disk, week) {
		if e.Obstacle == catalog.Floor {
			left = append(left, slices.Index(ids, e.ID))
		}
	}
	if slices.Sort(left); !slices.Equal(left, []int{0, 8, 16, 24, 32, 40, 48, 49}) {
		t.Errorf("the trash keeps the nights %v", left)
	}
}

// forgetful is a job at a site with a trash period of a week.
type forgetful struct {
	*catalogtest.Site
	t   *testing.T
	ids []record.ID
	now time.Duration
}

func newForgetful(t *testing.T) *forgetful {
	s, _, _ := catalogtest.Found(t)
	return &forgetful{Site: s, t: t}
}

func (f *forgetful) pass(d time.Duration) {
	f.now += d
	f.Trash.Tick(f.Disk, f.Trash.Elapsed(f.Disk)+d)
	f.Trash.Prolong(f.Disk, FloorNeeds(f.Catalog, f.Disk, f.Trash.Due(f.Disk, week), week))
	f.Trash.Release(f.Disk, f.Trash.Due(f.Disk, week), week)
}

// night makes a backup that builds on the one of so many nights before, and lets a day pass.
func (f *forgetful) night(back int) {
	s := record.Snapshot{Host: "web", Dataset: "d", Time: monday.Add(f.now)}
	if n := len(f.ids) - back; n >= 0 {
		parent, _ := f.Snapshots.Lookup(f.Disk, f.ids[n])
		s.Parents, s.Previous = []record.ID{f.ids[n]}, parent.Snapshot.Time // as at a site that knows only this branch
	}
	id, err := f.Listings.Commit(f.Disk, s)
	if f.ids = append(f.ids, id); err != nil {
		f.t.Fatal(err)
	}
	f.pass(day)
}

func (f *forgetful) forget(from, to int) {
	if err := f.Lives.Forget(f.Disk, f.ids[from:to]...); err != nil {
		f.t.Fatal(err)
	}
}

// needed returns the nights that stay in the trash for the floor.
func (f *forgetful) needed() (nights []int) {
	for e := range f.Trash.All(f.Disk, week) {
		if e.Obstacle == catalog.Floor {
			nights = append(nights, slices.Index(f.ids, e.ID))
		}
	}
	slices.Sort(nights)
	return nights
}

func TestForgettingAStoppedJobBitByBitLeavesItsFloor(t *testing.T) {
	for _, branches := range []int{1, 2} {
		for _, atOnce := range []int{2, 7, 29} {
			f := newForgetful(t)
			for range 29 {
				f.night(branches)
			}
			for end := 29; end > 0; end -= atOnce {
				f.forget(max(end-atOnce, 0), end)
				f.pass(week)
				f.pass(week)
			}
			for range 10 {
				f.pass(week)
			}
			left := f.needed()
			for night := range 29 {
				if !slices.ContainsFunc(left, func(n int) bool { return night-7 <= n && n <= night }) || len(left) > 6*branches {
					t.Errorf("with %d branches and %d forgotten at once, the trash has %v for night %d", branches, atOnce, left, night)
					break
				}
			}
		}
	}
}

func TestAForgottenNewestSnapshotGoesOnceItsJobGoesOn(t *testing.T) {
	for _, pause := range []int{0, 3} {
		f := newForgetful(t)
		for range 10 {
			f.night(1)
		}
		f.forget(8, 10)
		for range pause {
			f.pass(week)
		}
		f.night(3)
		f.pass(week)
		f.pass(week)
		if left := f.needed(); len(left) > 0 {
			t.Errorf("after a pause of %d weeks, the trash keeps the nights %v", pause, left)
		}
	}
}
