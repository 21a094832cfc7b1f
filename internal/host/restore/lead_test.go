package restore

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/fetch"
)

func TestTheLeadFollowsTheRate(t *testing.T) {
	const all = 600
	for _, c := range []struct {
		name        string
		pause       time.Duration
		fetched     uint64
		least, most int64
	}{
		{"2 GB/s", time.Millisecond, batchBytes, 100, queueMemory / batchCost},
		{"200 MB/s", 10 * time.Millisecond, batchBytes, 20, 31},
		{"20 MB/s", 100 * time.Millisecond, batchBytes, 1, 4},
		{"the target has nearly all", time.Millisecond, 1 << 10, 0, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var told atomic.Int64
				l := newLead(func(_ context.Context, names []chunk.Name) fetch.Holders {
					told.Add(int64(len(names)))
					holders := fetch.Holders{}
					for _, name := range names {
						holders[name] = "a node"
					}
					return holders
				})
				go func() {
					for i := range all {
						x := manifest.Extent{Name: chunk.Sum(fmt.Append(nil, i)), Size: batchBytes}
						l.put(&batch{bytes: x.Size, content: x.Size, pieces: []piece{{extents: []manifest.Extent{x}}}})
					}
					l.close()
				}()
				var furthest, taken, prepared int64
				for b := l.take(); b != nil; b = l.take() {
					if taken++; l.holdersOf(b)[b.pieces[0].extents[0].Name] != "" {
						prepared++
					}
					time.Sleep(c.pause)
					l.advance(t.Context(), c.fetched)
					synctest.Wait()
					furthest = max(furthest, told.Load()-prepared)
				}
				if taken != all || furthest < c.least || furthest > c.most || c.least > 0 && prepared != all-1 {
					t.Errorf("%d of %d batches were prepared, up to %d ahead", prepared, taken, furthest)
				}
			})
		})
	}
}
