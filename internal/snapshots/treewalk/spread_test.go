package treewalk

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
)

func TestWorkOutlastsMoreStoppedNodesThanFailures(t *testing.T) {
	for failure, want := range map[error]int{errors.New("a manifest is lost"): attempts, fmt.Errorf("node 3: %w", context.Canceled): mostStops} {
		synctest.Test(t, func(t *testing.T) {
			tries := 0
			err := Retry(t.Context(), func() error {
				tries++
				return failure
			})
			if tries != want || err == nil || errors.Is(err, context.Canceled) {
				t.Errorf("%q was tried %d times, and reported as %v", failure, tries, err)
			}
		})
	}
}
