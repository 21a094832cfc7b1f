package budget

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheFloorsFitBesideWhatIsFixed(t *testing.T) {
	const databases = 280 * mib // the memory tables and caches of the state, the index and the map of the shards, and Raft's log
	sum := floors + databases
	for u, terms := range uses {
		if terms.group == "" || terms.floor > terms.most {
			t.Errorf("use %d has the terms %+v", u, terms)
		}
		if terms.kind == fixed {
			sum += terms.most
		}
	}
	if sum > Node {
		t.Errorf("they add up to %d MiB, of %d", sum/mib, Node/mib)
	}
}

// fill takes pieces from a line for as long as it admits them.
func fill(l *Line, caller string, piece int64) (taken int64, release func()) {
	var releases []func()
	for free := l.TryAcquire(caller, piece); free != nil; free = l.TryAcquire(caller, piece) {
		taken, releases = taken+piece, append(releases, free)
	}
	return taken, func() {
		for _, free := range releases {
			free()
		}
	}
}

func (b *Budget) used() (sum int64) {
	for _, bytes := range b.Usage().Held {
		sum += bytes
	}
	return sum
}

// greedyCaches has every cache hold all of its room, now and whenever it is asked to shrink.
func greedyCaches(b *Budget) {
	for u := range useCount {
		if uses[u].kind == cache {
			b.Holds(u, b.Room(u))
			b.OnShort(u, func() { b.Holds(u, b.Room(u)) })
		}
	}
}

func TestEveryUseAtOnceStaysWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Node)
		greedyCaches(b)
		b.Holds(Collection, Collection.Most())
		b.Measured(b.used() + 300*mib)
		for u := useCount; u > 0; u-- { // Hosts come last.
			l := b.line(u - 1)
			if l == nil {
				continue
			}
			var taken int64
			for caller := range 40 {
				more, _ := fill(l, fmt.Sprint(caller), mib)
				taken += more
			}
			if taken < l.floor {
				t.Errorf("use %d got %d bytes, of a floor of %d", u-1, taken, l.floor)
			}
		}
		time.Sleep(time.Second)
		if used := b.used(); used > Node || used < Node-16*mib {
			t.Errorf("%d MiB of %d are in use: %v", used/mib, Node/mib, b.Usage().Held)
		}
	})
}

func TestPlentyGivesEachUseItsMost(t *testing.T) {
	for u := range useCount {
		b := New(Node)
		var got int64
		switch uses[u].kind {
		case fixed:
			continue
		case cache:
			got = b.Room(u)
		default:
			for caller := range 40 {
				more, _ := fill(b.line(u), fmt.Sprint(caller), mib)
				got += more
			}
		}
		if got != u.Most() {
			t.Errorf("use %d got %d of %d", u, got, u.Most())
		}
	}
}

func TestBackgroundWorkLeavesRoomToHosts(t *testing.T) {
	b := New(floors + 200*mib)
	fill(b.Line(Opening), "", mib)
	fill(b.Line(Closing), "", mib)
	if got, _ := fill(b.Line(Packing), "local", mib); got != Packing.Floor()/2+hostsRoom {
		t.Errorf("hosts got %d MiB", got/mib)
	}
}

func TestACallerWhoStallsKeepsNobodyFromTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Node)
		l := b.Line(Working)
		fill(l, "stalled", 20*mib)
		b.Measured(2 * Node)
		go func() { _, _ = l.Acquire(t.Context(), "stalled", 6*mib) }()
		synctest.Wait()
		if b.Usage().Waiting != 1 {
			t.Errorf("%+v", b.Usage())
		}
		if _, err := l.Acquire(t.Context(), "other", 100*mib); err != nil {
			t.Error(err)
		}
	})
}

func TestWaitingWorkGetsWhatAnotherUseGivesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(floors + 64*mib)
		_, release := fill(b.line(S3Requests), "", mib)
		fill(b.Line(Expanding), "", mib)
		var told atomic.Bool
		b.OnShort(Expanding, func() { told.Store(true) })
		time.AfterFunc(time.Second, release)
		began := time.Now()
		if _, err := b.Line(Expanding).Acquire(t.Context(), "", mib); err != nil || time.Since(began) != time.Second || !told.Load() {
			t.Errorf("%v after %v; told: %v", err, time.Since(began), told.Load())
		}
	})
}

// Each job holds memory of one use while it waits for that of later ones, at any of three nodes whose budgets come and go.
// A deadlock would fail the test.
func TestWorkThatHoldsMemoryAndWaitsForMoreAlwaysEnds(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			nodes := []*Budget{New(0), New(floors + 100*mib), New(Node)}
			var jobs sync.WaitGroup
			for job := range uint64(200) {
				jobs.Go(func() { holdAndWait(t, nodes, rand.New(rand.NewPCG(seed, job))) })
			}
			jobs.Wait()
			for _, b := range nodes {
				if b.Measured(0); b.used() != 0 || b.borrowed != 0 {
					t.Errorf("seed %d left %v, and %d borrowed", seed, b.Usage(), b.borrowed)
				}
			}
		})
	}
}

func holdAndWait(t *testing.T, nodes []*Budget, r *rand.Rand) {
	ctx, cancel := context.WithCancel(InOrder(t.Context()))
	defer cancel()
	impatient := r.IntN(4) == 0
	if impatient {
		time.AfterFunc(time.Duration(r.IntN(100))*time.Millisecond, cancel)
	}
	for u := range firstPool {
		b := nodes[r.IntN(len(nodes))]
		release, err := b.Line(u).Acquire(ctx, fmt.Sprint(r.IntN(5)), 1+r.Int64N(1<<r.IntN(30)))
		if err != nil {
			if !impatient {
				t.Error(err)
			}
			return
		}
		defer release()
		b.Measured(r.Int64N(2 * Node))
		time.Sleep(time.Duration(r.IntN(10)) * time.Millisecond)
	}
}

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func TestWorkMayAskOnlyForALineAfterThoseThatItHolds(t *testing.T) {
	for held := range Packing {
		for asked := range firstPool {
			b, ctx := New(Node), InOrder(t.Context())
			release, _ := b.Line(held).Acquire(ctx, "", 1)
			if refused := panics(func() { _, _ = b.Line(asked).Acquire(ctx, "", 1) }); refused != (asked <= held) {
				t.Errorf("holding use %d and asking for %d: refused is %v", held, asked, refused)
			}
			release()
			if asked <= held && panics(func() { _, _ = b.Line(asked).Acquire(ctx, "", 1) }) {
				t.Errorf("use %d was refused after the release of %d", asked, held)
			}
		}
	}
}

func TestNobodyCanWaitForAPool(t *testing.T) {
	b := New(Node)
	for u := range NodeCalls {
		if panics(func() { b.Line(u) }) == panics(func() { b.Pool(u) }) {
			t.Errorf("use %d is both a line and a pool, or neither", u)
		}
	}
}
