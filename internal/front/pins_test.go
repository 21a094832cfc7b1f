package front_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestAMountAsksAgainForAPinThatItDidNotGet(t *testing.T) {
	s, h := start(t)
	saved := h.backup("text", 1)
	var broken atomic.Bool
	var pinned atomic.Int64
	s.Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
		if c.Path == api.Renew.Path && broken.Load() {
			return rpc.Errorf(rpc.Internal, "not now")
		} else if c.Path == api.Renew.Path {
			pinned.Add(1)
		}
		return handle()
	})
	pins := fetch.Pins{Site: h.Site}
	defer pins.Close()
	for _, fails := range []bool{true, false} {
		broken.Store(fails)
		_, err := pins.Source(saved.ID).Get(t.Context(), []chunk.Name{saved.Snapshot.Root})
		meshtest.Must(t, err)
	}
	if pinned.Load() == 0 {
		t.Error("the snapshot is read without a pin")
	}
}
