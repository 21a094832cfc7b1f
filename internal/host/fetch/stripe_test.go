package fetch

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// A modelled chunk counts for 64 KiB, and a reader keeps 40 requests of 32 on their way.
const chunkBits, modelReaders, modelRequest = 8 << 16, 40, 32

// farSite is a site behind a link that carries one reply after another.
type farSite struct {
	mbit      float64
	roundTrip time.Duration
	// fault, if set, is asked at each request, with the time since the start.
	fault func(context.Context, time.Duration) error
	// empty says that it has lost every chunk.
	empty bool

	store    chunk.Map
	began    time.Time
	answered atomic.Bool
	mu       sync.Mutex
	free     time.Time
	asked    int
}

func (s *farSite) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	s.mu.Lock()
	s.asked += len(names)
	s.mu.Unlock()
	if s.fault != nil {
		if err := s.fault(ctx, time.Since(s.began)); err != nil {
			return nil, err
		}
	}
	if s.empty {
		wait.Sleep(ctx, s.roundTrip)
		return make([][]byte, len(names)), nil
	}
	s.mu.Lock()
	if s.free.Before(time.Now()) {
		s.free = time.Now()
	}
	s.free = s.free.Add(time.Duration(float64(len(names)*chunkBits) / s.mbit * 1e3))
	took := time.Until(s.free) + s.roundTrip
	s.mu.Unlock()
	if !wait.Sleep(ctx, took) {
		return nil, ctx.Err()
	}
	return s.store.Get(ctx, names)
}

// readStriped reads so many megabytes from sites of which the first has answered, and returns how long that took.
func readStriped(t *testing.T, megabytes int, sites ...*farSite) (took time.Duration, warnings int) {
	store, names := chunks(modelRequest)
	var sources []chunk.Source
	var links []*link
	for i, s := range sites {
		s.store, s.began = store, time.Now()
		s.answered.Store(i == 0)
		sources, links = append(sources, s), append(links, &link{
			distance: func() (time.Duration, bool) { return s.roundTrip, s.answered.Load() },
			greet:    func(context.Context) { s.answered.Store(true) },
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var warned, requests atomic.Int64
	src := NewSites(sources, func(error) { warned.Add(1) })
	src.stripeOver(ctx, new(Links), links, names[0])
	began := time.Now()
	var readers sync.WaitGroup
	for range modelReaders {
		readers.Go(func() {
			for requests.Add(1) <= int64(megabytes*8e6/chunkBits/modelRequest) {
				data, err := src.Get(ctx, names)
				if err != nil || !slices.EqualFunc(data, names, func(d []byte, n chunk.Name) bool { return bytes.Equal(d, store[n]) }) {
					t.Errorf("a read gave the wrong chunks, or %v", err)
					return
				}
			}
		})
	}
	readers.Wait()
	return time.Since(began), int(warned.Load())
}

func TestAStripeFillsAllLinksThatWork(t *testing.T) {
	const ms = time.Millisecond
	silentAfter := func(after time.Duration) func(context.Context, time.Duration) error {
		return func(ctx context.Context, now time.Duration) error {
			if now < after {
				return nil
			}
			<-ctx.Done() // The stripe must not need the client's verdict.
			return ctx.Err()
		}
	}
	refusing := func(code rpc.Code) func(context.Context, time.Duration) error {
		return func(context.Context, time.Duration) error { return rpc.Errorf(code, "no") }
	}
	for name, c := range map[string]struct {
		third *farSite
		// mbit is what the third link adds to the others' 700.
		mbit     float64
		warnings int
	}{
		"all work":             {third: &farSite{mbit: 1000, roundTrip: 80 * ms}, mbit: 1000},
		"one crawls":           {third: &farSite{mbit: 1, roundTrip: 80 * ms}},
		"one goes silent":      {third: &farSite{mbit: 200, roundTrip: 80 * ms, fault: silentAfter(time.Second)}},
		"one does not list it": {third: &farSite{roundTrip: 80 * ms, fault: refusing(rpc.NotFound)}},
		"one refuses":          {third: &farSite{roundTrip: 80 * ms, fault: refusing(rpc.Denied)}, warnings: 1},
		"one is retired":       {third: &farSite{roundTrip: 80 * ms, fault: refusing(rpc.Retired)}, warnings: 1},
		"one has lost it":      {third: &farSite{roundTrip: 80 * ms, empty: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			const megabytes = 2000
			took, warnings := readStriped(t, megabytes, &farSite{mbit: 200, roundTrip: 250 * ms}, &farSite{mbit: 500, roundTrip: 140 * ms}, c.third)
			ratio := took.Seconds() / (megabytes * 8 / (700 + c.mbit))
			t.Logf("%s: %.2f times the links' bound", name, ratio)
			if ratio > 1.15 || warnings != c.warnings {
				t.Errorf("%s: %.2f times the links' bound, with %d warnings", name, ratio, warnings)
			}
		})
	}
}

func TestAStripeKeepsToTheHostsOwnSiteWhileThatServes(t *testing.T) {
	far := func() *farSite { return &farSite{mbit: 200, roundTrip: 100 * time.Millisecond} }
	synctest.Test(t, func(t *testing.T) {
		other := far()
		if readStriped(t, 500, &farSite{mbit: 10}, other); other.asked > 0 || other.answered.Load() {
			t.Errorf("a slow home sent %d chunks over the WAN, or contacted it", other.asked)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		first := far()
		if readStriped(t, 2000, first, &farSite{mbit: 1000}); first.asked > modelReaders*modelRequest {
			t.Errorf("a distant site that comes first in the profile was asked for %d chunks", first.asked)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		a, b := far(), far()
		home := &farSite{mbit: 1000, fault: func(_ context.Context, now time.Duration) error {
			if now > time.Second && now < 10*time.Second {
				return client.ErrUnreachable
			}
			return nil
		}}
		took, _ := readStriped(t, 6000, home, a, b)
		// Two links carry 1,500 MB until the next try, and home needs 36 s for the rest.
		if min(a.asked, b.asked) < 9000 || took > reviveAfter+40*time.Second {
			t.Errorf("while home was away the others got %d and %d chunks, and all took %v", a.asked, b.asked, took)
		}
	})
}
