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
			for e := range s.Trash.All(s.Disk, week, nil) {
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
		for e := range s.Trash.All(s.Disk, week, nil) {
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
	for e := range s.Trash.All(s.Disk, week, nil) {
		if e.Obstacle == catalog.Floor {
			left = append(left, slices.Index(ids, e.ID))
		}
	}
	if slices.Sort(left); !slices.Equal(left, []int{0, 8, 16, 24, 32, 40, 48}) {
		t.Errorf("the trash keeps the nights %v", left)
	}
}
