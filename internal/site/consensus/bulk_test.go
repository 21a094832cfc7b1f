package consensus_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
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

func TestUrgentBulkWorkTakesNoRest(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := startWithChores(t)
		const items = 10_000
		group, began := s.Leader().Group, time.Now()
		urgent := &consensus.Bulk{Least: chores.Least, Most: chores.Most, Urgent: true}
		check(t, consensus.InParts(t.Context(), group, urgent, make([]int, items), func(ctx context.Context, part []int) error {
			_, err := chore(nil).Propose(ctx, group, &part)
			return err
		}))
		if share := float64(items*choreCost) / float64(time.Since(began)); share < 0.9 {
			t.Errorf("it took %.2f of the applier's time", share)
		}
	})
}

// Entries grow with the log's latency, which says nothing of how much the slowest node can apply.
func TestLongBulkWorkDoesNotBuryASlowLeaderBehindASlowLog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		o, costs := options(t, 3), new([3]atomic.Int64)
		o.Configure = func(i int, cfg *consensus.Config) {
			costs[i].Store(int64(choreCost))
			cfg.Commands = []consensus.AnyCommand{put, chore(&costs[i])}
		}
		var syncTime atomic.Int64
		o.WrapFS = func(_ int, fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isSync(op) {
					time.Sleep(time.Duration(syncTime.Load()))
				}
				return nil
			}))
		}
		s := consensustest.Start(t, o)
		leader, proposer, _ := roles(s)
		costs[leader].Store(int64(5 * choreCost))
		syncTime.Store(int64(70 * time.Millisecond))
		const items = 15_000
		var done atomic.Bool
		n, kind, began := s.Nodes[proposer], &consensus.Bulk{Least: 60, Most: 1024, Long: true}, time.Now()
		n.Go(func(life context.Context) {
			defer done.Store(true)
			if err := consensus.InParts(life, n.Group, kind, make([]int, items), func(ctx context.Context, part []int) error {
				_, err := chore(nil).Propose(ctx, n.Group, &part)
				return err
			}); err != nil {
				t.Error(err)
			}
		})
		var worst time.Duration
		for ; !done.Load(); time.Sleep(170 * time.Millisecond) {
			asked := time.Now()
			write(t, s.Nodes[leader], "k", "v")
			worst = max(worst, time.Since(asked))
		}
		share := float64(5*items*choreCost) / float64(time.Since(began))
		t.Logf("share %.2f, longest write %v", share, worst)
		if worst > 2*time.Second || share < 0.5 { // A node that is further behind counts as lagging.
			t.Fail()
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

// unevenSite has twelve nodes, whose appliers are slow or stop now and then, as those of busy machines do.
type unevenSite struct {
	*consensustest.Site
	// slowness is how many times choreCost an item takes each node.
	slowness [12]atomic.Int64
	// stopsEnd has the Unix nanoseconds until which each node's applier stands still.
	stopsEnd [12]atomic.Int64
}

func startUneven(t *testing.T) *unevenSite {
	t.Helper()
	s := new(unevenSite)
	o := options(t, len(s.slowness))
	o.Configure = func(i int, cfg *consensus.Config) {
		s.slowness[i].Store(1)
		cfg.Commands = []consensus.AnyCommand{put, consensus.Change("test.chore", func(_ kv.Tx, items *[]int) error {
			time.Sleep(max(time.Until(time.Unix(0, s.stopsEnd[i].Load())), 0) + choreCost*time.Duration(s.slowness[i].Load())*time.Duration(len(*items)))
			return nil
		})}
	}
	s.Site = consensustest.Start(t, o)
	return s
}

// stopInTurn stops one node's applier after another for that long, so that one always stands still.
func (s *unevenSite) stopInTurn(ctx context.Context, stop time.Duration) {
	for i := 0; ctx.Err() == nil; i = (i + 1) % len(s.stopsEnd) {
		s.stopsEnd[i].Store(time.Now().Add(stop).UnixNano())
		time.Sleep(stop)
	}
}

// Every upload and commit of a site waits for its leader's applier, and a twelfth of them for that of another node.
func TestTwelveNodesPaceBulkWorkByTheWorkThatWaits(t *testing.T) {
	t.Parallel()
	const items, ms = 10_000, time.Millisecond
	for _, c := range []struct {
		name                     string
		slowLeader, slowFollower int64
		stop                     time.Duration
		// leastShare is of the slowest applier's time. The others are the longest writes.
		leastShare           float64
		atLeader, atFollower time.Duration
	}{
		{"all well", 1, 1, 0, 0.6, 20 * ms, 20 * ms},
		{"stops of 150 ms", 1, 1, 150 * ms, 0.5, 200 * ms, 200 * ms},
		{"stops of 250 ms", 1, 1, 250 * ms, 0.45, 300 * ms, 300 * ms},
		{"stops of a second", 1, 1, time.Second, 0.1, 1100 * ms, 1100 * ms},
		{"a slow leader", 4, 1, 0, 0.6, 200 * ms, 20 * ms},
		{"a slow follower", 1, 4, 0, 0.6, 20 * ms, 400 * ms},
		{"a very slow follower", 1, 10, 0, 0.6, 20 * ms, 1000 * ms},
	} {
		virtual.Run(t, c.name, func(t *testing.T) {
			s := startUneven(t)
			leader := s.Leader()
			proposer, follower := s.Nodes[(leader.Index+1)%12], s.Nodes[(leader.Index+2)%12]
			s.slowness[leader.Index].Store(c.slowLeader)
			s.slowness[follower.Index].Store(c.slowFollower)
			ctx, done := context.WithCancel(t.Context())
			var others sync.WaitGroup
			if c.stop > 0 {
				others.Go(func() { s.stopInTurn(ctx, c.stop) })
			}
			var worst [2]time.Duration
			for i, n := range []*consensustest.Node{leader, follower} {
				others.Go(func() {
					for wait.Sleep(ctx, 17*ms) {
						asked := time.Now()
						if _, err := put.Propose(t.Context(), n.Group, &pair{"k", "v"}); err != nil || n.Group.Blocked() != "" {
							t.Errorf("a write at %s: %v, %s", n.Name, err, n.Group.Blocked())
						}
						worst[i] = max(worst[i], time.Since(asked))
					}
				})
			}
			began := time.Now()
			err := doChores(ctx, proposer, items)
			share := float64(items*choreCost) * float64(max(c.slowLeader, c.slowFollower)) / float64(time.Since(began))
			done()
			others.Wait()
			t.Logf("share %.2f, longest write %v at the leader and %v at a follower", share, worst[0], worst[1])
			if err != nil || share < c.leastShare || worst[0] > c.atLeader || worst[1] > c.atFollower {
				t.Errorf("want no error, a share of %.2f, and at most %v and %v; the error is %v", c.leastShare, c.atLeader, c.atFollower, err)
			}
		})
	}
}

// Resting would not shorten those queues.
func TestBulkWorkDoesNotRestForSmallEntriesOrForOneLargeOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name       string
		writers    int
		kind       *consensus.Bulk
		leastShare float64
	}{
		{"60 ms of small entries", 40, chores, 0.14},
		{"150 ms of small entries", 100, chores, 0.14},
		{"parts of 75 ms", 0, &consensus.Bulk{Least: 250, Most: 250}, 0.6},
	} {
		virtual.Run(t, c.name, func(t *testing.T) {
			s, _ := startWithChores(t)
			const items = 5000
			n := s.Leader()
			ctx, done := context.WithCancel(t.Context())
			defer done()
			for range c.writers {
				n.Go(func(context.Context) {
					for ctx.Err() == nil {
						_, _ = chore(nil).Propose(ctx, n.Group, new(make([]int, 5)))
					}
				})
			}
			began := time.Now()
			check(t, consensus.InParts(ctx, n.Group, c.kind, make([]int, items), func(ctx context.Context, part []int) error {
				_, err := chore(nil).Propose(ctx, n.Group, &part)
				return err
			}))
			share := float64(items*choreCost) / float64(time.Since(began))
			t.Logf("share %.2f", share)
			if share < c.leastShare {
				t.Errorf("bulk work got under %.2f of the applier's time", c.leastShare)
			}
		})
	}
}
