package keeper

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
)

func TestCommitsShareOnlyGoodReadsFromAfterTheyBegan(t *testing.T) {
	part := func(offset, length uint32) []Want {
		return []Want{{Ranges: []pack.Range{{Offset: offset, Length: length}}}}
	}
	for name, c := range map[string]struct {
		// The first read takes a minute. The second commit began so long after its start, and asks after pause.
		began, pause time.Duration
		position     uint64
		wants        []Want
		rotten       bool
		failure      error
		reads        int64
	}{
		"an ended read":         {began: -time.Second, pause: time.Hour, wants: part(10, 90)},
		"a read under way":      {began: -time.Second, pause: time.Second, wants: part(20, 10)},
		"a read from before":    {began: time.Second, pause: 2 * time.Second, wants: part(10, 90), reads: 1},
		"one during the backup": {began: time.Second, position: 7, pause: time.Hour, wants: part(10, 90)},
		"one before the backup": {began: time.Second, position: 8, pause: time.Hour, wants: part(10, 90), reads: 1},
		"earlier pages":         {began: -time.Second, pause: time.Hour, wants: part(9, 10), reads: 1},
		"later pages":           {began: -time.Second, pause: time.Hour, wants: part(10, 91), reads: 1},
		"a shard that was bad":  {began: -time.Second, pause: time.Hour, wants: part(10, 90), rotten: true, reads: 1},
		"a read that was ended": {began: -time.Second, pause: time.Second, wants: part(10, 90), failure: context.Canceled, reads: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l looks
			var reads atomic.Int64
			start := time.Now()
			go func() {
				_, _ = l.inspect(t.Context(), part(10, 90), 7, Moment{Time: start}, func(wants []Want) ([]bool, error) {
					time.Sleep(time.Duration(len(wants)) * time.Minute)
					return slices.Repeat([]bool{!c.rotten}, len(wants)), c.failure
				})
			}()
			time.Sleep(c.pause)
			good, err := l.inspect(t.Context(), c.wants, 9, Moment{start.Add(c.began), c.position}, func(wants []Want) ([]bool, error) {
				reads.Add(int64(len(wants)))
				return slices.Repeat([]bool{true}, len(wants)), nil
			})
			if err != nil || !good[0] || reads.Load() != c.reads || c.reads == 0 && time.Since(start) < time.Minute {
				t.Errorf("after %s, the commit read %d shards, and found %v after %v: %v", name, reads.Load(), good, time.Since(start), err)
			}
			time.Sleep(time.Minute)
		})
	}
}
