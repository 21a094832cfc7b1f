package buckets_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestABucketIsDeletedWhileASiteIsCutOff(t *testing.T) {
	for name, writes := range map[string]bool{"idle": false, "writing": true} {
		virtual.Run(t, name, func(t *testing.T) {
			a, b, m := startTwo(t)
			m.Cut(m.Sites[0], m.Sites[1])
			a.apply(bucket.RemoveBucket{})
			time.Sleep(20 * time.Second)
			if writes {
				b.put("k", []byte("b"))
			}
			if m.Heal(); writes {
				a.await("k", "b")
			} else {
				a.Eventually("the end of the bucket", func() bool { return !a.head().Exists && !b.head().Exists })
			}
		})
	}
}

// The name comes back at every stage after the deletion, at either site.
func TestABucketIsMadeAgainSoonAfterItsDeletion(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startTwo(t)
		for i := range 24 {
			a.apply(bucket.RemoveBucket{})
			b.Eventually("the deletion", func() bool { return !b.head().Exists })
			time.Sleep(time.Duration(i*i) * 10 * time.Millisecond)
			if i%2 == 0 {
				a, b = b, a
			}
			a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
			b.Eventually("its copy", func() bool { return b.head().Exists && b.head().Seal == a.head().Seal })
		}
		a.put("k", []byte("a"))
		b.await("k", "a")
	})
}
