package wan

import (
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
)

func TestOnlyAsManyConnectionsAreUsedAsTheBuffersRequire(t *testing.T) {
	for _, c := range []struct{ own, theirs, used int }{
		{128 << 20, 128 << 20, 1},
		{128 << 20, 8 << 20, 4},
		{8 << 20, 128 << 20, 4},
		{1, 128 << 20, 32},
	} {
		conns := newBulkConns(func() *rpc.Client { return new(rpc.Client) }, c.own)
		conns.learn(c.theirs)
		used := map[*rpc.Client]bool{}
		var borrowed []loan
		for range 32 {
			l := conns.borrow(t.Context(), 1<<20)
			used[l.client] = true
			borrowed = append(borrowed, l)
		}
		for _, l := range borrowed {
			l.end()
		}
		if len(used) != c.used || conns.busy() {
			t.Errorf("%+v: %d connections were used; busy afterwards: %v", c, len(used), conns.busy())
		}
	}
}
