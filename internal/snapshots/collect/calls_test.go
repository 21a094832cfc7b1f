package collect

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

// deepHistory saves snapshots of three hosts, each of which adds a file six folders down.
func (s *site) deepHistory(from, to int) {
	for night := from; night < to; night++ {
		snap := meshtest.Build(manifesttest.Tree{"/a/b/c/d/e/f/file": manifesttest.File(fmt.Sprint("night ", night))})
		snap.Host = fmt.Sprint("host", night%3)
		s.Save(snap)
	}
}

func TestAMarkOfSmallTreesRaisesTheirMarksInOneRoundForEachOrder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		k, err := s.leader().openSessions(t.Context())
		meshtest.Must(t, err)
		m := newMarker(k, new(stopwatch))
		for round := range 2 { // The second marks differences.
			s.deepHistory(60*round, 60*round+60)
			calls := s.countCalls()
			meshtest.Must(t, m.mark(t.Context(), func(kv.Reader, uint64) {}))
			if calls(doMark.Path) > calls(doWalk.Path)*len(s.Nodes) {
				t.Errorf("%d orders made %d calls", calls(doWalk.Path), calls(doMark.Path))
			}
		}
	})
}

func TestAWalkWhoseMarksWereRefusedIsNotRemembered(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		listed, other := s.backup(fresh(4)), s.backup(fresh(4))
		k, err := s.leader().openSessions(t.Context())
		meshtest.Must(t, err)
		for _, o := range []walkOrder{{Listed: []chunk.Name{listed.Root}}, {Trees: []chunk.Name{other.Root}}} {
			o.Mark, o.Pass = kept, 1
			s.Intercept(meshtest.Refuse(doMark.Path))
			if _, err := send(t.Context(), k, k.Workers[0], doWalk, o); err == nil {
				t.Fatal("the walk did not fail")
			}
			calls := s.countCalls()
			if _, err := send(t.Context(), k, k.Workers[0], doWalk, o); err != nil || calls(doMark.Path) == 0 {
				t.Errorf("the next walk raised no mark: %v", err)
			}
		}
	})
}

type countingSource struct {
	chunk.Map
	reads int
}

func (s *countingSource) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	s.reads++
	return s.Map.Get(ctx, names)
}

// Each read that finds a node absent waits for a turn of the site's log, and a lost site leaves thousands of such trees.
func TestTreesThatAreAbsentAreProvenSoManyAtATime(t *testing.T) {
	const lost = 1000
	base := meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("first")})
	here, order := &countingSource{Map: base.Chunks}, walkOrder{}
	for i, previous := 0, base.Root; i < lost; i++ {
		order.Changes = append(order.Changes, change{Base: previous, Tree: chunk.Sum(fmt.Append(nil, i))})
		previous = order.Changes[i].Tree
	}
	w := &treewalk.Walker{Source: here, Memo: treewalk.NewMemo(), Pass: 1}
	w.Visit = func(context.Context, []manifest.Ref) (map[chunk.Name]bool, error) { return nil, nil }
	broken, err := order.follow(t.Context(), w, nil)
	if err != nil || len(broken) != lost || here.reads > lost/32 {
		t.Errorf("%d reads found %d trees broken: %v", here.reads, len(broken), err)
	}
}

func TestADropBesideManyLostSnapshotsTakesFewEntries(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const lost, packs = 200, 50
		m, sites := start(t, options{sites: 2})
		a, b := sites[0], sites[1]
		a.Intercept(meshtest.Refuse(settlePath))
		var last *snapshot
		for i := range lost {
			last = b.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(fmt.Sprint(i))}))
		}
		a.awaitPending(last)
		m.Cut(a.Site.Site, b.Site.Site)
		meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{"b"}})
		for range packs {
			a.write(fresh(1))
		}
		left := map[int64]bool{}
		watching, stop := context.WithCancel(t.Context())
		var watcher sync.WaitGroup
		watcher.Go(func() {
			for n := a.leader(); watching.Err() == nil; {
				changed := n.Group.Changed()
				left[int64(n.Store.Table.Summary().Packs)] = true
				wait.Nap(watching, time.Hour, changed)
			}
		})
		got := a.gc()
		stop()
		watcher.Wait()
		if len(left) != 2 || !left[0] {
			t.Errorf("the site had these numbers of packs: %v; %+v", left, got)
		}
	})
}

type distantSource struct{ chunk.Map }

func (s distantSource) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	time.Sleep(100 * time.Millisecond)
	return s.Map.Get(ctx, names)
}

func TestChangesThatAreReadAtAnotherSiteShareTheirRoundTrips(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		there, order := distantSource{chunk.Map{}}, walkOrder{Sites: []string{"b"}}
		var previous chunk.Name
		for night := range 65 {
			root := manifesttest.Tree{"/a/b/c/d/e/f/file": manifesttest.File(fmt.Sprint("night ", night))}.Build(there.Map)
			if night > 0 {
				order.Changes = append(order.Changes, change{Base: previous, Tree: root})
			}
			previous = root
		}
		visited := map[chunk.Name]bool{}
		w := &treewalk.Walker{Source: there, Memo: treewalk.NewMemo(), Pass: 1}
		w.Visit = func(_ context.Context, refs []manifest.Ref) (map[chunk.Name]bool, error) {
			for _, ref := range refs {
				visited[ref.Name] = true
			}
			return nil, nil
		}
		began := time.Now()
		broken, err := order.follow(t.Context(), w, nil)
		if took := time.Since(began); err != nil || len(broken) > 0 || len(visited) != len(there.Map)/65*64 || took > 10*time.Second {
			t.Errorf("it visited %d of %d chunks in %v, and found %d trees broken: %v", len(visited), len(there.Map), took, len(broken), err)
		}
	})
}

func TestAMarkDoesNotWalkAgainABacklogWhoseManifestsHaveYetToCome(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const backlog = 3 * manifestLanes
		_, sites := start(t, options{sites: 2})
		a, b, garbage := sites[0], sites[1], fresh(1)
		a.write(garbage)
		a.leader().FetchManifest = func(ctx context.Context, _, _ record.ID) error {
			<-ctx.Done()
			return ctx.Err()
		}
		var walked atomic.Int64
		a.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if e, is := call.Body.(*envelope[walkOrder]); is {
				walked.Add(int64(len(e.Order.Trees) + len(e.Order.Changes)))
			}
			return meshtest.Refuse(settlePath)(ctx, call, handle)
		})
		var last *snapshot
		for i := range backlog {
			last = b.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(fmt.Sprint(i))}))
		}
		a.awaitPending(last)
		if got := a.gc(); len(got.Blocked) == 0 || a.stored(garbage) == 0 || walked.Load() != backlog {
			t.Errorf("it walked %d trees: %s", walked.Load(), got.Problem)
		}
	})
}
