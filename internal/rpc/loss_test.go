package rpc

import (
	"net"
	"slices"
	"testing"
)

type fakeKernel struct{ state Delivery }

func (k *fakeKernel) Delivery() Delivery { return k.state }

func TestEachTimeoutIsReportedOnce(t *testing.T) {
	m, kernel := new(Mux), new(fakeKernel)
	m.Timeouts()
	m.losses.watch(kernel, "peer")()
	for _, step := range []struct {
		name  string
		state Delivery
		want  []Timeout
	}{
		{"a packet that waits for its reader", Delivery{Pending: true}, nil},
		{"quick repeats", Delivery{Pending: true, Resent: 50}, nil},
		{"a timeout", Delivery{Pending: true, Resent: 51, Timeouts: 1}, []Timeout{{"peer", 0}}},
		{"one that the kernel does not count", Delivery{Pending: true, Resent: 53, Timeouts: 1, Stuck: 2}, []Timeout{{"peer", 2}}},
		{"the wait for the next try", Delivery{Pending: true, Resent: 53, Timeouts: 1, Stuck: 2}, nil},
		{"the delivery", Delivery{Resent: 54, Timeouts: 1}, nil},
	} {
		kernel.state = step.state
		if got := m.Timeouts(); !slices.Equal(got, step.want) {
			t.Errorf("%s gave %v", step.name, got)
		}
	}
	if len(m.losses.active) > 0 {
		t.Error("a connection with nothing on its way is still watched")
	}
}

type fakeConn struct {
	net.Conn
	fakeKernel
	closed bool
}

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestOnlyAPeersStuckConnectionsAreReset(t *testing.T) {
	m, stuck := new(Mux), fakeKernel{Delivery{Pending: true, Resent: 5, Stuck: 5}}
	m.Timeouts()
	reset, flowing, others := &fakeConn{fakeKernel: stuck}, &fakeConn{fakeKernel: fakeKernel{Delivery{Pending: true}}}, &fakeConn{fakeKernel: stuck}
	m.losses.watch(reset, "peer")()
	m.losses.watch(flowing, "peer")()
	m.losses.watch(others, "other")()
	m.ResetStuck("peer")
	if got := m.Timeouts(); !reset.closed || flowing.closed || others.closed || !slices.Equal(got, []Timeout{{"other", 5}}) {
		t.Errorf("closed: %t, %t, %t; timeouts: %v", reset.closed, flowing.closed, others.closed, got)
	}
}
