package fetch

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestASteadyReaderWaitsForASiteAndReturnsToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, names := chunks(1)
		var down atomic.Bool
		home := sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
			if down.Load() {
				return nil, client.ErrUnreachable
			}
			return store.Get(ctx, names)
		})
		read := func(sources ...chunk.Source) func() error {
			src := NewSites(sources, func(error) {}).Steady(t.Context(), names[0])
			return func() error { return Announce(t.Context(), src, names[0]) }
		}
		unlisted, far := failing(rpc.Errorf(rpc.NotFound, "not listed")), &manifesttest.Counter{Source: store}
		if read(unlisted, unlisted)() == nil {
			t.Error("a snapshot that is gone was read")
		}
		down.Store(true)
		time.AfterFunc(time.Hour, func() { down.Store(false) })
		if err := read(unlisted, home)(); err != nil {
			t.Errorf("a read did not wait for the only site with the snapshot: %v", err)
		}
		both := read(home, far)
		for _, isDown := range []bool{true, false} {
			down.Store(isDown)
			time.Sleep(10 * time.Second)
			if err := both(); err != nil || far.Calls != 1 {
				t.Errorf("the far site has had %d reads: %v", far.Calls, err)
			}
		}
	})
}

func TestALongHoldAlwaysHasAPinButNoOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*pinLife+2*pinRetry)
		defer cancel()
		log, tries := "", 0
		keepPinned(ctx, func() (func(), error) {
			if tries++; tries == 2 {
				return nil, client.ErrUnreachable
			}
			n := tries
			log += fmt.Sprint("+", n)
			return func() { log += fmt.Sprint("-", n) }, nil
		}, make(chan error, 1))
		if log != "+1+3-1+4-3-4" {
			t.Errorf("the pins were %s", log)
		}
	})
}
