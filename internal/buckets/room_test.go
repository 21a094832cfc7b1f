package buckets_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAFullSiteThatCannotSealStillDeletes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Capacity: 24 << 20})
		s := site{Site: all[0], t: t}
		s.Eventually("the bucket", func() bool {
			return s.Lead().Buckets.Create(t.Context(), id, bucket.Settings{Versioning: bucket.Enabled}) == nil
		})
		base := s.put("base", []byte("base"))
		defer s.holdSeals()()
		for seed := byte(0); s.Lead().Store.Capacity.Room(t.Context()) == nil; seed++ {
			_ = s.Lead().Store.Writer.Write(t.Context(), block.Build([]chunk.Chunk{chunk.New(noise(seed, 1<<20))}))
		}
		for batch := 0; s.head().Backlog.Size < 20<<20; batch++ { // A journal is full at 16 MiB.
			var deletes []bucket.Change
			for i := range 500 {
				deletes = append(deletes, bucket.Delete{Key: fmt.Sprint(batch, i, strings.Repeat("k", 1000))})
			}
			results, err := s.Follower().Buckets.Apply(t.Context(), id, deletes...)
			s.must(err)
			s.must(results[0].Err)
		}
		s.apply(bucket.Delete{Key: "base", VersionID: base.ID})
		if _, err := s.try(s.Follower(), bucket.Put{Key: "empty"}); !errors.Is(err, s3err.Full) {
			t.Errorf("a write got %v", err)
		}
	})
}

func TestAHostBeyondItsShareCanWriteWhatResticNeedsToPrune(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Capacity: 100 << 20})
		s, count := site{Site: all[0], t: t}, 0
		s.Eventually("the bucket", func() bool { return s.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		stage := func(folder string, size int) error {
			count++
			at := bucket.Place{Key: fmt.Sprintf("%s/%064x", folder, count)}
			staged, err := s.Lead().Buckets.Stage(t.Context(), id, at, int64(size), bytes.NewReader(noise(byte(count), size)))
			if err == nil {
				staged.Release()
			}
			return err
		}
		var refusal error
		for _, size := range []int{1 << 22, 1 << 19, 1 << 16, 1 << 13, 1 << 10} {
			for refusal = nil; refusal == nil; {
				refusal = stage("data", size)
			}
		}
		if !strings.Contains(refusal.Error(), "its share") {
			t.Fatalf("the host was stopped by %v", refusal)
		}
		s.must(errors.Join(stage("locks", 2000), stage("index", 100_000)))
		for refusal = nil; refusal == nil; {
			refusal = stage("index", 100_000)
		}
		if !strings.Contains(refusal.Error(), "its share") {
			t.Errorf("its indexes were stopped by %v", refusal)
		}
		s.must(stage("locks", 2000))
	})
}

func TestResticsIndexWaitsForTheReserveThatACollectionHasTaken(t *testing.T) {
	testIndexBesideACollection(t, 10*time.Second, 0)
}

func TestResticsIndexIsToldToRetryWhileALongCollectionHasTheReserve(t *testing.T) {
	testIndexBesideACollection(t, 30*time.Second, 1)
}

func testIndexBesideACollection(t *testing.T, holds time.Duration, retries int) {
	t.Helper()
	virtual.Test(t, func(t *testing.T) {
		s, _ := startWith(t, meshtest.Options{Capacity: 24 << 20}, bucket.Settings{})
		live, junk := noise(0, 600_000), noise(1, 600_000)
		var mixed []chunk.Chunk
		for _, data := range [][]byte{live, junk} {
			parts, _ := chunk.Split(data, true)
			for _, part := range parts {
				mixed = append(mixed, chunk.New(part))
			}
		}
		s.must(s.Lead().Store.Writer.Write(t.Context(), block.Build(mixed)))
		s.put("live", live)
		seed := byte(2)
		for _, size := range []int{1 << 20, 100_000} {
			for err := error(nil); err == nil; seed++ {
				_, err = s.tryPut(fmt.Sprint(seed), noise(seed, size))
			}
		}
		copied, hasCopied := context.WithCancel(t.Context())
		s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == "/collect/prove" {
				hasCopied()
				time.Sleep(holds)
			}
			return handle()
		})
		collected := make(chan struct{})
		go func() {
			defer close(collected)
			meshtest.Ask(s.Site, api.Collect, rpc.Empty{})
		}()
		<-copied.Done()
		const size = 100_000
		if s.Lead().Store.Capacity.LendsReserve(t.Context(), size, 1.0/8) {
			t.Error("the collection has not taken the reserve")
		}
		at := bucket.Place{Key: fmt.Sprintf("index/%064x", 1)}
		for range retries {
			if _, err := s.Follower().Buckets.Stage(t.Context(), id, at, size, bytes.NewReader(noise(seed, size))); !errors.Is(err, s3err.Overloaded) {
				t.Errorf("the index got %v", err)
			}
		}
		if staged, err := s.Follower().Buckets.Stage(t.Context(), id, at, size, bytes.NewReader(noise(seed, size))); err != nil {
			t.Error(err)
		} else {
			staged.Release()
		}
		<-collected
	})
}
