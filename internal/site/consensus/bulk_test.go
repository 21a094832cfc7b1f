package consensus_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

var chores = &consensus.Bulk{Least: 4, Most: 1024}

// chore returns a command that takes that long for each of its items.
func chore(cost *atomic.Int64) consensus.Command[[]int, rpc.Empty] {
	return consensus.Change("test.chore", func(_ kv.Tx, items *[]int) error {
		time.Sleep(time.Duration(cost.Load()) * time.Duration(len(*items)))
		return nil
	})
}

// choreCost is about that of dropping a pack.
const choreCost = 300 * time.Microsecond

func startWithChores(t *testing.T) (*consensustest.Site, *[3]atomic.Int64) {
	t.Helper()
	o, costs := options(t, 3), new([3]atomic.Int64)
	o.Configure = func(i int, cfg *consensus.Config) {
		costs[i].CompareAndSwap(0, int64(choreCost))
		cfg.Commands = []consensus.AnyCommand{put, chore(&costs[i])}
	}
	return consensustest.Start(t, o), costs
}

func doChores(ctx context.Context, n *consensustest.Node, count int) error {
	return consensus.InParts(ctx, n.Group, chores, make([]int, count), func(ctx context.Context, part []int) error {
		_, err := chore(nil).Propose(ctx, n.Group, &part)
		return err
	})
}

func TestCommitsPassBulkWork(t *testing.T) {
	const items, workers = 4000, 8
	for _, c := range []struct {
		name string
		// slow is how many times slower the leader and the writer's node are.
		slowLeader, slowWriter int64
		everywhere             bool
		worstWrite             time.Duration
	}{
		{"at one node", 1, 1, false, 20 * time.Millisecond},
		{"at all nodes", 1, 1, true, 40 * time.Millisecond},
		{"with a slow leader", 4, 1, false, 20 * time.Millisecond},
		{"with a slow node", 1, 4, false, 500 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				s, costs := startWithChores(t)
				leader, busy, writer := roles(s)
				costs[leader].Store(c.slowLeader * int64(choreCost))
				costs[writer].Store(c.slowWriter * int64(choreCost))
				term, began := s.Nodes[busy].Group.LastTerm(), time.Now()
				var done atomic.Int64
				for i := range workers {
					n := s.Nodes[busy]
					if c.everywhere {
						n = s.Nodes[i%3]
					}
					n.Go(func(life context.Context) {
						if err := doChores(life, n, items); err != nil {
							t.Error(err)
						}
						done.Add(1)
					})
				}
				var worst time.Duration
				for done.Load() < workers {
					asked := time.Now()
					write(t, s.Nodes[writer], "k", "v")
					worst = max(worst, time.Since(asked))
					time.Sleep(17 * time.Millisecond)
					if why := s.Nodes[writer].Group.Blocked(); why != "" {
						t.Fatalf("the writer's node can't serve: %s", why)
					}
				}
				if worst > c.worstWrite {
					t.Errorf("a write took %v", worst)
				}
				work := time.Duration(items*workers*max(c.slowLeader, c.slowWriter)) * choreCost
				if took := time.Since(began); took < work*9/10 || took > 2*work {
					t.Errorf("%v of work at the slowest node took %v", work, took)
				}
				if now := s.Nodes[busy].Group.LastTerm(); now != term {
					t.Errorf("there were %d elections", now-term)
				}
			})
		})
	}
}

func TestBulkWorkLeavesTheApplierAThirdOfItsTime(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := startWithChores(t)
		const items = 10_000
		began := time.Now()
		if err := doChores(t.Context(), s.Leader(), items); err != nil {
			t.Fatal(err)
		}
		if share := float64(items*choreCost) / float64(time.Since(began)); share < 0.5 || share > 0.68 {
			t.Errorf("it took %.2f of the applier's time", share)
		}
	})
}

// The long entry ends while the first part is on its way, so the applier seems to have worked for longer than that took.
func TestBulkWorkKeepsItsPaceAfterALongEntry(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := startWithChores(t)
		const items, long = 2000, 200
		s.Leader().Go(func(life context.Context) { _, _ = chore(nil).Propose(life, s.Leader().Group, new(make([]int, long))) })
		time.Sleep(long / 2 * choreCost)
		began := time.Now()
		if err := doChores(t.Context(), s.Leader(), items); err != nil || time.Since(began) > 2*items*choreCost {
			t.Errorf("%v of work took %v, and ended with %v", items*choreCost, time.Since(began), err)
		}
	})
}

func TestBulkWorkGoesOnAtASiteThatIsAlwaysBehind(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := startWithChores(t)
		n := s.Leader()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for range 30 {
			n.Go(func(context.Context) {
				for ctx.Err() == nil {
					_, _ = chore(nil).Propose(ctx, n.Group, new(make([]int, 50)))
				}
			})
		}
		time.Sleep(time.Second)
		if err := doChores(ctx, n, 200); err != nil {
			t.Error(err)
		}
	})
}

func TestPartsCoverTheItemsInOrderAndStopAtAnError(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := startWithChores(t)
		items, failure := make([]int, 20_000), errors.New("refused")
		for i := range items {
			items[i] = i
		}
		var got []int
		var largest int
		err := consensus.InParts(t.Context(), s.Leader().Group, chores, items, func(_ context.Context, part []int) error {
			got, largest = append(got, part...), max(largest, len(part))
			if len(got) > 10_000 {
				return failure
			}
			return nil
		})
		if !errors.Is(err, failure) || len(got) > 10_000+chores.Most || !slices.Equal(got, items[:len(got)]) || largest != chores.Most {
			t.Errorf("got %d items in parts of up to %d, and %v", len(got), largest, err)
		}
	})
}
