package upload

import (
	"testing"
	"testing/synctest"
	"time"
)

// settle sends batches over a line of that many bytes a second, which all transfers share.
func settle(t *testing.T, l *uplink, rate float64) {
	t.Helper()
	for range 10 {
		size, count := l.batchLimit(), l.limit
		var releases []func(time.Duration)
		for range count {
			release, err := l.acquire(t.Context(), size)
			if err != nil {
				t.Fatal(err)
			}
			releases = append(releases, release)
		}
		releases[0](time.Duration(float64(size*count) / rate * float64(time.Second)))
		for _, release := range releases {
			release(0)
		}
	}
}

func TestUploadsFitTheLine(t *testing.T) {
	l := newUplink(true, 0)
	settle(t, l, 1e9)
	if l.batchLimit() != batchSize || l.limit != maxInFlight/minWeight {
		t.Errorf("a fast line gets %d batches of %d bytes", l.limit, l.batchLimit())
	}
	const slow = 625_000
	settle(t, l, slow)
	if took := time.Duration(l.batchLimit()*l.limit/slow) * time.Second; l.limit != 1 || took > transferTime {
		t.Errorf("a slow line gets %d batches, which take %v", l.limit, took)
	}
}

func TestATransferWaitsForRoomOnTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newUplink(true, 0)
		var release func(time.Duration)
		for range firstTransfers {
			release, _ = l.acquire(t.Context(), firstBatch)
		}
		began := time.Now()
		time.AfterFunc(time.Second, func() { release(0); release(0) })
		if _, err := l.acquire(t.Context(), firstBatch); err != nil || time.Since(began) != time.Second || l.moving != firstTransfers {
			t.Errorf("after %v, %d are moving; error: %v", time.Since(began), l.moving, err)
		}
	})
}

func TestAProbeTellsALongLineFromASlowOne(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	for took, fast := range map[time.Duration]bool{3 * roundTrip: true, 8 * roundTrip: false} {
		l := newUplink(true, roundTrip)
		l.moving = FarTransfers
		l.learn(probeBatch, took)
		if wide := l.limit == FarTransfers && l.batch > firstBatch; wide != fast || !fast && l.limit != 1 {
			t.Errorf("after a probe of %v come %d batches of %d bytes", took, l.limit, l.batch)
		}
	}
}
