package follow_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/site/follow"
)

func TestThePauseAfterATurnFollowsItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		turns := []time.Duration{100 * time.Millisecond, 3 * time.Second, time.Minute, 0, 0}
		var pauses []time.Duration
		ended := time.Now()
		follow.InTurns(ctx, func() {
			pauses = append(pauses, time.Since(ended))
			time.Sleep(turns[len(pauses)-1])
			if ended = time.Now(); len(pauses) == len(turns) {
				stop()
			}
		})
		if want := []time.Duration{follow.Pause, follow.Pause, 21 * time.Second, 40 * time.Second, follow.Pause}; !slices.Equal(pauses, want) {
			t.Errorf("the pauses were %v, and not %v", pauses, want)
		}
	})
}
