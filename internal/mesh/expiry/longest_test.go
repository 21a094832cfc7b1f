package expiry_test

import (
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestTwoRetirementsAtOnceLeaveASiteWithTheLongestTrash(t *testing.T) {
	t.Parallel()
	for name, at := range map[string][2]int{"at one site": {0, 0}, "at two sites": {0, 1}, "of each other": {2, 1}} {
		virtual.Run(t, name, func(t *testing.T) {
			m := start(t, map[string]time.Duration{"b": time.Hour, "c": time.Hour})
			id := m.snapshot()
			for _, s := range m.Sites {
				ask(m, s, api.Hold, ids(id), "") // That waits until it is synced.
			}
			retire := func(at *gossiptest.Site, site string) error {
				_, err := api.RetireSites.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), at.Leader().Addr, &api.RetireRequest{Sites: []string{site}, Force: true})
				return err
			}
			var errs [2]error
			var calls sync.WaitGroup
			for i, site := range []string{"b", "c"} {
				calls.Go(func() { errs[i] = retire(m.Sites[at[i]], site) })
			}
			calls.Wait()
			if errs[0] == nil && errs[1] == nil {
				t.Fatal("both sites were retired")
			}
			if errs[0] != nil && errs[1] != nil {
				m.a.Eventually("one retirement by itself to work", func() bool { return retire(m.a, "b") == nil })
			}
		})
	}
}
