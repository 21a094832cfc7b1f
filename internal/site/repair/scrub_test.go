package repair_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAScrubOutlastsANodesRestart(t *testing.T) {
	virtual.Test(t, testAScrubOutlastsANodesRestart)
}

func testAScrubOutlastsANodesRestart(t *testing.T) {
	var armed, caught atomic.Bool
	// Once armed, node 2 stands still at the next shard that it reads, until it is killed.
	s := start(t, options{nodes: 3, scrubPeriod: 1000 * time.Hour, configure: func(n *consensustest.Node, cfg *store.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if n.Index == 2 && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "shards/") && armed.CompareAndSwap(true, false) {
				for caught.Store(true); n.Running(); {
					time.Sleep(time.Millisecond)
				}
			}
			return nil
		}))
	}})
	s.fill(1, 4)
	s.awaitHealth()
	armed.Store(true)
	var done repair.Scrubbed
	failure := make(chan error)
	go func() {
		var err error
		done, err = s.repair(0).Scrub(t.Context())
		failure <- err
	}()
	s.Eventually("the scrub to begin", caught.Load)
	s.Restart(2)
	// A node that took too long to come back is skipped, and named.
	if err := <-failure; err != nil || done.Bad > 0 || done.Shards != 4*3 && !slices.Equal(done.Skipped, []string{s.Nodes[2].Name}) {
		t.Errorf("the scrub found %+v (%v)", done, err)
	}
}

func TestAScrubThatSkipsShardsIsNotReportedAsFinished(t *testing.T) {
	virtual.Test(t, testAScrubThatSkipsShardsIsNotReportedAsFinished)
}

func testAScrubThatSkipsShardsIsNotReportedAsFinished(t *testing.T) {
	var short atomic.Bool
	var refused atomic.Int64
	s := start(t, options{nodes: 3, scrubPeriod: 64 * time.Millisecond, configure: func(n *consensustest.Node, cfg *store.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if n.Index == 0 && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".vol") && short.Load() {
				refused.Add(1)
				return syscall.EMFILE
			}
			return nil
		}))
	}})
	s.fill(1, 1)
	s.awaitHealth()
	short.Store(true)
	finished := func(after int64) time.Time {
		s.Eventually("the scrub to go round", func() bool { return refused.Load() >= after })
		var report roster.Report
		s.Store(0).Keeper.Report(&report)
		return report.Scrub.Finished
	}
	before := finished(12)
	if now := finished(refused.Load() + 12); !now.Equal(before) {
		t.Fatalf("a scrub finished at %v", now)
	}
	short.Store(false)
	s.Eventually("a scrub to finish", func() bool { return finished(0).After(before) })
}
