package cache_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/host/cache"
)

func TestTheDatasetsOfAHostShareItsLastOrder(t *testing.T) {
	root := t.TempDir()
	open := func(host, dataset string) *cache.Cache {
		c, err := cache.Open(root, host, dataset)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	daily, weekly, other := open("web", "daily"), open("web", "weekly"), open("db", "daily")
	expect := func(c *cache.Cache, want uint64, wantUnconfirmed bool) {
		t.Helper()
		if got, unconfirmed := c.LastOrder(); got != want || unconfirmed != wantUnconfirmed {
			t.Errorf("the last order is %d, %v; want %d, %v", got, unconfirmed, want, wantUnconfirmed)
		}
	}
	daily.SetLastOrder(7)
	daily.SetUnconfirmed()
	weekly.SetLastOrder(3)
	expect(weekly, 7, true)
	expect(other, 0, false)
	daily.SetLastOrder(9)
	expect(weekly, 9, false)
}

func TestAJobLearnsWhatWasSavedSinceItStarted(t *testing.T) {
	c, err := cache.Open(t.TempDir(), "web", "daily")
	if err != nil {
		t.Fatal(err)
	}
	c.SetLastOrder(7)
	for ago, want := range map[time.Duration]uint64{time.Hour: 7, -time.Hour: 9} {
		if got := c.FirstOrder(time.Now().Add(-ago), 9); got != want {
			t.Errorf("a job that started %v ago began at %d, want %d", ago, got, want)
		}
	}
}
