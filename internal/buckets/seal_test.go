package buckets_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/test/virtual"
)

// withForeignWrite stands for a merge with another site's seal.
func withForeignWrite(ctx context.Context, state tree.State, nodes tree.Nodes, key string) (buckets.Next, error) {
	const log = 7
	w := tree.Write{Number: record.Dot{Log: log, Seq: state.Writes.Vector()[log] + 1}, Add: &bucket.Version{Key: key, ID: "0000000000000001", Null: true}}
	next, err := tree.Apply(ctx, nodes, state, []tree.Write{w}, nodes.Emit)
	return buckets.Next{State: &next}, err
}

func TestWriteDuringAMergeVoidsIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.holdSeals()
		err := s.Follower().Buckets.Replace(t.Context(), id, func(ctx context.Context, _ record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
			s.put("mine", nil)
			return withForeignWrite(ctx, state, nodes, "theirs")
		})
		if !errors.Is(err, journal.ErrMoved) {
			t.Errorf("got %v", err)
		}
	})
}

func TestSteadyWritesDoNotStarveAMerge(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		stop, keys := s.keepWriting(4), []string{"a", "b", "c"}
		for _, key := range keys {
			time.Sleep(200 * time.Millisecond)
			if err := s.Lead().Buckets.Replace(t.Context(), id, func(ctx context.Context, _ record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
				time.Sleep(time.Second)
				return withForeignWrite(ctx, state, nodes, key)
			}); err != nil {
				t.Error(err)
			}
		}
		want := stop() + int64(len(keys))
		s.awaitSeal()
		if objects, _ := new(s.head()).Totals(); objects != want {
			t.Errorf("the bucket has %d objects of %d", objects, want)
		}
	})
}

func TestPaceOfSeals(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, m := start(t, 2, bucket.Settings{})
		sealedWithin := func(d time.Duration) bool {
			s.put("k", nil)
			time.Sleep(d)
			return new(s.head()).IsSealed()
		}
		time.Sleep(2 * time.Second)
		if !sealedWithin(200*time.Millisecond) || sealedWithin(200*time.Millisecond) || !sealedWithin(time.Second) {
			t.Error("a quiet bucket is to be sealed at once, and then after a second")
		}
		m.Cut(m.Sites[0], m.Sites[1])
		for range buckets.ManySeals {
			s.put("k", nil)
			s.must(s.Lead().Buckets.Seal(t.Context(), id))
		}
		sealedWithin(2 * time.Second)
		if sealedWithin(buckets.SealSlowly/2) || !sealedWithin(buckets.SealSlowly/2) {
			t.Error("a bucket with many unfreed seals is to be sealed slowly")
		}
		if m.Heal(); !sealedWithin(buckets.SealSlowly / 2) {
			t.Error("the bucket stays slow once its seals can be freed")
		}
	})
}

func TestASealWaitsUntilTheDisksHaveItsKeysUnlessTheyRefuse(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		for _, n := range s.Running() {
			s.must(n.FS.MkdirAll("/disk", 0o700))
			s.must(s.Parts(n).Store.Copies.Shards.Registry.AddDisk("/disk"))
		}
		release := s.holdSeals()
		s.put("first", noise(1, 100))
		time.Sleep(10 * time.Second)
		s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == "/store/state/destage" {
				time.Sleep(3 * time.Second)
			}
			return handle()
		})
		release()
		if time.Sleep(2 * time.Second); new(s.head()).IsSealed() {
			t.Error("the bucket rests on a list of keys that is only in the data folders")
		}
		s.awaitSeal()

		release = s.holdSeals()
		s.put("second", noise(2, 100))
		s.Intercept(meshtest.Refuse("/store/state/save"))
		release()
		s.awaitSeal()
	})
}
