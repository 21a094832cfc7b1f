package wan

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// TestTonightKeepsHalfOfALinkThatOthersWouldFill has a sender that would take most of it, and dips of which a fifth show nonsense.
func TestTonightKeepsHalfOfALinkThatOthersWouldFill(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * ms, 250 * ms} {
		var y yielder
		var h halver
		luck, now := rand.New(rand.NewPCG(1, 0)), reading{at: time.Unix(0, 0), queueing: roundTrip * 9 / 10}
		var limit float64
		for _, link := range []struct{ rate, greed, want float64 }{{25e6, 0.8, 0.5}, {100e6, 0.8, 0.5}, {100e6, 0.35, 0.35}} {
			var share float64
			for range 20 * time.Minute / queueProbeEvery {
				if share = link.greed; limit > 0 {
					share = min(share, limit/link.rate)
				}
				now.at, now.sent = now.at.Add(queueProbeEvery), now.sent+int64(share*link.rate*queueProbeEvery.Seconds())
				backlog := y.update(now, roundTrip)
				if length := h.due(now, roundTrip, backlog > 0); length > 0 {
					shown := share * (1 + luck.NormFloat64()/20)
					if luck.IntN(5) == 0 {
						shown = 10 * luck.NormFloat64()
					}
					h.add(dip{length, time.Duration(shown * float64(length))})
				}
				limit = h.limit(backlog)
			}
			if math.Abs(share-link.want) > 0.04 {
				t.Errorf("over %v, on %+v, it took %.2f", roundTrip, link, share)
			}
		}
	}
}

func TestNothingHoldsTonightBackUntilTheLinkIsKnownToBeShared(t *testing.T) {
	var h halver
	if h.limit(1e6) != 0 {
		t.Error("it makes way before it knows what half is")
	}
	if h.capacity = 10e6; h.limit(0) != 0 || h.limit(9e6) != 9e6 || h.limit(1e6) != ownShare*10e6 {
		t.Errorf("the limits are %g without a queue, %g beside little and %g beside much", h.limit(0), h.limit(9e6), h.limit(1e6))
	}
	if h.rate = 9.8e6; h.limit(1e6) != 0 {
		t.Error("it makes way for its own queue")
	}
}

func TestOnlyABacklogIsHeldToItsLimitAndBothToTheHalf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		setLimit(p.all, 1e6, burstTime)
		setLimit(p.backlog, 1e5, burstTime)
		for yields, want := range map[bool]time.Duration{false: 2 * time.Second, true: 20 * time.Second} {
			began := time.Now()
			for left := int(2e6); left > 0; {
				size, _ := lane{p, yields}.Admit(context.Background(), left, rpc.Sending{})
				left -= size
			}
			if took := time.Since(began); took < want*9/10 || took > want*11/10 {
				t.Errorf("with yielding %v, 2 MB took %v", yields, took)
			}
		}
	})
}
