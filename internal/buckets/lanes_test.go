package buckets

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
)

func TestAPanicFreesItsLaneAndFailsItsJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var ls lanes[int]
		release, _ := ls.hold(ctx, bucket.ID{})
		outcomes := make(chan error, 2)
		for job := range 2 {
			go func() {
				defer func() { _ = recover() }()
				outcomes <- ls.share(ctx, bucket.ID{}, job, 1, 2, func([]int) { panic("a bug") })
			}()
		}
		synctest.Wait()
		release()
		if err := <-outcomes; err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the job that shared the run got %v", err)
		}
		synctest.Wait() // The caller that panicked may still be on its way out.
		if err := ls.share(ctx, bucket.ID{}, 2, 1, 2, func([]int) {}); err != nil || len(ls.open) > 0 {
			t.Errorf("the next job got %v, and %d lanes are open", err, len(ls.open))
		}
	})
}
