package wan

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestATransferEndsOnlyWhenNothingAtAllArrives(t *testing.T) {
	const stall = time.Second
	l, _ := linkTo(t, func(context.Context) {})
	_, err := Watch(t.Context(), l, stall, func(ctx context.Context) (*string, error) {
		// Other replies arrive for a while. A busy machine may leave a gap between them, so the test goes by the last.
		var asked time.Time
		for end := time.Now().Add(2 * stall); time.Now().Before(end) && ctx.Err() == nil; time.Sleep(stall / 50) {
			began := time.Now()
			if _, err := Fetch(ctx, l, Transfer{Patience: time.Minute}, get, nil); err == nil {
				asked = began
			}
		}
		<-ctx.Done()
		if quiet := time.Since(asked); quiet < stall/2 {
			t.Errorf("it was ended %v after a reply", quiet)
		}
		return nil, ctx.Err()
	})
	if !errors.Is(err, ErrStalled) {
		t.Errorf("it ended with %v", err)
	}
}
