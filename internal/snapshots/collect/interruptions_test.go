package collect

import (
	"math"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
)

func TestAnInterruptionCountsForAWhileAndNoLonger(t *testing.T) {
	period, begin := DefaultTiming().Resume, time.Now()
	traced := protected{traces: []pin.Trace{{Since: 50}}}
	dated := protected{interruptions: traced.dated(begin, period, 0)}
	horizonAfter := func(wait time.Duration, waived consensus.Position) consensus.Position {
		return protected{interruptions: dated.dated(begin.Add(wait), period, waived)}.horizon()
	}
	if traced.horizon() != 50 || horizonAfter(time.Second, 0) != 50 || horizonAfter(period, 49) != 50 || horizonAfter(2*period, 0) != math.MaxUint64 {
		t.Error("an interrupted backup's uploads should be spared for a while, and no longer")
	}
	if horizonAfter(0, 50) != math.MaxUint64 || len(traced.dated(begin, period, 50)) > 0 {
		t.Error("work from before an operator's collection is still spared")
	}
}

func TestADelayedDatingForgetsNoInterruption(t *testing.T) {
	state := kv.NewMemory()
	for at, d := range []dating{{Interruptions: []interruption{{Since: 5}}, UpTo: 9}, {UpTo: 9}} {
		if _, err := recordDating.Apply(state, 10+consensus.Position(at), &d); err != nil || len(recordedInterruptions(state)) != 1 {
			t.Fatalf("after %+v: %+v, %v", d, recordedInterruptions(state), err)
		}
	}
}
