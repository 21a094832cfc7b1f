package consensus_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

var seeds = flag.Uint64("seeds", 1, "how many pairs of schedules of faults to try on each size of site")

// Nodes lose power and are cut off at any moment, also while the site is still
// recovering, and in each round one may come back on an old or empty disk.
// Meanwhile every node writes and reads. No confirmed write is ever lost, no
// position is given twice, and no read misses a write confirmed before it began.
func TestRandomFaultsLoseNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		for seed := range 2 * *seeds {
			virtual.Run(t, fmt.Sprintf("nodes=%d/seed=%d", nodes, seed), func(t *testing.T) {
				l := &ledger{t: t, keys: map[consensus.Position]string{}}
				o := options(t, nodes)
				o.LogEntries = 50
				if seed%2 == 1 { // Votes then change hands within a round.
					o.VoterAbsence = time.Millisecond
				}
				o.Setup = func(n *consensustest.Node) { n.Go(func(ctx context.Context) { l.work(ctx, n) }) }
				s := consensustest.Start(t, o)
				rng := rand.New(rand.NewPCG(seed, uint64(nodes)))
				for range 4 {
					strike(s, rng)
					s.Cut()
					s.Settle()
				}
				l.audit(s)
			})
		}
	}
}

func strike(s *consensustest.Site, rng *rand.Rand) {
	some := func() []int { return rng.Perm(len(s.Nodes))[:1+rng.IntN(len(s.Nodes))] }
	unlucky := rng.IntN(len(s.Nodes))
	disks := []*vfs.MemFS{s.CopyDisk(unlucky), vfs.NewCrashableMem()}
	for range 4 {
		time.Sleep(time.Duration(rng.ExpFloat64() * float64(100*time.Millisecond)))
		switch victims := some(); rng.IntN(4) {
		case 0:
			s.Cut(victims...)
		case 1:
			if disks != nil {
				s.SetDisk(unlucky, disks[rng.IntN(2)])
				s.Boot(unlucky)
				disks = nil
			}
		default:
			s.Kill(victims...)
			for _, i := range victims {
				s.Boot(i)
			}
		}
	}
}

// ledger is every write that was confirmed.
type ledger struct {
	t *testing.T

	mu     sync.Mutex
	keys   map[consensus.Position]string
	newest string
}

func (l *ledger) work(ctx context.Context, n *consensustest.Node) {
	for ctx.Err() == nil && n.Group.Err() == nil {
		key := fmt.Sprint(rand.Uint64())
		at, err := put.Propose(ctx, n.Group, &pair{key, "v"})
		l.mu.Lock()
		if err == nil {
			if l.keys[*at] != "" {
				l.t.Errorf("position %d was given twice", *at)
			}
			l.keys[*at], l.newest = key, key
		}
		l.mu.Unlock()
		time.Sleep(5 * time.Millisecond)

		l.mu.Lock()
		newest := l.newest
		l.mu.Unlock()
		if _, err := n.Group.Barrier(ctx); err == nil && newest != "" {
			n.Group.View(func(r kv.Reader, _ consensus.Position) {
				if _, ok := r.Get([]byte("t" + newest)); !ok {
					l.t.Errorf("%s missed a confirmed write", n.Name)
				}
			})
		}
	}
}

func (l *ledger) audit(s *consensustest.Site) {
	write(l.t, s.Nodes[0], "last", "v")
	l.mu.Lock()
	confirmed := maps.Clone(l.keys)
	l.mu.Unlock()
	for _, n := range s.Nodes {
		values := read(l.t, n, "t")
		for at, key := range confirmed {
			if values[key] == "" {
				l.t.Errorf("%s lacks the write at %d", n.Name, at)
				break
			}
		}
	}
}
