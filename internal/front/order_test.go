package front_test

import (
	"math"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestABackupComesAfterTheHostsLastOneAtAnotherSite(t *testing.T) {
	_, h := start(t)
	after := func(last uint64) uint64 {
		call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: record.NewKey(), LastOrder: last})
		return h.backup("content", 1).Snapshot.Order
	}
	// The other site has overtaken by the time, and has then gone beyond any time that this one's clock shows.
	now := uint64(time.Now().UnixMicro())
	for _, last := range []uint64{now, now + uint64(time.Hour.Microseconds())} {
		if got := after(last); got <= last {
			t.Errorf("after %d came %d", last, got)
		}
	}
	if got := after(math.MaxUint64); got < now || got > 2*now {
		t.Errorf("a host moved the order to %d", got)
	}
}

func TestABackupComesAfterATryThatAnotherSiteMayHaveSaved(t *testing.T) {
	_, h := start(t)
	elsewhere := uint64(time.Now().UnixMicro()) // No Order that has been given is greater.
	call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: record.NewKey(), Unconfirmed: true})
	if got := h.backup("content", 1).Snapshot.Order; got <= elsewhere {
		t.Errorf("after a try of up to %d came %d", elsewhere, got)
	}
}
