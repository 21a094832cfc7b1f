package front_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestTheWaitForCopiesOfAForgottenSnapshotEnds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 2, unmetered{}, "replicate", "expiry") // So it stays in the trash, at one site.
		h := hostAt(t, m, sites[0])
		saved := h.backup("text", 1)
		meshtest.Ask(sites[0], api.Forget, api.IDs{IDs: []record.ID{saved.ID}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := h.Await(ctx, saved.ID, 0); !errors.Is(err, client.ErrSnapshotForgotten) {
			t.Errorf("the wait ended with %v", err)
		}
	})
}
