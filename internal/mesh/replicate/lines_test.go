package replicate

import (
	"testing"

	"meshvault/internal/rpc"
)

func TestOnlyAsManyConnectionsAreUsedAsTheBuffersRequire(t *testing.T) {
	for _, c := range []struct{ own, theirs, used int }{
		{128 << 20, 128 << 20, 1},
		{128 << 20, 8 << 20, 4},
		{8 << 20, 128 << 20, 4},
		{1, 128 << 20, 32},
	} {
		ls := newLines(func() *rpc.Client { return new(rpc.Client) }, c.own)
		ls.learn(c.theirs)
		used := map[*rpc.Client]bool{}
		var borrowed []func()
		for range 32 {
			client, giveBack := ls.borrow(1 << 20)
			used[client], borrowed = true, append(borrowed, giveBack)
		}
		for _, giveBack := range borrowed {
			giveBack()
		}
		if len(used) != c.used || ls.busy() {
			t.Errorf("%+v: %d connections were used; busy afterwards: %v", c, len(used), ls.busy())
		}
	}
}
