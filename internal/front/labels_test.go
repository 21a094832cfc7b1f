package front_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestPathsThatWouldSwellTheCatalogAreRefused(t *testing.T) {
	_, h := start(t)
	req := h.prepare("content", 1)
	req.Paths = [][]byte{make([]byte, 100<<10)}
	if _, err := client.Call(t.Context(), h.Site, api.Commit, req); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a path of 100 KiB gave %v", err)
	}
}
