package consensus_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// BenchmarkPropose commits from a follower, on disks whose syncs take a set time.
func BenchmarkPropose(b *testing.B) {
	for _, syncTime := range []time.Duration{0, 10 * time.Millisecond} {
		for _, proposers := range []int{1, 256} {
			b.Run(fmt.Sprintf("sync=%v/proposers=%d", syncTime, proposers), func(b *testing.B) {
				o := options(b, 3)
				o.WrapFS = func(_ int, fs vfs.FS) vfs.FS {
					return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if isSync(op) {
							time.Sleep(syncTime)
						}
						return nil
					}))
				}
				s := consensustest.Start(b, o)
				_, follower, _ := roles(s)
				var next atomic.Int64
				var workers sync.WaitGroup
				b.ResetTimer()
				for range proposers {
					workers.Go(func() {
						for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
							if _, err := put.Propose(b.Context(), s.Nodes[follower].Group, &pair{fmt.Sprint(i), "value"}); err != nil {
								b.Error(err)
							}
						}
					})
				}
				workers.Wait()
				b.StopTimer()
			})
		}
	}
}

func BenchmarkBarrier(b *testing.B) {
	s := consensustest.Start(b, options(b, 3))
	_, follower, _ := roles(s)
	for b.Loop() {
		_, err := s.Nodes[follower].Group.Barrier(b.Context())
		check(b, err)
	}
}

// BenchmarkFailover times the first commit after the leader is killed.
func BenchmarkFailover(b *testing.B) {
	s := consensustest.Start(b, options(b, 3))
	for b.Loop() {
		b.StopTimer()
		leader, follower, _ := roles(s)
		s.Kill(leader)
		b.StartTimer()
		write(b, s.Nodes[follower], "k", "v")
		b.StopTimer()
		s.Restart(leader)
		b.StartTimer()
	}
}

// BenchmarkStateTransfer times an empty node's joining a site of 256,000 rows of 400 bytes.
func BenchmarkStateTransfer(b *testing.B) {
	const batches, rows, rowBytes = 256, 1000, 400
	fill := consensus.Change("test.fill", func(tx kv.Tx, batch *int) error {
		random, value := rand.NewChaCha8([32]byte{byte(*batch)}), make([]byte, rowBytes)
		for row := range rows {
			_, _ = random.Read(value) // It never fails.
			tx.Set(fmt.Append(nil, "t", *batch, row), value)
		}
		return nil
	})
	o := options(b, 3)
	o.Commands = append(o.Commands, fill)
	o.LogEntries = 8
	s := consensustest.Start(b, o)
	leader, follower, _ := roles(s)
	for batch := range batches {
		_, err := fill.Propose(b.Context(), s.Nodes[leader].Group, &batch)
		check(b, err)
	}
	b.SetBytes(batches * rows * rowBytes)
	for b.Loop() {
		s.Wipe(follower)
		s.Restart(follower)
	}
}
