//go:build linux

package buckets

import (
	"fmt"
	"slices"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func resticKey(folder string, n int) string { return fmt.Sprintf("%s/%064x", folder, n) }

func TestAnOpenedPointTakesResticsLocksAndNothingElse(t *testing.T) {
	t.Parallel()
	site, host := shared(t).Sites[0], newHost()
	k := newKey(t, site, host)
	c, other := k.at(t, site.Nodes[0]), k.at(t, site.Nodes[1])
	harness.Check(t, failure(c.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("repo"), ObjectLockEnabledForBucket: new(true)})))
	stale, alike, lock := resticKey("locks", 1), resticKey("other/locks", 1), resticKey("locks", 2)
	for _, key := range []string{"config", stale, alike} {
		c.put("repo", key, []byte(key))
	}
	points := pointsAt(t, site, host, "repo", "--make")
	for range 2 {
		harness.Exits(t, 0, site, nil, "bucket", "open", points[len(points)-1].ID.Short(), "--as", "monday")
	}
	lists := func(bucket string, want ...string) {
		t.Helper()
		if got := other.names(bucket); !slices.Equal(got, want) {
			t.Errorf("%s has %q, and not %q", bucket, got, want)
		}
	}

	c.put("monday", lock, noise(host, 200))
	other.has("monday", lock, noise(host, 200))
	lists("monday", "config", lock, alike)
	lists("repo", "config", stale, alike)
	remove := func(key string) error {
		return failure(c.DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: new("monday"), Key: &key}))
	}
	for i, err := range []error{c.tryPut("monday", "config", nil), c.tryPut("monday", stale, noise("large", 5000)), remove("config"), remove(alike), c.tryPut("monday", alike, nil)} {
		if s3test.Code(err) != "AccessDenied" {
			t.Errorf("change %d got %v", i, err)
		}
	}
	c.remove("monday", lock)
	lists("monday", "config", alike)
}

func TestABrimfulSiteTakesWhatResticNeedsToPrune(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 1, Disks: 1, Trash: "168h"})
	site := w.Sites[0]
	w.limit(t, site, "60MB")
	harness.Check(t, w.WaitHealthy(t.Context()))
	c, count := newKey(t, site, "db").at(t, site.Nodes[0]), 0
	c.create("repo")
	// fill returns how many objects the site takes.
	fill := func(folder string, size int) (taken int) {
		for ; ; taken++ {
			count++
			err := c.tryPut("repo", resticKey(folder, count), noise(fmt.Sprint(count), size))
			if s3test.Code(err) == "QuotaExceeded" {
				return taken
			}
			harness.Check(t, err)
		}
	}
	for _, size := range []int{1 << 20, 1 << 17, 1 << 14, 4000} {
		fill("data", size)
	}
	const reserve, indexSize, lockSize = 6_000_000, 100_000, 4000
	indexes, locks := fill("index", indexSize), fill("locks", lockSize)
	if indexes == 0 || locks == 0 || indexes*indexSize+locks*lockSize > reserve/2 { // Collection may free a little meanwhile.
		t.Errorf("the full site has taken %d indexes and %d locks", indexes, locks)
	}
}
