package buckets_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestCollectionKeepsWhatIsNotSealed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		release := s.holdSeals()
		small, large, part, garbage := noise(1, 9000), noise(2, 1<<20), noise(3, 1<<20), noise(4, 9000)
		s.put("small", small)
		s.put("large", large)
		complete := s.upload("parts", part)
		s.apply(bucket.AbortUpload{Key: "aborted", UploadID: s.upload("aborted", garbage).UploadID})
		if s.collect(); s.presence(garbage).State != store.Absent {
			t.Error("an unfinished upload holds up collection")
		}
		s.has("small", small)
		s.has("large", large)
		s.apply(complete)
		release()
		s.awaitSeal()
		s.collect()
		s.has("parts", part)
	})
}

func TestCollectionNamesALostUpload(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		upload := s.upload("k", noise(1, 4<<20)).UploadID
		var nodes []chunk.Name
		s.View(func(r kv.Reader) {
			for ref := range s.Lead().Buckets.Journal.Roots(r) {
				nodes = append(nodes, ref.Name)
			}
		})
		found, err := s.Lead().Store.Lenient.Get(t.Context(), nodes)
		s.must(err)
		s.lose(found[0])
		time.Sleep(time.Minute)
		got := meshtest.Ask(s.Site, api.Collect, rpc.Empty{})
		if want := "upload " + upload + " to bucket backups of host db"; got.FreedBytes > 0 || !strings.Contains(got.Problem, want) {
			t.Errorf("got %+v", got)
		}
		s.apply(bucket.AbortUpload{Key: "k", UploadID: upload})
		s.collect()
	})
}

func TestWriteIsNotConfirmedOnACondemnedPack(t *testing.T) {
	for name, dropped := range map[string]bool{"condemned": false, "dropped": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.holdSeals()
			data, chunks := noise(1, 9000), s.Lead().Store
			s.aroundNextRequest(func(decide func() error) error {
				pack := s.presence(data).Pack
				at, err := chunks.Reclaimer.Condemn(t.Context(), []packtable.Number{pack})
				if err == nil && dropped {
					_, err = chunks.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: pack}}, at)
				}
				if err != nil {
					t.Error(err)
				}
				return decide()
			})
			_, err := s.tryPut("k", data)
			if state := s.presence(data).State; dropped == (err == nil) || err == nil && state != store.Durable {
				t.Errorf("the write ended with %v, and its chunk is %v", err, state)
			}
			if _, err := s.get(s.Lead(), "k"); dropped != errors.Is(err, s3err.NoSuchKey) {
				t.Errorf("a read ends with %v", err)
			}
		})
	}
}

func TestEndlessWriterDoesNotHoldUpCollection(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		done, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(stopped)
			for i := byte(0); ; i++ {
				select {
				case <-done:
					return
				case <-time.After(200 * time.Millisecond):
					_, _ = s.tryPut("log", []byte{i})
				}
			}
		}()
		time.Sleep(time.Second)
		garbage := noise(1, 9000)
		s.apply(bucket.AbortUpload{Key: "k", UploadID: s.upload("k", garbage).UploadID})
		if s.collect(); s.presence(garbage).State != store.Absent { // An automatic collection may be first.
			t.Error("the garbage is still stored")
		}
		close(done)
		<-stopped
	})
}

func TestUploadLastsAWeek(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		oldData, youngData := noise(1, 9000), noise(2, 9000)
		old := s.upload("old", oldData)
		s.ahead.Store(int64(time.Hour))
		young := s.upload("young", youngData)
		s.ahead.Store(int64(bucket.UploadLifetime))
		time.Sleep(buckets.ExpireEvery)
		if _, err := s.try(s.Lead(), old); !errors.Is(err, s3err.NoSuchUpload) {
			t.Errorf("after a week: %v", err)
		}
		if s.collect(); s.presence(oldData).State != store.Absent {
			t.Error("the expired upload's part is still stored")
		}
		s.Kill(s.Leader().Index)
		s.Settle()
		s.apply(young)
		s.has("young", youngData)
		if rows := s.head().UploadRows; rows != 0 {
			t.Errorf("%d rows of uploads are left", rows)
		}
	})
}

func TestLostWriteHoldsSealsUpUntilItsBytesReturn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		release, data, chunks := s.holdSeals(), noise(1, 9000), s.Lead().Store
		s.put("data", data)
		s.put("index", nil)
		pack := s.presence(data).Pack
		at, err := chunks.Reclaimer.Condemn(t.Context(), []packtable.Number{pack})
		s.must(err)
		_, err = chunks.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: pack}}, at)
		s.must(err)
		release()
		if time.Sleep(5 * time.Second); s.head().State.Totals.Objects > 0 {
			t.Error("a seal has an object that the site lacks, or one that came after it")
		}
		s.put("data", data)
		s.awaitSeal()
	})
}
