package usage

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
)

func TestAnotherSitesClockThatIsSetBackChangesNoNightsCost(t *testing.T) {
	here, other, _ := catalogtest.Found(t)
	const nights = 5
	for night := range nights {
		ago := time.Duration(nights-1-night)*api.Night + time.Hour
		here.Trash.Tick(here.Disk, nights*api.Night-ago)
		s := record.Snapshot{Host: "web", Dataset: "default", Key: record.NewKey(), Time: clock.Now().Add(-ago)}
		if _, err := other.Listings.CommitAdding(other.Disk, s, record.Added{Stored: 1 << night}); err != nil {
			t.Fatal(err)
		}
		catalogtest.Talk(here, other)
	}
	here.Trash.Tick(here.Disk, nights*api.Night)
	for _, back := range []time.Duration{0, 10 * time.Minute, 2 * time.Hour, api.Night, 2 * api.Night, 3*api.Night + api.Night/2, 100 * api.Night} {
		if got, want := (clocks{other.Catalog.Site: {ahead: -back}}).addedTonight(here.Catalog, here.Disk, "web"), uint64(1<<(nights-1)); got != want {
			t.Errorf("with the clock set back by %v, the nights %05b count, and not %05b", back, got, want)
		}
	}
}

// The other site makes a backup on each of five nights. This one hears of them all at once, as after a cut or a rebuild.
func TestQuotaAndUsageCountTheSameNightWhateverTheClockSays(t *testing.T) {
	const nights, day = 5, 24 * time.Hour
	for name, c := range map[string]struct{ was, is time.Duration }{
		"right":                    {},
		"slow":                     {-2 * day, -2 * day},
		"a month slow":             {-30 * day, -30 * day},
		"fast":                     {2 * day, 2 * day},
		"set back by two nights":   {0, -2 * day},
		"set back by over three":   {0, -3*day - day/2},
		"fast, and then put right": {2 * day, 0},
	} {
		here, other, _ := catalogtest.Found(t)
		if err := formats.Use(other.Log, other.Disk, 6); err != nil {
			t.Fatal(err)
		}
		for night := range nights {
			ago, wrong := time.Duration(nights-1-night)*day+time.Hour, c.was
			if night == nights-1 {
				wrong = c.is
			}
			other.Trash.Tick(other.Disk, nights*day-ago)
			s := record.Snapshot{Host: "web", Dataset: "default", Key: record.NewKey(), Time: clock.Now().Add(wrong - ago)}
			if _, err := other.Listings.CommitAdding(other.Disk, s, record.Added{Stored: 1 << night}); err != nil {
				t.Fatal(err)
			}
		}
		catalogtest.Talk(here, other)
		heard, want := clocks{other.Catalog.Site: {c.is, nights * day}}, uint64(1<<(nights-1))
		if got := heard.addedTonight(here.Catalog, here.Disk, "web"); got != want {
			t.Errorf("%s: the quota counts the nights %05b", name, got)
		}
		if got := new(Fleet).measure(here.Catalog, here.Disk, clock.Now(), nil, heard)[0].AddedBytes; got != want {
			t.Errorf("%s: usage shows the nights %05b", name, got)
		}
	}
}
