package expiry_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteThatWaitsForItsNodesIsNotGone(t *testing.T) {
	virtual.Test(t, testASiteThatWaitsForItsNodesIsNotGone)
}

func testASiteThatWaitsForItsNodesIsNotGone(t *testing.T) {
	m := startNodes(t, 3, nil, "a", "b", "c")
	m.snapshot()
	m.c.Kill(0, 1, 2)
	m.c.Boot(0)
	retire := &api.RetireRequest{Sites: []string{"c"}}
	ask(m, m.a, api.RetireSites, retire, rpc.Conflict)
	m.Cut(m.a, m.c)
	ask(m, m.a, api.RetireSites, retire, rpc.Conflict)
	m.c.Kill(0)
	ask(m, m.a, api.RetireSites, retire, "")
}
