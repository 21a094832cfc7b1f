package usage

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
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
		if got, want := (clocks{other.Catalog.Site: -back}).addedTonight(here.Catalog, here.Disk, "web"), uint64(1<<(nights-1)); got != want {
			t.Errorf("with the clock set back by %v, the nights %05b count, and not %05b", back, got, want)
		}
	}
}
