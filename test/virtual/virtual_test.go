package virtual

import (
	"sync"
	"testing"
	"time"
)

// Under -race this crashes without protectRaceDetector.
func TestManyTimersFireAtOnceAndOnlySleepMovesTheClock(t *testing.T) {
	Test(t, func(t *testing.T) {
		began := time.Now()
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
				time.Sleep(time.Hour)
			})
		}
		all.Wait()
		if took := time.Since(began); took != time.Hour {
			t.Errorf("it took %v", took)
		}
	})
}
