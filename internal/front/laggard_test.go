package front_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestBackupsGoRoundANodeThatLags(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var over atomic.Bool
		defer over.Store(true)
		stall := func(self int) consensus.Command[int, int] {
			return consensus.Command[int, int]{Kind: "test.stall", Apply: func(_ kv.Tx, _ consensus.Position, victim *int) (*int, error) {
				for began := time.Now(); *victim == self && !over.Load() && time.Since(began) < 40*time.Second; {
					time.Sleep(100 * time.Millisecond)
				}
				return victim, nil
			}}
		}
		m, sites := meshtest.Start(t, meshtest.Options{
			Configure: func(i int, cfg *consensus.Config) {
				cfg.Commands = append([]consensus.AnyCommand{stall(i)}, cfg.Commands...)
			},
			Setup: func(s *meshtest.Site, n *meshtest.Node) { serve(s, n, unmetered{}, anyName) },
		})
		s := sites[0]
		hostAt(t, m, s).backup("first", 1)
		_, err := stall(-1).Propose(t.Context(), s.Lead().Group, &s.Follower().Index)
		meshtest.Must(t, err)
		for i := range 6 {
			for time.Now().UnixMicro()%3 != int64(i%3) { // The clock decides which node a host tries first.
				time.Sleep(time.Microsecond)
			}
			began := time.Now()
			if hostAt(t, m, s).backup(fmt.Sprint(i), 1); time.Since(began) > 8*time.Second {
				t.Fatalf("backup %d took %v", i, time.Since(began))
			}
		}
	})
}
