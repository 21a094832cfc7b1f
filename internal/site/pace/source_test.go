package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/keeper"
)

type watchedSource struct{ background bool }

func (s *watchedSource) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	s.background = keeper.IsBackground(ctx)
	return make([][]byte, len(names)), nil
}

func TestASourceGivesWayUnlessSomebodyWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, awaited := range []bool{false, true} {
			from, began := new(watchedSource), time.Now()
			s := Source{from, NewPacer(func() bool { return true }), func() bool { return awaited }}
			if _, err := s.Get(t.Context(), make([]chunk.Name, 10_000)); err != nil {
				t.Fatal(err)
			}
			if took := time.Since(began); from.background == awaited || (took == 0) != awaited {
				t.Errorf("awaited: %v, in the background: %v, for %v", awaited, from.background, took)
			}
		}
	})
}
