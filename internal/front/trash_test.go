package front_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAskingForASnapshotInTheTrashSaysHowToGetItBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 1, unmetered{}, "expiry") // So the trash stays.
		h := hostAt(t, m, sites[0])
		id := h.backup("content", 1).ID
		meshtest.Ask(sites[0], api.Forget, api.IDs{IDs: []record.ID{id}})
		sites[0].Eventually("the snapshot to be hidden", func() bool { return len(h.listed()) == 0 })

		prefix := id.String()[:8]
		_, err := client.Call(t.Context(), h.Site, api.Resolve, &api.ResolveRequest{Spec: prefix})
		want := `has snapshot "` + prefix + "\" in its trash; `meshvault undelete` brings it back"
		if rpc.CodeOf(err) != rpc.NotFound || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	})
}
