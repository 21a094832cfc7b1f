package replicate_test

import (
	"context"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestSpindlesThatLagAreSparedOnlyTheBasesThatLieAlone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := start(t, 2)
		a, b := sites[0], sites[1]
		b.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			replicate.SpareSpindles(call.Body)
			return handle()
		})
		for edits, whole := range map[int]bool{1: true, 32: false} {
			old := noise(uint64(edits), 32)
			now := old
			now.Parts = slices.Concat(edited(old).Parts[:edits], old.Parts[edits:])
			arrives(b, a.Save(ofHost("db", old)))
			m.Cut(a.Site, b.Site)
			before, snap := received(t, b), a.Save(ofHost("db", now))
			m.Heal()
			arrives(b, snap)
			if moved := received(t, b) - before; moved > chunkSize != whole {
				t.Errorf("%d bytes crossed the link for %d edited chunks", moved, edits)
			}
		}
	})
}
