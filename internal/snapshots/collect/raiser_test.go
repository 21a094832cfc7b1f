package collect

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestAFlushWaitsForEveryRoundOfMarksAndReportsTheOneThatFailed(t *testing.T) {
	for failing := range int64(8) {
		var rounds, marked atomic.Int64
		errRound := errors.New("a node has stopped")
		r := &raiser{raise: func(names []chunk.Name) ([]mark, error) {
			if rounds.Add(1) == failing {
				return nil, errRound
			}
			time.Sleep(time.Millisecond)
			marked.Add(int64(len(names)))
			return make([]mark, len(names)), nil
		}}
		r.rounds.SetLimit(raisesAtOnce)
		const visits, each = 13, markBatch / 2
		for range visits {
			_, _ = r.visit(t.Context(), make([]manifest.Ref, each)) // The flush must tell even a walk that has gone on.
		}
		if err := r.flush(t.Context()); failing > 0 && !errors.Is(err, errRound) || failing == 0 && (err != nil || marked.Load() != visits*each) {
			t.Errorf("with round %d failing, a flush returned %v after %d marks", failing, err, marked.Load())
		}
	}
}
