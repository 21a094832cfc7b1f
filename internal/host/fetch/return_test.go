package fetch

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASteadyReadOutlastsASiteThatReturnsWhileTheNextIsAsked(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, back := chunk.New([]byte("data")), time.Now().Add(29*time.Second)
		returning := sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
			if time.Now().Before(back) {
				time.Sleep(4 * time.Second)
				return nil, client.ErrUnreachable
			}
			return chunk.Map{c.Name: c.Data}.Get(ctx, names)
		})
		lacking := sourceFunc(func(context.Context, []chunk.Name) ([][]byte, error) {
			time.Sleep(20 * time.Second)
			return nil, rpc.Errorf(rpc.NotFound, "no such snapshot")
		})
		lifetime, end := context.WithCancel(t.Context())
		steady := NewSites([]chunk.Source{returning, lacking}, func(error) {}).Steady(lifetime, c.Name)
		if got, err := steady.Get(t.Context(), []chunk.Name{c.Name}); err != nil || string(got[0]) != "data" {
			t.Errorf("the read gives %q, %v", got, err)
		}
		end()
		time.Sleep(time.Minute) // The probes end.
	})
}
