package expiry_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestOneBrokenLinkDoesNotLetTheLongestTrashBeRetired(t *testing.T) {
	m := start(t, map[string]time.Duration{"c": time.Hour})
	m.snapshot()
	m.Cut(m.c, m.a)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}, Force: true}, rpc.Conflict)
	ask(m, m.b, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}, Force: true}, rpc.Conflict)
}
