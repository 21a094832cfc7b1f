package usage_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// An upload waits for the entry that is under way and then for its own, so twice for whatever the leader has yet to apply.
func TestUploadsPassBulkWorkAtASlowLeader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const itemCost, leaderSlowness = 300 * time.Microsecond, 4
		var extra [12]atomic.Int64
		_, sites := meshtest.Start(t, meshtest.Options{Nodes: len(extra), Configure: func(i int, cfg *consensus.Config) {
			cfg.Commands = append(slices.Clip(cfg.Commands), choreOf(itemCost, &extra[i]))
		}})
		s := sites[0]
		extra[s.Leader().Index].Store(int64((leaderSlowness - 1) * itemCost))

		ctx, done := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		worst := make([]time.Duration, 4)
		for i := range worst {
			uploads.Go(func() {
				for b := begin(t, s); wait.Sleep(ctx, time.Duration(17+10*i)*time.Millisecond); {
					asked := time.Now()
					if err := b.upload(1000, 1000); err != nil {
						t.Error(err)
					}
					worst[i] = max(worst[i], time.Since(asked))
				}
			})
		}
		g := s.Follower().Group
		err := consensus.InParts(ctx, g, &consensus.Bulk{Least: 4, Most: 1024}, make([]int, 4000), func(ctx context.Context, part []int) error {
			_, err := choreOf(0, nil).Propose(ctx, g, &part)
			return err
		})
		done()
		uploads.Wait()
		meshtest.Must(t, err)
		t.Logf("the longest upload took %v", slices.Max(worst))
		if slices.Max(worst) > 250*time.Millisecond {
			t.Error("that is too long")
		}
	})
}

func choreOf(itemCost time.Duration, extra *atomic.Int64) consensus.Command[[]int, rpc.Empty] {
	return consensus.Change("test.chore", func(_ kv.Tx, items *[]int) error {
		time.Sleep((itemCost + time.Duration(extra.Load())) * time.Duration(len(*items)))
		return nil
	})
}
