package rpc

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/virtual"
)

type fakeKernel struct{ state Delivery }

func (k *fakeKernel) Delivery() Delivery { return k.state }

func TestALossIsAPacketLostAgainOrManyTimeoutsInAShortTime(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, kernel := new(Mux), new(fakeKernel)
		m.Losses()
		m.losses.watch(kernel, "peer")()
		for _, step := range []struct {
			name  string
			after time.Duration
			state Delivery
			lost  bool
		}{
			{"a packet that waits for its reader", 0, Delivery{Pending: true}, false},
			{"quick repeats", 0, Delivery{Pending: true, Resent: 50}, false},
			{"a timeout", 0, Delivery{Pending: true, Resent: 51, Timeouts: 1}, false},
			{"another, much later", time.Minute, Delivery{Pending: true, Resent: 52, Timeouts: 2}, false},
			{"a second", 0, Delivery{Pending: true, Resent: 53, Timeouts: 3}, false},
			{"a third", time.Second, Delivery{Pending: true, Resent: 54, Timeouts: 4}, true},
			{"a packet lost again", time.Minute, Delivery{Pending: true, Resent: 55, Timeouts: 5, Stuck: true}, true},
			{"the wait for its next try", time.Second, Delivery{Pending: true, Resent: 55, Timeouts: 5, Stuck: true}, false},
			{"its delivery", time.Second, Delivery{Resent: 56, Timeouts: 5}, false},
		} {
			time.Sleep(step.after)
			if kernel.state = step.state; (len(m.Losses()) > 0) != step.lost {
				t.Errorf("%s counts as a loss: %v", step.name, !step.lost)
			}
		}
		if len(m.losses.active) > 0 {
			t.Error("a connection with nothing on its way is still watched")
		}
	})
}

func TestTimeoutsOnEveryLinkAreNoLoss(t *testing.T) {
	m, kernels := new(Mux), [2]fakeKernel{}
	m.Losses()
	writes := []func(){m.losses.watch(&kernels[0], "a"), m.losses.watch(&kernels[1], "b")}
	for _, i := range []int{0, 1, 0, 0, 0, 1, 1, 1, 1} {
		writes[i]()
		kernels[i].state.Timeouts++
		if lost := m.Losses(); len(lost) > 0 {
			t.Fatalf("%v counts as lossy", lost)
		}
	}
}
