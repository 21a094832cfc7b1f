package buckets_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASmallCopyOnSlowDisksSucceedsAndHoldsUpNoOtherWrite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		data, n := noise(1, 1<<20), s.Follower()
		source := s.put("source", data)
		s.awaitSeal()
		duplicate := bucket.Put{Key: "copy", Object: source.Object, Data: bucket.Span{Size: source.Size}}
		s.must(n.Buckets.Read(t.Context(), id, func(v bucket.View) (err error) {
			duplicate.Data.Content, err = v.Open(*source)
			return err
		}))
		defer duplicate.Data.Content.Release()
		const delay = 20 * time.Second
		tickets := make(chan uint64, 100)
		s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == "/buckets/decide" {
				tickets <- buckets.TicketsBefore(call.Body)
			}
			if call.Path == keeper.Inspect.Path || call.Path == keeper.Read.Path {
				time.Sleep(delay)
			}
			return handle()
		})
		var copying sync.WaitGroup
		copying.Go(func() {
			if _, err := s.try(n, duplicate); err != nil {
				t.Errorf("the copy failed: %v", err)
			}
		})
		time.Sleep(time.Second)
		began := time.Now()
		if _, err := s.try(n, bucket.BeginUpload{Upload: bucket.Upload{Key: "other"}}); err != nil || time.Since(began) > delay/2 {
			t.Errorf("a write beside the copy took %v: %v", time.Since(began), err)
		}
		copying.Wait()
		if !t.Failed() {
			if other, own := <-tickets, <-tickets; own <= other {
				t.Error("the copy's ticket is from before its check, so a busy site would refuse it")
			}
		}
	})
}
